# Writers miss an added upsert sink

Found by an independent model tester of the Flink sink and the embedded writer. 20 s after `sink add`, a cut within updates was accepted, and the deletes cascaded to 100 child rows (embedded) and 8 (Flink).

**Cause.** The requirements were refreshed only by a call, which still got the old answer.

**Fix.** A timer refreshes them each second, which also starts the check of the key selector. Open updates are tracked with or without an upsert sink, and a cut that has one asks the leader first. The embedded writer then throws; the Flink job restarts and holds the record.

An independent model tester then found that an update whose first half was saved before `sink add` left a surplus second half. Held key changes then failed the job at every timeout, and the same half could explain a stalled update. `KeyChangeCheck` now counts such first halves in its state, and gives them the next unpaired second halves (the cases with `~` in `KeyChangeCheckTest`). Remembering their keys instead would not outlast a restart. If a filter dropped second halves before the `sink add`, as many later key changes fail the job, before any wrong row. A first version spared key changes with consecutive halves, and another tester showed that the split update's second half then still deleted a stalled key that it directly followed.

**Cost.** One read each second for each client, and one for each cut within an update of a job without an upsert sink. Keys of the first second after `sink add` may be unchecked.

**Test.** `CutCheckTest.cutWithinAnUpdateIsRefusedRightAfterAnUpsertSinkWasAdded`.
