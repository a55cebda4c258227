# A Valkey claim never finished its scan of a large server

**Symptom.** An independent model tester of the Valkey sink submitted a job again on a server with 10,000,000 other keys. After 120 s and 123,901 `SCAN` calls it had no row.

**Cause.** The claim scanned the database twice for each ended writer, and the worker aborted it after 3 s.

**Fix.** Each page counts as [a step of the claim](../kafka/sink-claim-exceeds-timeout.md). The ended writers are fenced first, so one scan for each key space suffices.

**A race.** An independent model tester of that fix saw a slower task's scan find the first rows of a faster task of the same sink, and stop with a replay error. A task that stops now checks again if its sink was recorded meanwhile. Test: `SuccessionTest.takesNoRowOfItsOtherSinkTaskForOneOfADroppedJob`.

**Cost.** Each sink task of the first claim still scans once.

**Test.** `SuccessionTest.scansOnceForAllEndedSinksAndReportsEachPage`
