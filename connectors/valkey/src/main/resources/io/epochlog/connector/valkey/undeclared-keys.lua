-- The server would not start a script that declares a key which the ACL excludes.
local KEYS = {unpack(ARGV, 11)}
