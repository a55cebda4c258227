-- Adds changes of only counts and integer sums with HINCRBY, which costs half of a merge in Lua.
-- A change is its key, a flag, and a value or false for each field.

-- Subtracts the values of changes[start] up to index last. Fields that are all zero count as new.
local function revert_change(changes, start, last, field_names)
  local key, names, is_new = changes[start], {}, true
  for index = start + 2, last do
    if changes[index] then
      names[#names + 1] = field_names[index - start - 1]
      is_new = redis.call('HINCRBY', key, names[#names], format('%d', -changes[index])) == 0 and is_new
    end
  end
  if is_new and #names > 0 then redis.pcall('HDEL', key, unpack(names)) end
end

-- Returns false, with its additions reverted, if the server refuses one or a value is too long.
local function try_increment_fields(changes, field_names)
  local try_call, field_count = redis.pcall, #field_names
  local stride = field_count + 2
  for start = 1, #changes, stride do
    for column = 1, field_count do
      local value = changes[start + 1 + column]
      if value and (#value > LIMB_DIGITS
        or type(try_call('HINCRBY', changes[start], field_names[column], value)) ~= 'number') then
        for earlier = start, 1, -stride do
          revert_change(changes, earlier, math.min(earlier + stride - 1, start + column), field_names)
        end
        return false
      end
    end
  end
  return true
end
