-- Deletes the entries of one key space from hashes that it shares with the other spaces of its
-- prefix, whose keys have another number of columns.
-- KEYS: the hashes. ARGV: the prefix, and the number of key columns.
for _, hash_key in ipairs(KEYS) do
  local cursor = '0'
  repeat
    local page = redis.call('HSCAN', hash_key, cursor, 'COUNT', 1000)
    cursor = page[1]
    for index = 1, #page[2], 2 do
      local key = page[2][index]
      local unescaped = string.gsub(string.sub(key, #ARGV[1] + 1), '\\.', '')
      local _, separator_count = string.gsub(unescaped, ':', '')
      if separator_count + 1 == tonumber(ARGV[2]) then redis.call('HDEL', hash_key, key) end
    end
  until cursor == '0'
end
return 1
