-- Raises the horizon of a key prefix, and returns it as text; or false if it has another definition.
-- KEYS: the hash of the horizon. ARGV: the definition, the horizon, and KeyExpiry.Mode.
local definition, horizon = unpack(redis.call('HMGET', KEYS[1], 'definition', 'horizon'))
if ARGV[3] == 'REPLACE' or (ARGV[3] == 'CREATE' and not definition) then
  redis.call('DEL', KEYS[1])
elseif definition ~= ARGV[1] then
  return false
elseif tonumber(horizon) >= tonumber(ARGV[2]) then
  return horizon
end
redis.call('HSET', KEYS[1], 'definition', ARGV[1], 'horizon', ARGV[2])
return ARGV[2]
