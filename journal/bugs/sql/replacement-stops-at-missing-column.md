# `sink add --replace` removed a working sink for one that stopped at once

**Found by** a tester, with a query whose column the table lacked.

**Cause.** Only `job submit --dry-run` checked tables.

**Fix.** The replacement runs that check. A table may lack the columns that were added to the log later, because the sink adds those. If the old sink fails the check too, the command only warns: the check ignores inherited state, such as the ids of renamed Iceberg columns.

**Cost.** One trial transaction for each shard, in the command.

**Test.** `SinkSuccessionIT.keepsASinkWhoseSuccessorWouldStopAtAMissingColumn`.
