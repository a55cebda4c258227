-- Is the last command of a transaction that has assigned fields of watched hashes. Commits like
-- commit.lua, or else restores those fields; see HashTransaction.java.
-- Further ARGV: the previous values, and the error count at the request for the lock.

local function prepare_part()
  local failure = check_ownership(token)
  if failure then return failure end
  -- EXEC skips the commands that a change of the ACL has forbidden since they were queued.
  if ARGV[10] == '' or read_error_count() ~= ARGV[10] then
    for key in iterate_reads(cmsgpack.unpack(ARGV[9])) do require_permission('HSET', key, '', '') end
  end
  require_permission('HDEL', progress_key, '')
  local part = unpack_part(ARGV[8])
  check_permissions(part)
  return part
end

-- Returns false if the user may write a field, but not delete it.
local function restore_fields(reads)
  local is_restored = true
  for key, fields, offset in iterate_reads(reads) do
    for position = 1, has_permission('HSET', key, '', '') and #fields or 0 do
      local value = reads[offset + position]
      if value then
        call('HSET', key, fields[position], value)
      elseif type(try_call('HDEL', key, fields[position])) == 'table' then
        is_restored = false
      end
    end
  end
  return is_restored
end

local has_result, result = pcall(prepare_part)
if has_result and type(result) == 'table' then
  store_progress()
  apply_part(result)
  call('HDEL', progress_key, TRANSACTION_FIELD)
  call('HDEL', locks_key, token)
  return COMMITTED
end
if restore_fields(cmsgpack.unpack(ARGV[9]))
  and try_call('HGET', progress_key, TRANSACTION_FIELD) == token then
  try_call('HDEL', progress_key, TRANSACTION_FIELD)
end
-- Unlike an error reply, a list shows that the script has run.
return has_result and result or {type(result) == 'table' and result.err or tostring(result)}
