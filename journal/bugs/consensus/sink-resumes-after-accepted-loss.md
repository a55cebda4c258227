# A sink that was ahead of an accepted loss resumed by itself

**Found by** an independent model tester of the operator's tools.

**Symptom.** Both sinks stopped after `force-join`, and resumed once the log had reused their epochs with equally many rows. They skipped 300 saved rows and kept 300 lost ones.

**Cause.** The stop was only a comparison with the present head, and nothing recorded where the surviving rows ended.

**Fix.** The acceptance stores each vnode's sequence with every sink. A claim beyond it stops, until a claim at or below it has been accepted.

**Rejected.** Skipping epochs fails for external logs, whose clients number them.

**Cost.** It changes a command, so it needs feature level 0.5. At a lower level the acceptance waits for the finalization, so the cluster cannot go back to the earlier release afterwards. The finalization normally needs every node, and a blob node with replicas cannot be removed during a loss; it therefore ignores blob nodes that are down meanwhile. Recording the ends without the level was rejected, because a member of 0.4.0 would apply the stopped claim as an accepted one. A finished sink is checked once more.

**Test.** `ClaimReviewTest.stopsAStoreWithRowsOfLostCheckpointsUntilItIsRestored`; `MetadataLossTest.acceptsALossOnlyAfterTheFinalization`; the planted fault `resume-sink-with-lost-rows`.

## A lost replacement stopped its predecessor with the wrong cause

**Found by** an independent model tester of the core. After an accepted loss of `sink add --replace`, the former sink said that another had taken over a table "which had no row of this sink", and advised `--allow-replay`.

The stop is right, because the log would repeat the rows that the lost successor has written. That advice would double them. A SQL sink now names a later writer of its own log that the catalog lacks, and advises the restore.

**Test.** `SqlOwnershipContract.namesALostReplacementThatHasFencedTheSink`.

## A loss that a leader of 0.4.0 has accepted (open)

Two runs at level 0.4 accept a loss at sequence 0, and then save one epoch of new rows. In the first, the sink still holds as many lost rows and must stop. In the second it was restored, has claimed at 0, and has committed the new rows just before its task crashed, so it must go on. An accepted claim of an unchanged store records nothing at that level. I applied both runs to the state machine, and their snapshots are equal byte for byte. The next claims are equal too, so no later release can tell them apart. The expected failure is `UnfinalizedIssuesTest.stopsAStoreWithRowsOfCheckpointsThatWereLostBeforeTheFinalization`.
