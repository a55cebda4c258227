-- Applies the writes of some vnodes, and stores their progress.
-- ARGV: the mode (CommitScript.Mode), token, script count, state version, number of staged parts,
-- increment of the sequence sum, the packed progress entries, and the last part.
-- Returns 1 on success. Returns 0 if a value is not what the worker has read or assumed, and -1
-- if the lock was revoked; nothing is written then.
local mode, token, expected_script_count = ARGV[1], ARGV[2], ARGV[3]
local staged_part_count, owner_field = tonumber(ARGV[5]), 'owner:' .. token
local staging_key = format_staging_key(progress_key, token)

-- claim.lua deletes the field of a connection that loses a vnode. A database that has lost writes
-- has a lower count. So an equal count stands for all progress entries of the connection.
local is_fenced, script_count = unpack(call('HMGET', progress_key, 'fenced', owner_field))
if is_fenced then
  return redis.error_reply('FENCED the sink was removed, or another sink has taken over its keys')
elseif script_count ~= expected_script_count then
  return redis.error_reply(format('FENCED another connection has claimed a vnode, or writes were '
    .. 'lost: the script count is "%s"; expected "%s"', script_count or '', expected_script_count))
end
if call('HEXISTS', locks_key, token) == 0 then return -1 end
if read_state_version() ~= ARGV[4] then return 0 end

local parts = {}
for number = 1, mode == 'COMMIT_FIRST_PART' and 1 or staged_part_count + 1 do
  parts[number] = unpack_part(
    number > staged_part_count and ARGV[8] or call('HGET', staging_key, 'part:' .. number))
  if not has_current_reads(parts[number]) then return 0 end
end
if mode == 'CHECK_READS' then return 1 end
if staged_part_count == 0 and #parts[1].entries > 0 then
  parts[1].map = load_updated_buckets(digests_key, parts[1].entries)
  if not parts[1].map then return 0 end
end

for _, part in ipairs(parts) do check_permissions(part) end
require_permission('HSET', progress_key, '', '')
require_permission('HINCRBY', progress_key, '', '')
require_permission('HDEL', locks_key, '')
if staged_part_count > 0 then
  require_permission('HSET', staging_key, '', '')
  require_permission('UNLINK', staging_key)
end

call('HSET', progress_key, owner_field, format('%d', script_count + 1),
  unpack(cmsgpack.unpack(ARGV[7])))
call('HINCRBY', progress_key, 'sequence_sum', ARGV[6])
for _, part in ipairs(parts) do apply_part(part) end
if mode == 'COMMIT_FIRST_PART' then
  call('HSET', staging_key, 'next_part', 2, 'part_count', staged_part_count + 1,
    'part:' .. staged_part_count + 1, ARGV[8])
else
  call('HDEL', locks_key, token)
  if staged_part_count > 0 then call('UNLINK', staging_key) end
end
return 1
