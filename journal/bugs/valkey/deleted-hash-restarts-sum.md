# A hash that another client deleted or expired restarted its sums

**Found by** a model's audit of the manual, which admitted it. After `DEL`, the sum of 1 and 2 was 2.

**Cause.** The script took an absent hash for a new key.

**Fix.** A grouped sink lists each key that it creates. A row for a listed key without a hash stops the sink before the script's first write. A sink that empties a hash removes its entry. Release 0.4.0 would not, so the list starts at feature level 0.5, and gains an earlier key at its next row.

**Not fixed.** A hash that another client changes or restores. A copy of each key's fields, which the script compares before it merges, was built and run. It stopped at the restored sum. It also stopped, with the same error, after a sink of level 0.4 had written the key, as another cluster's may, and after an operator's correction (`ServerFaultTest.continuesASumThatASinkOfRelease04HasChanged`, `continuesASumThatAnOperatorHasCorrected`). The first could be exempted by that sink's record. The second sends the same `HSET` as the restore, and works in 0.4.0. So the copy, which also stores every value twice, was dropped. Expected failure: `ServerFaultTest.stopsAtASumThatAnotherClientHasRestored`.

**Shared prefixes.** An independent model tester showed three faults of a list that did not say whose fields existed. A key's entry now maps each grouped sink that has written it to one of that sink's fields.

| Fault | Now |
|---|---|
| A deleted hash went unnoticed if another sink created it again first. | The sink misses its own field, and stops. |
| An upsert of only nulls emptied a hash and left its entry, so the next sum stopped. | A script that removes a listed field updates the entry. |
| A job that was dropped, had its hashes deleted and was loaded again stopped, if another job shared the prefix. | A claim with a new replay permit marks the ended sinks that nothing continues. Their missing fields are no loss, and the counts of such a key start again. |

A further independent model tester broke that fix twice. It also reset the counts of a null sum, which has no hash whether or not someone has deleted the job's hashes, so a job that only continued another's got 0 for null. Those counts now stay, [unless all the job's fields are gone](reloaded-null-sum.md). And it kept the counts of a deleted key from before level 0.5; a count of values without a hash now shows that deletion. Conversely, counts that show only nulls excuse a listed field's absence, because another cluster's sink of 0.4.0 leaves the entry.

That tester also followed the error's advice, and got 0 for a sum of only nulls, because the key's internal counts remained. The error now names their hash too, and says to remove the list of missing keys (`SumCountsTest.namesTheCountsOfADeletedHashInItsAdvice`).

**Cost.** For scripts of 128 keys with a count and a sum, on a busy machine, three alternating runs of 128,000 keys: a new key took 6.1 to 7.2 µs in the server instead of 4.8 to 5.3, and an existing one 4.4 to 5.8 µs instead of 5.6 to 5.7. The list takes one hash field for each key, with 13 bytes and a field name for each sink. With those entries, in three more alternating runs at a load average above 150, a new key took 8.1 to 9.3 µs instead of 7.9 to 11.6, and an existing one 4.7 to 8.1 µs instead of 6.2 to 8.2.

**Test.** `ServerFaultTest.stopsAtASumThatAnotherClientHasDeletedOrExpired`, `stopsAtADeletedSumWhoseHashAnotherWriterHasCreatedAgain`, `stopsAtADeletedSumThatItHasContinuedSinceTheFinalization`, `continuesAKeyThatAnotherSinkHasEmptied`, `recordsNoKeyBeforeTheFinalization`; `SumCountsTest.rebuildsTheDeletedHashesOfADroppedJobBesideAnotherJob`, `keepsTheCountsOfANullSumDespiteAReplayPermit`, `continuesAListedSumThatItsCountsShowToBeNull`; `SuccessionTest.stopsAtADeletedHashOfAReplacedSinkDespiteAReplayPermit`
