-- Applies the next part of a commit whose progress is stored, whichever connection has begun it.
-- ARGV: the key prefix. Returns whether there was such a commit.
for token, lock in pairs(read_locks(ARGV[1])) do
  local number = tonumber(find_next_part(token, lock) or '')
  if number then
    local staging_key = format_staging_key(lock.progress_key, token)
    require_permission('HSET', staging_key, '', '')
    require_permission('UNLINK', staging_key)
    require_permission('HDEL', locks_key, '')
    -- The hashes of a displaced sink were deleted, and those of its last commit belong to them.
    local is_displaced = call('HEXISTS', lock.progress_key, 'displaced') == 1
    if not is_displaced then
      local part = unpack_part(call('HGET', staging_key, 'part:' .. number))
      check_permissions(part)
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
