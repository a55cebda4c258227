-- Applies the changes of some vnodes, and stores their progress. Script.java lists what precedes it.
-- A script that fails keeps its earlier writes, so every check precedes the first write.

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

-- Applies short integer sums in place. Returns false, having changed nothing, for any other change.
-- Only a key without fields is looked up in the key list.
local function try_lean_commit()
  if staged_part_count > 0 or has_counts or #sum_counts > 0 or not lists_keys
    or call('HLEN', 'epochlog:writers') > 1 then
    return false
  end
  for column = 1, column_count do
    if function_names[column] ~= 'add_integers' then return false end
  end
  local states, _, changes = cmsgpack.unpack(ARGV[9])
  if #states > 0 then return false end
  local step, is_seen, new_keys, assignment = column_count + 2, {}, {}, {}
  for offset = 2, #changes, step do
    local key = changes[offset - 1]
    local row = try_call('HMGET', key, unpack(field_names))
    if is_seen[key] or row.err or not has_permission('HSET', key, '', '') then return false end
    is_seen[key] = true
    if not row[1] then new_keys[#new_keys + 1] = key end
    for column = 1, column_count do
      local value, stored = changes[offset + column], row[column]
      if not value or #value > LIMB_DIGITS then return false end
      if stored then
        if #stored > LIMB_DIGITS or not find(stored, '^-?%d+$') then return false end
        changes[offset + column] = format('%d', stored + value)
      end
    end
  end
  load_entries(new_keys, 1)
  local entry, list_assignments = cmsgpack.pack({[sink_tag] = field_names[1]}), {}
  for index, key in ipairs(new_keys) do
    if stored_entries[key] or not has_permission('HSET', list_key, '', '') then return false end
    list_assignments[2 * index - 1], list_assignments[2 * index] = key, entry
  end
  call('HSET', progress_key, owner_field, format('%d', script_count + 1), unpack(progress_fields))
  call('HINCRBY', progress_key, 'sequence_sum', sequence_increment)
  store_list_entries(list_assignments)
  for column = 1, column_count do assignment[2 * column - 1] = field_names[column] end
  for offset = 2, #changes, step do
    for column = 1, column_count do assignment[2 * column] = changes[offset + column] end
    call('HSET', changes[offset - 1], unpack(assignment))
  end
  return true
end
if try_lean_commit() then return 1 end

local merge_functions = {}
for column = 1, column_count do
  merge_functions[column] = MERGE_FUNCTIONS[function_names[column]]
end

-- A row has the value of each column, or false for null. The internal counts are the last columns.
local keys, key_count, rows, deletes = {}, 0, {}, {}

-- The results of examine_key.
local list_entries, missing_keys = {}, {}

local function check_absent_fields(key, row)
  if stored_entries[key] then
    local entry, is_missing = examine_key(key, row)
    list_entries[key] = entry
    if is_missing then missing_keys[#missing_keys + 1] = key end
  end
  if has_obsolete_counts(key, row) then reset_all_counts(key, row) end
end

-- Applies changes to the rows, and returns an error reply or nil.
local function merge_changes(changes)
  if lists_keys then load_entries(changes, column_count + 2) end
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
      if has_counts then split_counts(counts_key, key, row) end
      if not is_upsert and not find_field(row) then check_absent_fields(key, row) end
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
        local is_null = not find(sum, '[^0.]') and has_only_nulls(key, row, index)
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

if #missing_keys > 0 then return report_missing_keys(missing_keys) end
local list_assignments = plan_list_changes(keys, rows, list_entries, deletes)
for key, hash_keys in pairs(reset_keys) do
  for hash_key in pairs(hash_keys) do deletes[#deletes + 1] = {'HDEL', hash_key, key} end
end

if #moved_keys > 0 and not has_permission('HSET', moved_key, '', '')
  or #list_assignments > 0 and not has_permission('HSET', list_key, '', '')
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
store_list_entries(list_assignments)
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
