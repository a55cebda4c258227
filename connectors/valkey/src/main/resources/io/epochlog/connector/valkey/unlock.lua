-- ARGV: the token of the connection whose commit has failed.
release_lock(ARGV[1])
return 1
