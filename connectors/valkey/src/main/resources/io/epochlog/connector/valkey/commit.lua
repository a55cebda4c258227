-- Applies the changes of some vnodes, and stores their progress. It follows merge.lua.
-- A script that fails keeps its earlier writes, so every check precedes the first write.
-- KEYS: the hashes of the progress, the internal counts, the key states, the moved keys, the
-- layouts of counts (CountLayouts.java), the staged parts and the keys that grouped sinks created.
-- ARGV: see CommitScript.java.
local call, try_call, has_permission, unpack = redis.call, redis.pcall, redis.acl_check_cmd, unpack
local progress_key, counts_key, states_key, moved_key, layouts_key, staging_key, created_key =
  unpack(KEYS)
local key_prefix, is_upsert, sequence_increment = ARGV[1], ARGV[2] == 'upsert', ARGV[3]
local owner_field, expected_script_count = 'owner:' .. ARGV[4], ARGV[5]
local staged_part_count = tonumber(ARGV[6])
local field_names, function_names, sum_counts, count_names, records_keys = cmsgpack.unpack(ARGV[7])
local progress_fields = cmsgpack.unpack(ARGV[8])
local field_count, column_count = #field_names, #function_names
local has_counts = column_count > field_count

-- claim.lua deletes the field of a connection that loses a vnode. A database that has lost writes
-- has a lower count. So an equal count stands for all progress entries of the connection.
local is_fenced, script_count = unpack(call('HMGET', progress_key, 'fenced', owner_field))
if is_fenced then
  return redis.error_reply('FENCED the sink was removed, or another sink has taken over its keys')
elseif script_count ~= expected_script_count then
  return redis.error_reply(format('FENCED another connection has claimed a vnode, or writes were '
    .. 'lost: the script count is "%s"; expected "%s"', script_count or '', expected_script_count))
end

local function refuse_command(name)
  return redis.error_reply(
    format('NOPERM the user may not run %s on all of %s* and epochlog:*', name, key_prefix))
end

if not has_permission('HINCRBY', progress_key, '', '') then return refuse_command('HINCRBY') end
if not has_permission('HSET', progress_key, '', '')
  or has_counts and not has_permission('HSET', counts_key, '', '') then
  return refuse_command('HSET')
end
if staged_part_count > 0 and not has_permission('UNLINK', staging_key) then
  return refuse_command('UNLINK')
end

local merge_functions = {}
for column = 1, column_count do
  merge_functions[column] = MERGE_FUNCTIONS[function_names[column]]
end

-- For each other hash of counts, the column of each of its counts, or false.
local other_layouts, has_other_layouts = {}, false
if has_counts then
  local columns_by_name, entries = {}, call('HGETALL', layouts_key)
  for index, name in ipairs(count_names) do columns_by_name[name] = field_count + index end
  for index = 1, #entries, 2 do
    if entries[index] ~= counts_key then
      local columns = {}
      for position, name in ipairs(cmsgpack.unpack(entries[index + 1])) do
        columns[position] = columns_by_name[name] or false
      end
      other_layouts[entries[index]], has_other_layouts = columns, true
    end
  end
end

local function read_other_counts(key)
  local counts = {}
  for hash_key, columns in pairs(other_layouts) do
    local position = 0
    for count in string.gmatch(call('HGET', hash_key, key) or '', '%S+') do
      position = position + 1
      local column = columns[position]
      if column then counts[column] = add_integers(counts[column] or '0', count) end
    end
  end
  return counts
end

-- A row has the value of each column, or false for null. The internal counts are the last columns.
local keys, key_count, rows, deletes, other_counts = {}, 0, {}, {}, {}

-- The keys of a grouped sink that had none of its fields before this script.
local new_keys = {}
local BATCH_KEY_COUNT = 1000

local function has_fields(row)
  for column = 1, field_count do
    if row[column] then return true end
  end
  return false
end

local function get_count(key, column)
  local other = other_counts[key] and other_counts[key][column]
  return other and add_integers(rows[key][column], other) or rows[key][column]
end

