# The check of key order starts without the positions of earlier rows

**Found by** a model's audit of the record. A key of an earlier row that then arrives from another split can end stale without a stop.

**Cause.** In a table without `_vnode` and `_epoch`, only the position table shows a key's split. It is empty when the check starts after an upgrade or after `key_order_check: sink`. Its name depends on the target's, so it also started empty after a rename, which lost the positions of deleted keys in every table too.

**Fix of the rename.** A sink without a position table looks in the job catalog for a former name of the same table id, and renames that name's position table. The first version left the index its name, so the restore of an earlier dump failed; an independent model tester showed it.

**The late start.** Take a table with the key `a`, which a sink without the check wrote from split 0. Take another in which it came from split 1. Both tables, both progress tables and both coordinators are equal, because the log has released the row. The next row of `a` from split 1 needs a stop in the first and none in the second. A stop at every existing key would refuse each upgraded job, and recording every key from the start halves the speed of all sinks whose source proves the placement.

**Failed attempt.** A build stopped the claim that starts the check in a table with rows and without position columns. That removed the expected failure's symptom, but stopped four valid cases of the SQLite contract, such as `checksEachOfTwoJobsThatWriteTheSameKeys`. Its only way on would be to accept the very risk. A stop for each key, which was not built, has the two cases above.

**Cost.** One request to the coordinator in the claims that find no position table.

**Fix in 0.6.0.** The claim that starts the check stops only if this sink itself has committed rows, and no order barrier follows them. That spares the four cases, and an external writer whose new mapping brings a barrier. `sink accept-order` continues; a new job with a new table checks every row.

**Tests.** `RenamedTargetContract`, and `SqlKeyOrderContract.stopsAtOwnRowsWithoutPositionsUntilAnAcceptanceOrABarrier`, which failed before the fix
