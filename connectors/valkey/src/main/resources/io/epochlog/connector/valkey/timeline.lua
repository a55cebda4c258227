-- Returns the sink's timeline, which rises whenever another server process becomes the primary.
-- KEYS: the progress hash. ARGV: the id of this primary, and the timeline that the log has recorded.
local stored = redis.call('HMGET', KEYS[1], 'primary_id', 'timeline')
local timeline = tonumber(stored[2] or 0)
if stored[1] ~= ARGV[1] then
  -- The time makes timelines differ even if the server has lost an earlier increment.
  local time = redis.call('TIME')
  timeline = math.max(timeline + 1, ARGV[2] + 1, time[1] * 1000 + math.floor(time[2] / 1000))
  redis.call('HSET', KEYS[1], 'primary_id', ARGV[1], 'timeline', string.format('%d', timeline))
end
return timeline
