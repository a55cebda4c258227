-- Applies the changes of some vnodes, and stores their progress. It follows merge.lua.
-- A script that fails keeps its earlier writes, so every check precedes the first write.
-- KEYS: the hashes of the progress, the internal counts, the key states and the moved keys.
-- ARGV: see CommitScript.java.
local call, unpack = redis.call, unpack
local progress_key, counts_key, states_key, moved_key = unpack(KEYS)
local key_prefix, is_upsert, sequence_increment = ARGV[1], ARGV[2] == 'upsert', ARGV[3]
local field_names, function_names, sum_counts = cmsgpack.unpack(ARGV[4])
local vnodes, expected_entries, progress_fields, states, moved_keys, changes =
  cmsgpack.unpack(ARGV[5])
local field_count, column_count = #field_names, #function_names

local entries = call('HMGET', progress_key, 'fenced', unpack(vnodes))
if entries[1] then
  return redis.error_reply('FENCED the sink was removed, or another sink has taken over its keys')
end
for index = 1, #vnodes do
  if entries[index + 1] ~= expected_entries[index] then
    return redis.error_reply(format('FENCED vnode %s has the progress "%s"; expected "%s"',
      vnodes[index], entries[index + 1] or '', expected_entries[index]))
  end
end

local writes = {
  {'HINCRBY', progress_key, 'sequence_sum', sequence_increment},
  {'HSET', progress_key, unpack(progress_fields)},
}
for index = 1, #states, 3 do
  if (call('HGET', states_key, states[index]) or '') ~= states[index + 1] then return 0 end
  writes[#writes + 1] = {'HSET', states_key, states[index], states[index + 2]}
end
for index = 1, #moved_keys do
  if call('HEXISTS', moved_key, moved_keys[index]) == 0 then
    writes[#writes + 1] = {'HSET', moved_key, moved_keys[index], ''}
  end
end

local merge_functions = {}
for column = 1, column_count do
  merge_functions[column] = MERGE_FUNCTIONS[function_names[column]]
end

-- A row has the value of each column, or false for null. The internal counts are the last columns.
local keys, rows, stored_rows, deleted_keys = {}, {}, {}, {}
for offset = 2, #changes, column_count + 2 do
  local key = changes[offset - 1]
  local row = rows[key]
  if not row then
    local stored = redis.pcall('HMGET', key, unpack(field_names))
    if stored.err then
      return redis.error_reply('REJECTED cannot read a key with the prefix ' .. key_prefix
        .. ' as a hash: ' .. stored.err
        .. '. SCAN with MATCH and TYPE finds a key of another type; delete or rename it')
    end
    row = {unpack(stored)}
    if column_count > field_count then
      for count in string.gmatch(call('HGET', counts_key, key) or '', '%S+') do
        row[#row + 1] = count
      end
    end
    keys[#keys + 1], rows[key], stored_rows[key] = key, row, stored
  end
  if is_upsert then
    deleted_keys[key] = changes[offset]
    for column = 1, column_count do row[column] = changes[offset + column] end
  else
    for column = 1, column_count do
      local value = changes[offset + column]
      if value and row[column] then
        value = merge_functions[column](row[column], value)
        if not value then
          return redis.error_reply(format(
            'REJECTED field %s of a key with the prefix %s has a value of another type',
            field_names[column] or 'of internal counts', key_prefix))
        end
      end
      row[column] = value or row[column] or false
    end
    for index = 1, #sum_counts, 3 do
      local column = sum_counts[index]
      local sum = row[column] or '0'
      local is_null = not find(sum, '[^0.]') and row[sum_counts[index + 1]] == '0'
        and row[sum_counts[index + 2]] ~= '0'
      row[column] = not is_null and sum
    end
  end
end

for index = 1, #keys do
  local key = keys[index]
  local row, stored = rows[key], stored_rows[key]
  if deleted_keys[key] then
    writes[#writes + 1] = {'DEL', key}
  else
    local assignment, length = {'HSET', key, nil, nil, nil, nil, nil, nil}, 2
    for column = 1, field_count do
      local value = row[column]
      if value and value ~= stored[column] then
        assignment[length + 1], assignment[length + 2] = field_names[column], value
        length = length + 2
      elseif stored[column] and not value then
        writes[#writes + 1] = {'HDEL', key, field_names[column]}
      end
    end
    if length > 2 then writes[#writes + 1] = assignment end
    if column_count > field_count then
      writes[#writes + 1] = {'HSET', counts_key, key, table.concat(row, ' ', field_count + 1)}
    end
  end
end

local check_permission = redis.acl_check_cmd
for index = 1, #writes do
  if not check_permission(unpack(writes[index])) then
    return redis.error_reply(format('NOPERM the user may not run %s on all of %s* and epochlog:*',
      writes[index][1], key_prefix))
  end
end
for index = 1, #writes do call(unpack(writes[index])) end
return 1
