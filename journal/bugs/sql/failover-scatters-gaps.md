# A failover slowed a grouped sink to under 10 rows/s

**Found by** an independent model tester who checked a record against the promises. Release 0.4.0 has it too.

**Symptom.** A job had 4,096 vnodes and 100 ms checkpoints, and each commit took 300 ms. After a failover to a lagging standby, a sink that groups without the log's key committed two or three rows in each transaction, for up to 145 s. Its state was `running`, and its rows were exact.

**Cause.** A vnode with a long gap drops its tables and reads again, and one with a short gap keeps them. One delivery fills only adjacent gaps that can end with one epoch, so each vnode of the first kind ended a range. Each range then took two transactions.

**Failed attempt.** The first guess was that the wait for the table's lock used up a transaction's time. Leaving the first write out of that time changed nothing: one of four sinks stayed at 15 rows/s.

**Fix.** After a claim, `CombinedBacklog.discardScatteredGaps` counts the ranges. If their vnodes have under 10,000 rows for each range after the first, it drops their tables, and all rows are combined again. That figure is an estimate, and only speed depends on it. In two runs of the tester's script, all four sinks were then current at the first sample.

**A second cause.** An independent model tester of this fix put one rejected row among the lost commits, and sinks fell to about 110 rows/s again. A vnode remembered its refusal across the rewind, so it kept its tables while its neighbours dropped theirs. It now forgets the refusal when a claim lowers the stored progress. A first scripted test had refused all vnodes, whose gaps then stay adjacent; `CombiningTest.combinesRefusedRowsAgainAfterAFailoverHasLostThem` refuses every second one.

**Cost.** A failover can read up to 10,000 rows again for each range. The check runs once for each claim, and was not timed.

**Test.** `CombiningTest.needsFewTransactionsAfterAFailoverThatLeavesScatteredGaps` took 26 transactions for 16 vnodes before the fix.
