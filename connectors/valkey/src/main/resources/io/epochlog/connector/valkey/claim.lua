-- Makes a connection the owner of vnodes, and returns their entries, or false for a missing one.
-- KEYS: the progress hash, whose entries are "GENERATION TOKEN EPOCH NEXT_SEQUENCE".
-- ARGV: generation, token, and for each vnode its number and its initial "EPOCH NEXT_SEQUENCE" or "".
if redis.call('HEXISTS', KEYS[1], 'fenced') == 1 then
  return redis.error_reply('FENCED the sink was removed, or another sink has taken over its keys')
end
local entries, initial_sequences, fields = {}, {}, {}
for index = 3, #ARGV, 2 do
  local vnode, position = ARGV[index], ARGV[index + 1]
  local stored = redis.call('HGET', KEYS[1], vnode)
  if stored then
    local generation
    generation, position = string.match(stored, '^(%d+) %S+ (.*)$')
    if tonumber(generation) > tonumber(ARGV[1]) then
      return redis.error_reply('FENCED generation ' .. generation .. ' has claimed vnode ' .. vnode)
    end
  elseif position ~= '' then
    initial_sequences[#initial_sequences + 1] = string.match(position, '%d+$')
  end
  local entry = position ~= '' and ARGV[1] .. ' ' .. ARGV[2] .. ' ' .. position
  entries[#entries + 1] = entry
  if entry then
    fields[#fields + 1] = vnode
    fields[#fields + 1] = entry
  end
end
if not redis.acl_check_cmd('HINCRBY', KEYS[1], 'sequence_sum', '0') then
  return redis.error_reply('NOPERM the user may not run HINCRBY on ' .. KEYS[1])
end
if #fields > 0 then
  redis.call('HSET', KEYS[1], unpack(fields))
end
for _, sequence in ipairs(initial_sequences) do
  redis.call('HINCRBY', KEYS[1], 'sequence_sum', sequence)
end
return entries
