# A grouped sink waited for a partition that it did not write

**Found by** an independent model tester of queries and SQL sinks. With a nullable group column, an index build on last year's partition blocked all rows.

**Cause.** `PartitionPruner` added its constants only to the join of non-null keys, so the update of null groups locked every partition.

**Fix.** That update gets the constants too, with `IS NULL` where a staged key has one.

**Rejected or failed.** For a write of only null keys, `= ANY ('{NULL}')` and `false` both still locked every partition.

**Cost.** Not measured.

**Test.** `GroupedSinkTest.waitsForNoPartitionThatItDoesNotWrite`
