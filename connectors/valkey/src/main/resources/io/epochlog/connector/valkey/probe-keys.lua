-- Examines one page of the key list. Returns the next cursor, and the tags of the sinks that have
-- an entry without a field, an entry whose field is deleted, and one whose field exists.
-- KEYS: the key list. ARGV: the cursor, and the tags of the sinks to examine.
local page = redis.call('HSCAN', KEYS[1], ARGV[1], 'COUNT', 1000)
local result, is_reported = {page[1], {}, {}, {}}, {}
for index = 1, #page[2], 2 do
  local key, entry = page[2][index], cmsgpack.unpack(page[2][index + 1])
  for position = 2, #ARGV do
    local tag = ARGV[position]
    local field = entry[tag]
    local group = field == false and 2 or field and (redis.pcall('HEXISTS', key, field) == 0 and 3 or 4)
    if group and not is_reported[group .. tag] then
      is_reported[group .. tag] = true
      table.insert(result[group], tag)
    end
  end
end
return result
