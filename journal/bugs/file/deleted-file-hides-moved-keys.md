# A deleted file escaped the scan for a sharded sink

**Found by** an independent model tester of upgrades and commands. The next day's file put 1,000 keys into two shards. So did an update by the command line of 0.3.0.

**Cause.** The scan read the files that `path` matches now, and the old command line has none.

**Fix.** An update compares all of the job's splits, and is refused if one is gone. `trust_deleted_files` is the operator's statement in place of that evidence. The leader's `FileScanCheck` refuses the old command line, which it recognizes by the absent `adoption`.

**Rejected.** Keeping the keys of finished files would put a digest of every key into the offsets.

**Cost.** Not measured.

**Test.** `FileKeyOrderIT.addsFilesToShardsOnlyAfterAScanOfAllKeysOrAStatement`, `KeyOrderCommandsModelIT`.