-- Applies changes to the rows, and returns an error reply or nil.
local function merge_changes(changes)
  for offset = 2, #changes, column_count + 2 do
    local key = changes[offset - 1]
    local row = rows[key]
    if not row then
      row = try_call('HMGET', key, unpack(field_names))
      if row.err then
        return redis.error_reply('REJECTED cannot read a key with the prefix ' .. key_prefix
          .. ' as a hash: ' .. row.err
          .. '. SCAN with MATCH and TYPE finds a key of another type; delete or rename it')
      end
      if not has_permission('HSET', key, '', '') then return refuse_command('HSET') end
      if records_keys and not is_upsert and not has_fields(row) then
        new_keys[#new_keys + 1] = key
      end
      if has_counts then
        for count in string.gmatch(call('HGET', counts_key, key) or '', '%S+') do
          row[#row + 1] = count
        end
        if has_other_layouts then other_counts[key] = read_other_counts(key) end
      end
      key_count = key_count + 1
      keys[key_count], rows[key] = key, row
    end
    if is_upsert and changes[offset] then
      deletes[#deletes + 1] = {'DEL', key}
      for column = 1, column_count do row[column] = false end
    elseif is_upsert then
      for column = 1, column_count do
        local value = changes[offset + column]
        if row[column] and not value then deletes[#deletes + 1] = {'HDEL', key, field_names[column]} end
        row[column] = value
      end
    else
      for column = 1, column_count do
        local value, stored = changes[offset + column], row[column]
        if value and stored then
          value = merge_functions[column](stored, value)
          if not value then
            return redis.error_reply(format(
              'REJECTED field %s of a key with the prefix %s has a value of another type',
              field_names[column] or 'of internal counts', key_prefix))
          end
        end
        row[column] = value or stored or false
      end
      for index = 1, #sum_counts, 3 do
        local column = sum_counts[index]
        local sum = row[column] or '0'
        local is_null = not find(sum, '[^0.]') and get_count(key, sum_counts[index + 1]) == '0'
          and get_count(key, sum_counts[index + 2]) ~= '0'
        if is_null and row[column] then deletes[#deletes + 1] = {'HDEL', key, field_names[column]} end
        row[column] = not is_null and sum
      end
    end
  end
end

local state_keys, next_states, moved_keys = {}, {}, {}
for part = 1, staged_part_count + 1 do
  local packed = part > staged_part_count and ARGV[9] or call('HGET', staging_key, 'part:' .. part)
  if not packed then return redis.error_reply('FENCED a staged part of the commit was deleted') end
  local states, part_moved_keys, changes = cmsgpack.unpack(packed)
  for index = 1, #states, 3 do
    local key = states[index]
    if (next_states[key] or call('HGET', states_key, key) or '') ~= states[index + 1] then
      return 0
    end
    if not next_states[key] then state_keys[#state_keys + 1] = key end
    next_states[key] = states[index + 2]
  end
  for index = 1, #part_moved_keys do moved_keys[#moved_keys + 1] = part_moved_keys[index] end
  local failure = merge_changes(changes)
  if failure then return failure end
end

local missing_keys = {}
for first = 1, #new_keys, BATCH_KEY_COUNT do
  local last = math.min(first + BATCH_KEY_COUNT - 1, #new_keys)
  for index, was_created in ipairs(call('HMGET', created_key, unpack(new_keys, first, last))) do
    local key = new_keys[first + index - 1]
    if was_created and call('HLEN', key) == 0 then missing_keys[#missing_keys + 1] = key end
  end
end
if #missing_keys > 0 then
  -- An error must not contain a value of a row.
  local report_key = 'epochlog:missing-' .. sub(created_key, #'epochlog:' + 1)
  for _, key in ipairs(missing_keys) do try_call('HSET', report_key, key, '') end
  local acceptance = format('HDEL %s KEY for each, or UNLINK that hash for all', created_key)
  if has_counts then
    acceptance = format('%s, and HDEL %s KEY for each', acceptance, counts_key)
  end
  return redis.error_reply(format('REJECTED another client has deleted or expired hashes with '
    .. 'aggregates, which HKEYS %s lists. Write their values again; or, to aggregate only later '
    .. 'rows, run %s. Then run UNLINK %s', report_key, acceptance, report_key))
end

-- A sink that empties a hash removes its entry.
local created_fields = {}
if is_upsert then
  if #deletes > 0 and call('HLEN', created_key) > 0 then
    for index = 1, #deletes do
      if deletes[index][1] == 'DEL' then
        deletes[#deletes + 1] = {'HDEL', created_key, deletes[index][2]}
      end
    end
  end
elseif records_keys then
  for index = 1, #deletes do
    local key = deletes[index][2]
    if not has_fields(rows[key]) then deletes[#deletes + 1] = {'HDEL', created_key, key} end
  end
  for _, key in ipairs(new_keys) do
    if has_fields(rows[key]) then
      local length = #created_fields
      created_fields[length + 1], created_fields[length + 2] = key, ''
    end
  end
end

if #moved_keys > 0 and not has_permission('HSET', moved_key, '', '')
  or #created_fields > 0 and not has_permission('HSET', created_key, '', '')
  or #state_keys > 0 and not has_permission('HSET', states_key, '', '') then
  return refuse_command('HSET')
end
for index = 1, #deletes do
  if not has_permission(unpack(deletes[index])) then return refuse_command(deletes[index][1]) end
end

for index = 1, #deletes do call(unpack(deletes[index])) end
call('HSET', progress_key, owner_field, format('%d', script_count + 1), unpack(progress_fields))
for _, key in ipairs(state_keys) do call('HSET', states_key, key, next_states[key]) end
call('HINCRBY', progress_key, 'sequence_sum', sequence_increment)
for index = 1, #moved_keys do call('HSET', moved_key, moved_keys[index], '') end
for first = 1, #created_fields, 2 * BATCH_KEY_COUNT do
  local last = math.min(first + 2 * BATCH_KEY_COUNT - 1, #created_fields)
  call('HSET', created_key, unpack(created_fields, first, last))
end
local assignment = {}
for index = 1, key_count do
  local key = keys[index]
  local row, length = rows[key], 0
  for column = 1, field_count do
    if row[column] then
      assignment[length + 1], assignment[length + 2] = field_names[column], row[column]
      length = length + 2
    end
  end
  if length > 0 then call('HSET', key, unpack(assignment, 1, length)) end
  if has_counts then call('HSET', counts_key, key, table.concat(row, ' ', field_count + 1)) end
end
if staged_part_count > 0 then call('UNLINK', staging_key) end
return 1
