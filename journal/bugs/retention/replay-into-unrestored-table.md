# A replay doubled the rows of a former table that the restore had kept

**Found by** an independent model tester of the operator's tools, before the release. A table was renamed from `a` to `b`, and a dump from before that was restored. The sink was given `a` again. `job wait` succeeded with 1,000 of 3,000 rows in `a`, and 5,000 in the obsolete `b`. The same happened when a backup was restored under another name beside the damaged table.

**Cause.** The replay went to `b`, where the rows had been committed. The coordinator notices a progress table that was replaced without its table only if two consecutive claims name the same table, and these named `a` and then `b`.

**Fix.** Each retained version keeps, for each shard, its table's id and the number of times that the progress table has been replaced since a claim saw that id. A replay stops if it finds the same id after a replacement, because that table has outlived the restore. It also stops after two, because a new id may then be from the first. The first fix lacked that count, and an independent model tester doubled 1,000 rows with two restores, or a move and a restore. The error names `--current-options` for the present table, and `--trust-target` for a former one that has been emptied.

**Rejected.** Storing each version's progress table id would stop a replacement with another progress table after every failover. Letting the first `--trust-target` cover the former tables would accept one that the operator has not looked at.

**Cost.** A restore across two new tables needs a second `--trust-target`, and a replay into a former table after two restores needs one even if that table is right.

**Test.** `OptionHistoryTest.stopsBeforeAReplayIntoAFormerTableThatWasNotRestoredWithTheProgress`, `stopsBeforeAReplayIntoAFormerTableAfterASecondRestore` and `replaysIntoAFormerTableThatWasRestoredWithTheProgress`
