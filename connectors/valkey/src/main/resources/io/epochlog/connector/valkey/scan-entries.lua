-- Returns the next cursor, and the distinct entries of the keys in one page of the digests.
-- ARGV: the cursor.
local page = call('HSCAN', digests_key, ARGV[1], 'COUNT', 100)
local result, is_seen = {page[1]}, {}
for index = 1, #page[2], 2 do
  local records = #page[2][index] == 4 and page[2][index + 1] or ''
  for offset = 1, #records, RECORD_BYTES do
    local id = sub(records, offset + DIGEST_BYTES, offset + RECORD_BYTES - 1)
    if not is_seen[id] then
      is_seen[id], result[#result + 1] = true, call('HGET', digests_key, 'entry:' .. id)
    end
  end
end
return result
