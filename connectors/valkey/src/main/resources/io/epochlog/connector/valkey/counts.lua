-- Reads the counts that sinks with other queries have stored for the sums of this one.

-- Each has a subject (see is_count_zero), and a hash of counts and a position, or a field.
local other_locations = {}
local count_hashes = {[counts_key] = has_counts or nil}
for _, packed in ipairs(#sum_counts > 0 and call('HKEYS', layouts_key) or {}) do
  local sum_name, counts_rows, hash_key, position, field = cmsgpack.unpack(packed)
  local column = columns_by_field[sum_name]
  if hash_key then count_hashes[hash_key] = true end
  if column and hash_key ~= counts_key and not columns_by_field[field] then
    local subject = counts_rows and -column or column
    other_locations[#other_locations + 1] =
      {subject = subject, hash_key = hash_key, position = position, field = field}
  end
end

local function split_counts(hash_key, key, counts)
  for count in string.gmatch(call('HGET', hash_key, key) or '', '%S+') do
    counts[#counts + 1] = count
  end
  return counts
end

-- For each key whose stored counts belong to deleted fields, the set of the hashes with those counts.
local reset_keys = {}

local function is_reset(key, hash_key)
  return reset_keys[key] and reset_keys[key][hash_key]
end

local function reset_counts(key, row, hash_key)
  reset_keys[key] = reset_keys[key] or {}
  reset_keys[key][hash_key] = true
  for column = field_count + 1, hash_key == counts_key and column_count or 0 do row[column] = false end
end

local function reset_all_counts(key, row)
  for hash_key in pairs(count_hashes) do reset_counts(key, row, hash_key) end
end

-- column: that of this sink's part of the count in row.
-- subject: the sum's column for the count of its values, and the negation for that of its rows.
local function is_count_zero(key, row, column, subject)
  local total = row[column] or '0'
  for _, location in ipairs(other_locations) do
    if location.subject == subject then
      local count = location.field and call('HGET', key, location.field)
        or location.hash_key and not is_reset(key, location.hash_key)
          and split_counts(location.hash_key, key, {})[location.position]
      total = count and add_integers(count, total) or total
    end
  end
  return total == '0'
end

-- index: that of the sum in sum_counts
local function has_values(key, row, index)
  return not is_count_zero(key, row, sum_counts[index + 1], sum_counts[index])
end

local function has_only_nulls(key, row, index)
  return not has_values(key, row, index)
    and not is_count_zero(key, row, sum_counts[index + 2], -sum_counts[index])
end

-- Returns whether the internal counts show that a key rightly has none of this sink's fields.
local function are_all_fields_null(key, row)
  if #sum_counts < 3 * field_count or #other_locations > 0 then return false end
  for index = 1, #sum_counts, 3 do
    if not has_only_nulls(key, row, index) then return false end
  end
  return true
end

-- Returns whether the counts of a key without a hash show that it had one. With several locations,
-- release 0.4.0 may have deleted a sum of 0 by itself, so that takes a replay permit.
local trusts_counts = #sum_counts > 0
  and (#other_locations == 0 or call('HLEN', replayed_key) > 0)
local function has_obsolete_counts(key, row)
  for index = 1, trusts_counts and #sum_counts or 0, 3 do
    if has_values(key, row, index) then return call('HLEN', key) == 0 end
  end
  return false
end
