-- A map from the digests of keys to their entries in the key list (DigestMap.java), stored in one hash
-- by linear hashing. A bucket's field is its index in 4 bytes. Its value is a series of records,
-- each of a digest and the id of an entry.
local DIGEST_BYTES, RECORD_BYTES, MEAN_BUCKET_RECORD_COUNT, COMMAND_FIELD_COUNT = 10, 14, 16, 1000
local find, pack_struct, unpack_struct = string.find, struct.pack, struct.unpack

local function round_down_to_power(count)
  local _, exponent = math.frexp(count)
  return 2 ^ (exponent - 1)
end

-- Reads the buckets of the digests in updates; see load_updated_buckets.
-- Returns the map's counters with the records by field, and the field of each digest.
local function load_buckets(map_key, updates)
  local counts = call('HMGET', map_key, 'bucket_count', 'key_count')
  local bucket_count, buckets, fields = tonumber(counts[1] or 1), {}, {}
  local power = round_down_to_power(bucket_count)
  for position = 1, #updates / 3 do
    local index = unpack_struct('>I4', updates[3 * position - 2]) % (2 * power)
    fields[position] = pack_struct('>I4', index < bucket_count and index or index - power)
  end
  for first = 1, #fields, COMMAND_FIELD_COUNT do
    local last = math.min(first + COMMAND_FIELD_COUNT - 1, #fields)
    local values = call('HMGET', map_key, unpack(fields, first, last))
    for position = first, last do buckets[fields[position]] = values[position - first + 1] or '' end
  end
  return {bucket_count = bucket_count, key_count = tonumber(counts[2] or 0), buckets = buckets,
    fields = fields}
end

local function register_entry(map_key, entry)
  local id = call('HGET', map_key, 'id:' .. entry)
  if not id then
    id = pack_struct('>I4', call('HINCRBY', map_key, 'entry_count', 1))
    call('HSET', map_key, 'id:' .. entry, id, 'entry:' .. id, entry)
  end
  return id
end

local function add_bucket(map_key, map)
  local power = round_down_to_power(map.bucket_count)
  local source_field = pack_struct('>I4', map.bucket_count - power)
  local records = map.buckets[source_field] or call('HGET', map_key, source_field) or ''
  local kept, moved = {}, {}
  for offset = 1, #records, RECORD_BYTES do
    local target = unpack_struct('>I4', records, offset) % (2 * power) < power and kept or moved
    target[#target + 1] = sub(records, offset, offset + RECORD_BYTES - 1)
  end
  map.buckets[source_field] = table.concat(kept)
  map.buckets[pack_struct('>I4', map.bucket_count)] = table.concat(moved)
  map.bucket_count = map.bucket_count + 1
end

-- An update has three elements: a digest, its packed entry or false to remove it, and whether the
-- worker has assumed that the digest is absent. Returns nil if such an assumption is wrong.
local function load_updated_buckets(map_key, updates)
  local map = load_buckets(map_key, updates)
  for position, field in ipairs(map.fields) do
    if updates[3 * position] and find(map.buckets[field], updates[3 * position - 2], 1, true) then
      return nil
    end
  end
  return map
end

local function write_entries(map_key, map, updates)
  local buckets, ids_by_entry, has_replacement = map.buckets, {}, false
  for position, field in ipairs(map.fields) do
    local records, digest, entry = buckets[field], updates[3 * position - 2], updates[3 * position - 1]
    local offset = not updates[3 * position] and find(records, digest, 1, true)
    if offset then
      records = sub(records, 1, offset - 1) .. sub(records, offset + RECORD_BYTES)
      map.key_count, has_replacement = map.key_count - 1, true
    end
    if entry then
      ids_by_entry[entry] = ids_by_entry[entry] or register_entry(map_key, entry)
      records = records .. digest .. ids_by_entry[entry]
      map.key_count = map.key_count + 1
    end
    buckets[field] = records
  end
  if has_replacement then call('HINCRBY', map_key, 'replacement_count', 1) end
  while map.key_count > MEAN_BUCKET_RECORD_COUNT * map.bucket_count do add_bucket(map_key, map) end
  local assignments =
    {'bucket_count', format('%d', map.bucket_count), 'key_count', format('%d', map.key_count)}
  local length = #assignments
  for field, records in pairs(buckets) do
    if length == 2 * COMMAND_FIELD_COUNT then
      call('HSET', map_key, unpack(assignments))
      length = 0
    end
    assignments[length + 1], assignments[length + 2], length = field, records, length + 2
  end
  call('HSET', map_key, unpack(assignments, 1, length))
end
