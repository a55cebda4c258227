# A rewind passed over a replaced sink's missing rows

**Found by** an independent model tester of the guards. After a replacement with another query and a rollback to before the predecessor's last commit, `sink rewind` succeeded without `--accept-gap`, and 50 rows were missing.

**Cause.** The new sink read only its own progress, and took its absence for its starting position.

**Fix.** A sink without progress in the current snapshot compares its predecessor's progress there with that sink's last commit, which a table property names. It reports the difference as a negative row count. The coordinator already demands `--accept-gap` below the released position, and the gap's snapshot ends the comparison. A SQL sink already stops until `--trust-target`; its error now names the gap. A restore of the whole catalog takes that property back, but also the new sink's mark, so on real processes it gave that same stop, and a plain rewind was refused.

**Rejected or failed.** Inheriting the progress would apply the new query to the predecessor's rows.

**Cost.** Not measured.

**Test.** `ReplacementTest.reportsTheMissingRowsOfAReplacedSinkUntilTheirGapIsCommitted`
