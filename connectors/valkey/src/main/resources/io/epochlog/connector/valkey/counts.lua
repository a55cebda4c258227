-- Reads the counts that sinks with other queries have stored for the sums of this one.
local ROW_COUNT = 0

-- Each has the column of a sum or ROW_COUNT, and a hash of counts and a position, or a field.
local other_locations = {}
local count_hashes = {[counts_key] = has_counts or nil}
for _, packed in ipairs(#sum_counts > 0 and call('HKEYS', layouts_key) or {}) do
  local sum_name, hash_key, position, field = cmsgpack.unpack(packed)
  local column = not sum_name and ROW_COUNT or columns_by_field[sum_name]
  if hash_key then count_hashes[hash_key] = true end
  if column and hash_key ~= counts_key and not columns_by_field[field] then
    other_locations[#other_locations + 1] =
      {column = column, hash_key = hash_key, position = position, field = field}
  end
end

local function split_counts(hash_key, key, counts)
  for count in string.gmatch(call('HGET', hash_key, key) or '', '%S+') do
    counts[#counts + 1] = count
  end
  return counts
end

-- Returns the total of the other locations. It is needed only if a sum is 0.
local function read_other_count(key, column, ignores_hashes)
  local total = '0'
  for _, location in ipairs(other_locations) do
    if location.column == column then
      local count = location.field and call('HGET', key, location.field)
        or location.hash_key and not ignores_hashes
          and split_counts(location.hash_key, key, {})[location.position]
      total = count and add_integers(count, total) or total
    end
  end
  return total
end
