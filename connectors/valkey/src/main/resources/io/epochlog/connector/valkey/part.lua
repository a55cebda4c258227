-- Checks and applies one part of a commit, in the format of CommitPart.java.
-- A script that fails keeps its earlier writes, so every check precedes the first write.

-- The reads come last, and only a comparison needs them.
local function unpack_part(packed, omits_reads)
  if not packed then
    error(redis.error_reply('FENCED a staged part of a commit was deleted'))
  end
  local part, _ = {}, nil
  _, part.deletes, part.assignments, part.updates_key, part.digest_update, part.has_replacement,
    part.reads = cmsgpack.unpack_limit(packed, omits_reads and 5 or 6)
  return part
end

local function require_permission(command, key, ...)
  if not has_permission(command, key, ...) then
    error(redis.error_reply(
      format('NOPERM the user may not run %s on all keys with key_prefix and epochlog:*', command)))
  end
end

-- Yields each hash's key, its fields, and the index in reads that precedes their values.
local function iterate_reads(reads)
  local type, index, fields = type, 1, nil
  return function()
    if type(reads[index]) == 'table' then fields, index = reads[index], index + 1 end
    local offset = index
    if reads[offset] then
      index = offset + 1 + #fields
      return reads[offset], fields, offset
    end
  end
end

-- Returns the present values of a hash, or an error, if they differ from those that were read.
local function find_changed_values(reads, key, fields, offset)
  local values = try_call('HMGET', key, unpack(fields))
  for position = 1, #fields do
    if values[position] ~= reads[offset + position] then return values end
  end
end

local function has_current_reads(part)
  for key, fields, offset in iterate_reads(part.reads) do
    if find_changed_values(part.reads, key, fields, offset) then return false end
  end
  return true
end

-- Calls predicate with the key and the first field of each assignment to a group's hash.
local function has_group_assignment(part, predicate)
  local assignments, index = part.assignments, 1
  while assignments[index] do
    local key = assignments[index + 1]
    if sub(key, 1, #'epochlog:') ~= 'epochlog:'
      and (not predicate or predicate(key, assignments[index + 2])) then
      return true
    end
    index = index + assignments[index] + 1
  end
  return false
end

local function check_permissions(part)
  for _, command in ipairs(part.deletes) do require_permission(unpack(command)) end
  local assignments, index = part.assignments, 1
  while assignments[index] do
    if not has_permission('HSET', assignments[index + 1], '', '') then
      require_permission('HSET', assignments[index + 1], '', '')
    end
    index = index + assignments[index] + 1
  end
  if part.digest_update ~= '' then
    require_permission('HSET', part.updates_key, '', '')
    require_permission('HINCRBY', part.updates_key, '', '')
  end
end

-- If another client has replaced an upsert's hash with another type since the worker checked it,
-- the result is that of a replacement after this script.
local function check_failure(reply)
  if sub(reply.err, 1, #'WRONGTYPE') ~= 'WRONGTYPE' then error(reply) end
end

local function apply_part(part)
  local type, is_skipped = type, part.skipped_keys or {}
  for _, command in ipairs(part.deletes) do
    local reply = try_call(unpack(command))
    if type(reply) == 'table' then check_failure(reply) end
  end
  local assignments, index = part.assignments, 1
  while assignments[index] do
    local last = index + assignments[index]
    if not is_skipped[assignments[index + 1]] then
      local reply = try_call('HSET', unpack(assignments, index + 1, last))
      if type(reply) == 'table' then check_failure(reply) end
    end
    index = last + 1
  end
  if part.digest_update ~= '' then
    local number = call('HINCRBY', part.updates_key, 'last_index', 1)
    call('HSET', part.updates_key, format('%d', number), part.digest_update)
    if part.has_replacement then call('HINCRBY', part.updates_key, 'replacement_count', 1) end
  end
end
