-- The fence and the progress of a commit.
-- ARGV: the mode (CommitScript.Mode), token, script count, state version, number of staged parts,
-- increment of the sequence sum, the packed progress entries, and the last part.
-- A commit returns CONFLICT if a value is not what the worker has read, and REVOKED if
-- it has lost its lock. Nothing is written then.
local COMMITTED, CONFLICT, REVOKED = 1, 0, -1
local token, expected_script_count = ARGV[2], ARGV[3]
local owner_field = 'owner:' .. token

-- Returns the result of a commit that must be repeated, or nil.
local function check_ownership(own_transaction_token)
  require_permission('HSET', progress_key, '', '')
  require_permission('HINCRBY', progress_key, '', '')
  require_permission('HDEL', locks_key, '')
  -- claim.lua deletes the field of a connection that loses a vnode. A database that has lost writes
  -- has a lower count. So an equal count stands for all progress entries of the connection.
  local is_fenced, script_count, transaction_token =
    unpack(call('HMGET', progress_key, 'fenced', owner_field, TRANSACTION_FIELD))
  if is_fenced then
    error(redis.error_reply('FENCED the sink was removed, or another sink has taken over its keys'))
  elseif script_count ~= expected_script_count then
    error(redis.error_reply(format('FENCED another connection has claimed a vnode, or writes were '
      .. 'lost: the script count is "%s"; expected "%s"', script_count or '', expected_script_count)))
  elseif transaction_token ~= own_transaction_token then
    error(redis.error_reply(format('REJECTED the ACL has changed during a transaction, so that '
      .. 'hashes may have rows beyond the progress. Restore the database, or remove the sink and '
      .. 'load it again. To accept doubled rows, run HDEL %s %s', progress_key, TRANSACTION_FIELD)))
  end
  if call('HEXISTS', locks_key, token) == 0 then return REVOKED end
  if read_state_version() ~= ARGV[4] then return CONFLICT end
end

local function store_progress()
  call('HSET', progress_key, owner_field, format('%d', expected_script_count + 1),
    unpack(cmsgpack.unpack(ARGV[7])))
  call('HINCRBY', progress_key, 'sequence_sum', ARGV[6])
end
