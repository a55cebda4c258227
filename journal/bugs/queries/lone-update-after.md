# A lone `UPDATE_AFTER` counts twice in a grouped sink (open)

**Found by** the developers of 0.4.0. A writer that sends updates without their former rows makes `count` and `sum` add each version.

**Failed attempt.** A build counted each vnode's open `UPDATE_BEFORE` rows, and stopped at an `UPDATE_AFTER` without one. It stopped a correct Flink job: `HAVING COUNT(*) > 33` drops the `UPDATE_BEFORE` of a group that starts to match, and its `UPDATE_AFTER` must be added. That job is now `SqlChangelogIT.groupedSinkAddsARowThatStartsToMeetAFilter`.

**No rule on the rows can be right,** not even one that stores every key's last row. The log's key need not be unique, so these two writers save the same two rows, `INSERT (a, 5)` and `UPDATE_AFTER (a, 7)`:

| Writer | Right sum |
|---|---|
| The only payment of card `a` changes from 5 to 7, in a stream without `UPDATE_BEFORE` | 7 |
| Card `a` has a payment of 5, and a second one of 7 starts to meet a filter | 12 |

A fix needs a declaration by the writer.

**Test.** The expected failure `SqlGroupingContract.countsAnUpdateWithoutItsFormerRowOnce`.
