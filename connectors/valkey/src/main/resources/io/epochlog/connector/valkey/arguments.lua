-- The arguments of commit.lua and of the files that precede it.
-- KEYS: the hashes of the progress, the internal counts, the key states, the moved keys, the
-- locations of counts (CountLayouts.java), the staged parts, the key list and the replayed sinks
-- (KeyList.java). ARGV: see CommitScript.java.
local call, try_call, has_permission, unpack = redis.call, redis.pcall, redis.acl_check_cmd, unpack
local progress_key, counts_key, states_key, moved_key, layouts_key, staging_key, list_key,
  replayed_key = unpack(KEYS)
local key_prefix, is_upsert, sequence_increment = ARGV[1], ARGV[2] == 'upsert', ARGV[3]
local owner_field, expected_script_count = 'owner:' .. ARGV[4], ARGV[5]
local staged_part_count = tonumber(ARGV[6])
local field_names, function_names, sum_counts, records_keys, sink_tag = cmsgpack.unpack(ARGV[7])
local progress_fields = cmsgpack.unpack(ARGV[8])
local field_count, column_count = #field_names, #function_names
local has_counts = column_count > field_count
local columns_by_field = {}
for column, name in ipairs(field_names) do columns_by_field[name] = column end
