-- Checks and applies one part of a commit, in the format of CommitPart.java.
-- A script that fails keeps its earlier writes, so every check precedes the first write.

local function unpack_part(packed)
  if not packed then
    error(redis.error_reply('FENCED a staged part of a commit was deleted'))
  end
  local reads, deletes, assignments, map_key, entries = cmsgpack.unpack(packed)
  return {reads = reads, deletes = deletes, assignments = assignments, map_key = map_key,
    entries = entries}
end

local function require_permission(command, key, ...)
  if not has_permission(command, key, ...) then
    error(redis.error_reply(
      format('NOPERM the user may not run %s on all keys with key_prefix and epochlog:*', command)))
  end
end

local function has_current_reads(part)
  local reads, index = part.reads, 1
  while reads[index] do
    local field_count = reads[index]
    local values = try_call('HMGET', unpack(reads, index + 1, index + 1 + field_count))
    index = index + 2 + field_count
    for position = 1, field_count do
      if values[position] ~= reads[index + position - 1] then return false end
    end
    index = index + field_count
  end
  return true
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
  if #part.entries > 0 then
    require_permission('HSET', part.map_key, '', '')
    require_permission('HINCRBY', part.map_key, '', '')
  end
end

-- If another client has replaced a hash with another type since the worker read it, the result is
-- that of a replacement after this script.
local function check_failure(reply)
  if sub(reply.err, 1, #'WRONGTYPE') ~= 'WRONGTYPE' then error(reply) end
end

local function apply_part(part)
  local type = type
  for _, command in ipairs(part.deletes) do
    local reply = try_call(unpack(command))
    if type(reply) == 'table' then check_failure(reply) end
  end
  local assignments, index = part.assignments, 1
  while assignments[index] do
    local last = index + assignments[index]
    local reply = try_call('HSET', unpack(assignments, index + 1, last))
    if type(reply) == 'table' then check_failure(reply) end
    index = last + 1
  end
  if #part.entries > 0 then
    write_entries(part.map_key, part.map or load_updated_buckets(part.map_key, part.entries),
      part.entries)
  end
end
