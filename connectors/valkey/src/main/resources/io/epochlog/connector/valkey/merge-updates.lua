-- Replaces a series of the key list's updates with their result; see DigestMap.java.
-- KEYS: the map, and its updates. ARGV: the indexes of the last update that was merged before and
-- of the last one in the series, and the map's fields with their values.
local COMMAND_ITEM_COUNT = 2000
if (redis.call('HGET', KEYS[1], 'merged_index') or '0') ~= ARGV[1] then return 0 end
redis.call('HDEL', KEYS[2], 'merger')
for first = 3, #ARGV, COMMAND_ITEM_COUNT do
  redis.call('HSET', KEYS[1], unpack(ARGV, first, math.min(first + COMMAND_ITEM_COUNT - 1, #ARGV)))
end
redis.call('HSET', KEYS[1], 'merged_index', ARGV[2])
for index = ARGV[1] + 1, tonumber(ARGV[2]) do
  redis.call('HDEL', KEYS[2], string.format('%d', index))
end
return 1
