# A steady flow of key changes fails a Flink job

Found by an independent model tester of the Flink sink and the embedded writer. Eight subtasks with 100 key changes a second each failed the job 5 times in 75 s.

**Cause.** Second halves were credited to the newest interval, so an old one cleared only at a barrier that split no pair in any subtask. Its counts equal those of a stalled update within such a flow.

**Fix.** The sink's partitioner tags consecutive halves, and the assembler credits the interval of the tagged first half. Crediting the oldest interval instead would delete a stalled update's key. An operator before the shuffle would change the ids of operators without a uid.

An independent model tester then found that a key change onto a key that an earlier one had freed counted as the completion of that one, and so explained a stalled update in its interval, whose key was deleted. Such a half now goes by its tag too, unless the held record still lacks its own.

Not fixed: after an earlier shuffle the halves are no longer consecutive, and the counts are all the evidence there is. Such a job still fails, before any wrong row.

**Cost.** One more `getOperation` call for each record, 8 bytes for each half in the shuffle, and 16 for each key change in the reports. It subclasses an internal class of Flink.

**Test.** `KeyChangeCheckTest`, `ChangelogModelIT.keyChangesThatEveryBarrierSplitsFailNoJob`; the expected failure is `KeyChangeCheckTest.interleavedKeyChangesThatEachBarrierSplitsMayTimeOut`.
