-- Queues or renews a connection's request for a lock; see KeyLock.java.
-- ARGV: token, key prefix, lease in ms, "renew" or "new", and the checksums unless it locks all keys.
-- Returns false if the request to renew was revoked. Otherwise returns the state version, the number
-- of released keys, the key list's replacement count, the server's error count, and the checksums of
-- each earlier request, or false if that is for all keys.
local GRACE_MILLIS = 60000
local token, key_prefix, lease_millis = ARGV[1], ARGV[2], tonumber(ARGV[3])
local time = call('TIME')
local now_millis = time[1] * 1000 + math.floor(time[2] / 1000)
local locks = read_locks(key_prefix)
local is_renewal = ARGV[4] == 'renew'
if is_renewal and not locks[token] then return false end

local ticket = is_renewal and locks[token].ticket or math.huge
local result, last_ticket = {read_state_version(), call('HLEN', KEYS[7]),
  tonumber(call('HGET', KEYS[8], 'replacement_count') or 0), read_error_count()}, 0
locks[token] = nil
for other_token, lock in pairs(locks) do
  -- A new request may share no key with a slow one. The clock may have jumped in either direction.
  if math.abs(now_millis - lock.time_millis) > lock.lease_millis + (is_renewal and 0 or GRACE_MILLIS)
    and not find_next_part(other_token, lock) then
    call('HDEL', locks_key, other_token)
    try_call('UNLINK', format_staging_key(lock.progress_key, other_token))
  elseif lock.ticket < ticket then
    result[#result + 1] = lock.checksums or false
    last_ticket = math.max(last_ticket, lock.ticket)
  end
end
call('HSET', locks_key, token, cmsgpack.pack({
  ticket = is_renewal and ticket or last_ticket + 1, time_millis = now_millis,
  lease_millis = lease_millis, prefix = key_prefix, progress_key = progress_key,
  checksums = ARGV[5]}))
return result
