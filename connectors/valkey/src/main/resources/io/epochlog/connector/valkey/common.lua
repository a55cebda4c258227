-- The keys and functions of the scripts of a commit. CommitKeys.java documents KEYS.
local call, try_call, has_permission, unpack = redis.call, redis.pcall, redis.acl_check_cmd, unpack
local format, sub = string.format, string.sub
local locks_key, progress_key = KEYS[1], KEYS[2]
local TRANSACTION_FIELD = 'open_transaction'

-- Returns a text that changes when SharedState.java must be read again.
local function read_state_version()
  return format('%d %d %d %d', call('HLEN', KEYS[4]), call('HLEN', KEYS[5]), call('HLEN', KEYS[6]),
    call('HEXISTS', KEYS[3], 'bucket_count'))
end

-- Returns the number of error replies of the whole server, or '' if it is unknown.
local function read_error_count()
  local stats = try_call('INFO', 'stats')
  local _, last = string.find(type(stats) == 'string' and stats or '', 'total_error_replies:', 1, true)
  return last and string.match(stats, '^%d+', last + 1) or ''
end

local function format_staging_key(owner_progress_key, token)
  return owner_progress_key .. ':staged:' .. token
end

-- Returns the locks whose key prefix can match a key with key_prefix, by token.
local function read_locks(key_prefix)
  local fields, locks = call('HGETALL', locks_key), {}
  for index = 1, #fields, 2 do
    local lock = cmsgpack.unpack(fields[index + 1])
    if sub(lock.prefix, 1, #key_prefix) == key_prefix
      or sub(key_prefix, 1, #lock.prefix) == lock.prefix then
      locks[fields[index]] = lock
    end
  end
  return locks
end

-- Returns the number of the next part of a commit whose progress is stored, or false.
local function find_next_part(token, lock)
  return not lock.checksums
    and call('HGET', format_staging_key(lock.progress_key, token), 'next_part')
end

-- Withdraws a request of this sink with its staged parts, unless their progress is stored.
local function release_lock(token)
  local staging_key = format_staging_key(progress_key, token)
  if call('HEXISTS', staging_key, 'next_part') == 0 then
    call('HDEL', locks_key, token)
    try_call('UNLINK', staging_key)
  end
end
