-- Makes a connection the owner of vnodes, and returns their entries, or false for a missing one.
-- The entries of the progress hash are "GENERATION TOKEN EPOCH NEXT_SEQUENCE". Its field
-- "owner:TOKEN" counts the commit scripts of a connection that still owns all its vnodes.
-- ARGV: generation, token, whether earlier calls of the connection have claimed vnodes,
-- and for each vnode its number and its initial "EPOCH NEXT_SEQUENCE" or "".
if call('HEXISTS', progress_key, 'fenced') == 1 then
  return redis.error_reply('FENCED the sink was removed, or another sink has taken over its keys')
end
local owner_field = 'owner:' .. ARGV[2]
if ARGV[3] == 'true' and call('HEXISTS', progress_key, owner_field) == 0 then
  return redis.error_reply('FENCED another connection has claimed a vnode during this claim')
end
local entries, initial_sequences, fields, previous_tokens = {}, {}, {owner_field, '0'}, {}
for index = 4, #ARGV, 2 do
  local vnode, position = ARGV[index], ARGV[index + 1]
  local stored = call('HGET', progress_key, vnode)
  if stored then
    local generation, token
    generation, token, position = string.match(stored, '^(%d+) (%S+) (.*)$')
    previous_tokens[token] = true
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
for _, command in ipairs({'HINCRBY', 'HSET', 'HDEL'}) do
  if not has_permission(command, progress_key, 'sequence_sum', '0') then
    return redis.error_reply('NOPERM the user may not run ' .. command .. ' on ' .. progress_key)
  end
end
for token in pairs(previous_tokens) do
  release_lock(token)
  call('HDEL', progress_key, 'owner:' .. token)
end
call('HSET', progress_key, unpack(fields))
for _, sequence in ipairs(initial_sequences) do
  call('HINCRBY', progress_key, 'sequence_sum', sequence)
end
return entries
