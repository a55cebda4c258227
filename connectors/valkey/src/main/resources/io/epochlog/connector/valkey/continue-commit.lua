-- Applies the next part of a commit whose progress is stored, whichever connection has begun it.
-- ARGV: the key prefix. Returns whether there was such a commit.

-- Returns whether every field that a grouped sink's last applied part has assigned is gone.
local function were_fields_deleted(staging_key, next_number)
  for number = next_number - 1, 1, -1 do
    local part = unpack_part(call('HGET', staging_key, 'part:' .. number))
    if #part.reads == 0 then return false end
    if has_group_assignment(part) then
      return not has_group_assignment(
        part, function(key, field) return try_call('HEXISTS', key, field) == 1 end)
    end
    if #part.deletes > 0 then return false end
  end
  return false
end

local function has_any_value(values)
  if values.err then check_failure(values) end
  for _, value in ipairs(values) do
    if value then return true end
  end
  return false
end

-- A hash that another client has deleted since it was read stays deleted, as if that had followed
-- the commit. No worker has the rows to merge them into a changed value, so that stops the commit.
local function compare_reads(part, key_prefix)
  local report_key, has_change = 'epochlog:changed-keys:' .. key_prefix, false
  part.skipped_keys = {}
  for key, fields, offset in iterate_reads(part.reads) do
    local values = find_changed_values(part.reads, key, fields, offset)
    if values and has_any_value(values) then
      local expected = {}
      for position, field in ipairs(fields) do
        expected[field] = part.reads[offset + position] or cjson.null
      end
      call('HSET', report_key, key, cjson.encode(expected))
      has_change = true
    elseif values then
      part.skipped_keys[key] = true
    end
  end
  if has_change then
    error(redis.error_reply(format('REJECTED another client has changed aggregates during a large '
      .. 'commit. HGETALL %s lists each key with its previous values. Write those again, run UNLINK '
      .. '%s, and repeat the change once the sink has continued', report_key, report_key)))
  end
end

for token, lock in pairs(read_locks(ARGV[1])) do
  local number = tonumber(find_next_part(token, lock) or '')
  if number then
    local staging_key = format_staging_key(lock.progress_key, token)
    require_permission('HSET', staging_key, '', '')
    require_permission('UNLINK', staging_key)
    require_permission('HDEL', locks_key, '')
    -- The hashes or fields of a displaced sink were deleted, and its last commit belongs to them.
    local is_displaced = call('HEXISTS', lock.progress_key, 'displaced') == 1
    if not is_displaced and lock.progress_key ~= progress_key
      and were_fields_deleted(staging_key, number) then
      call('HSET', lock.progress_key, 'fenced', '', 'displaced', '')
      is_displaced = true
    end
    if not is_displaced then
      local part = unpack_part(call('HGET', staging_key, 'part:' .. number))
      check_permissions(part)
      compare_reads(part, lock.prefix)
      apply_part(part)
    end
    if is_displaced or number == tonumber(call('HGET', staging_key, 'part_count')) then
      call('UNLINK', staging_key)
      call('HDEL', locks_key, token)
    else
      call('HSET', staging_key, 'next_part', number + 1)
    end
    return 1
  end
end
return 0
