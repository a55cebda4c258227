-- Maintains the key list. A key's entry maps the tag of each grouped sink that has written the key
-- to one of that sink's fields in the hash, or to false if it has none.
local LIST_BATCH_COUNT = 1000

local lists_keys = records_keys and not is_upsert

-- The packed entry of each key before the script, or false.
local stored_entries = {}

-- Reads the entries of every step-th element of items.
local function load_entries(items, step)
  for first = 1, #items, step * LIST_BATCH_COUNT do
    local batch, length = {}, 0
    for offset = first, math.min(first + step * LIST_BATCH_COUNT - 1, #items), step do
      length = length + 1
      batch[length] = items[offset]
    end
    local packed = call('HMGET', list_key, unpack(batch))
    for index = 1, length do stored_entries[batch[index]] = packed[index] end
  end
end

local function read_entry(key)
  return stored_entries[key] and cmsgpack.unpack(stored_entries[key]) or {}
end

local function find_field(row)
  for column = 1, field_count do
    if row[column] then return field_names[column] end
  end
  return false
end

-- Examines a listed key whose hash has none of this sink's fields. Returns its entry without the
-- replayed sinks whose fields are gone, and whether another client has deleted any other sink's.
local function examine_key(key, row)
  local entry, is_missing, was_replayed, obsolete_hashes = read_entry(key), false, false, {}
  for tag, field in pairs(entry) do
    local is_deleted = field and call('HLEN', key) == 0
    if columns_by_field[field] then is_deleted = not are_all_fields_null(key, row) end
    local lacks_field = is_deleted or not field or call('HEXISTS', key, field) == 0
    local mark = lacks_field and tag ~= sink_tag and call('HGET', replayed_key, tag)
    if mark and mark ~= '' then
      entry[tag], obsolete_hashes[tag] = nil, cmsgpack.unpack(mark)
    elseif mark and is_deleted then
      entry[tag], was_replayed = nil, true
    elseif is_deleted then
      is_missing = true
    end
  end
  for _, hash_keys in pairs(obsolete_hashes) do
    for _, hash_key in ipairs(hash_keys) do reset_counts(key, row, hash_key) end
  end
  if (was_replayed or next(obsolete_hashes) and not next(entry)) and call('HLEN', key) == 0 then
    reset_all_counts(key, row)
  end
  return entry, is_missing
end

-- An error must not contain a value of a row.
local function report_missing_keys(missing_keys)
  local report_key = 'epochlog:missing-' .. sub(list_key, #'epochlog:' + 1)
  for _, key in ipairs(missing_keys) do try_call('HSET', report_key, key, '') end
  local acceptance = format('HDEL %s KEY for each, or UNLINK that hash for all', list_key)
  for hash_key in pairs(count_hashes) do
    acceptance = format('%s, and HDEL %s KEY for each', acceptance, hash_key)
  end
  return redis.error_reply(format('REJECTED another client has deleted or expired hashes with '
    .. 'aggregates, which HKEYS %s lists. Write their values again; or, to aggregate only later '
    .. 'rows, run %s. Then run UNLINK %s', report_key, acceptance, report_key))
end

-- Returns the packed entry for the state after the script, or false if the key needs none.
local function update_entry(entry, row)
  local own_field, is_needed = find_field(row), has_counts
  if lists_keys then entry[sink_tag] = own_field end
  for tag, field in pairs(entry) do
    local column = columns_by_field[field]
    if column and not row[column] then entry[tag] = own_field end
    is_needed = is_needed or entry[tag]
  end
  return is_needed and next(entry) and cmsgpack.pack(entry) or false
end

-- Returns the fields and values to store in the list, and adds its removals to deletes.
-- entries: those that examine_key has returned, by key.
local function plan_list_changes(keys, rows, entries, deletes)
  local assignments, length = {}, 0
  if not lists_keys then
    if #deletes == 0 or call('HLEN', list_key) == 0 then return assignments end
    load_entries(keys, 1)
  end
  for index = 1, #deletes do
    local command, key = unpack(deletes[index])
    entries[key] = command == 'DEL' and {} or entries[key] or read_entry(key)
  end
  local first_entry = cmsgpack.pack({[sink_tag] = field_names[1]})
  for index = 1, #keys do
    local key = keys[index]
    local stored = stored_entries[key]
    local packed = stored
    if lists_keys and not stored and rows[key][1] then
      packed = first_entry
    elseif entries[key] or lists_keys and not (stored and find(stored, sink_tag, 1, true)) then
      packed = update_entry(entries[key] or read_entry(key), rows[key])
    end
    if packed and packed ~= stored then
      assignments[length + 1], assignments[length + 2], length = key, packed, length + 2
    elseif stored and not packed then
      deletes[#deletes + 1] = {'HDEL', list_key, key}
    end
  end
  return assignments
end

local function store_list_entries(assignments)
  for first = 1, #assignments, 2 * LIST_BATCH_COUNT do
    local last = math.min(first + 2 * LIST_BATCH_COUNT - 1, #assignments)
    call('HSET', list_key, unpack(assignments, first, last))
  end
end
