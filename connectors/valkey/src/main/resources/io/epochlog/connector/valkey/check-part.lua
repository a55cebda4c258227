-- Fails unless the user may apply a staged part. ARGV: the token, and the part's number.
local packed = call('HGET', format_staging_key(progress_key, ARGV[1]), 'part:' .. ARGV[2])
-- A revocation deletes the parts, and the commit script reports it.
if packed then check_permissions(unpack_part(packed, true)) end
return 1
