-- Returns the entries of the digests in the packed list ARGV[1].
return read_entries(digests_key, cmsgpack.unpack(ARGV[1]))
