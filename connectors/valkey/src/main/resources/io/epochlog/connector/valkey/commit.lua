-- Compares the values that the worker has read, applies its writes, and stores their progress.
local mode, part_count = ARGV[1], ARGV[5] + 1
local staging_key = format_staging_key(progress_key, token)
local failure = check_ownership(false)
if failure then return failure end

local parts = {}
for number = 1, part_count do
  local part = unpack_part(
    number == part_count and ARGV[8] or call('HGET', staging_key, 'part:' .. number))
  if not has_current_reads(part) then return CONFLICT end
  parts[number] = part
  -- continue-commit.lua needs an applied part with fields, unless the commit is an upsert.
  if mode == 'COMMIT_FIRST_PART' and (#part.reads == 0 or has_group_assignment(part)) then break end
end
if mode == 'CHECK_READS' then return COMMITTED end

for _, part in ipairs(parts) do check_permissions(part) end
if #parts < part_count then check_permissions(unpack_part(ARGV[8], true)) end
if part_count > 1 then
  require_permission('HSET', staging_key, '', '')
  require_permission('UNLINK', staging_key)
end

store_progress()
for _, part in ipairs(parts) do apply_part(part) end
if #parts < part_count then
  call('HSET', staging_key, 'next_part', #parts + 1, 'part_count', part_count,
    'part:' .. part_count, ARGV[8])
else
  call('HDEL', locks_key, token)
  if part_count > 1 then call('UNLINK', staging_key) end
end
return COMMITTED
