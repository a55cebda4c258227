# Audit of the state machine against release 0.4.0

Below feature level 0.5, members of this release and of 0.4.0 apply the same entries, and must compute the same results and snapshots. `StoredRaftLogTest` shows that only for the commands that a leader of 0.4.0 wrote in its own tests. It has no command of a new leader, and no branch that those tests missed.

## Method

A model did both steps.

1. **Reading.** Each hunk of `git diff ef07d24c` in the coordinator's package `state` and in the protocol files, and the classes that the package imports. Of those only `FeatureLevel`, `QueryPlans` and `KeyVersions` have changed, by additions. No library version has changed.
2. **Differential replay.** A throwaway program loaded the jars of 0.4.0 and of this code in two class loaders. It applied each command to both, and compared the result without its error text and the snapshot byte for byte. Before sampled commands it also restored each release from the other's snapshot, and applied a mutant with up to four changed fields, followed by the next two commands. Mutants never set `abandoned_blob_ids`, which the leader gates.

The logs were the stored ones of 0.3.0 and 0.4.0, and new ones that this code's leader wrote in simulator seeds and in the coordinator's tests, with the initial level held at 0.4 or 0.3. A log ended at a raise to 0.5, and a new one after 1,500 commands.

| Code | Logs | Commands | Mutants | Divergences |
|---|---|---|---|---|
| `824e7577`, stored logs | 946 | 188,136 | 53,602 | 26 mutants of `RecordClaim` |
| With the first fix below, stored logs | 946 | 188,136 | 53,602 | 0 |
| With the first fix, new logs | 1,492 | 397,937 | 81,378 | 0 |

The mutants that were printed had a negative `sequence_sum`, which no worker sends; the first fix removes them too. The replay did not find either case below as the reading describes it, so it does not replace the reading.

## Divergences

| Change | Divergence | Fix and test |
|---|---|---|
| `computeMinSequenceSum` also covers `increment` and versioned sinks | Only one of its two uses in `ClaimReview` checked the level. After a rewind across an order barrier, a claim with `sequence_sum_unknown` was accepted by 0.4.0 and recorded as a contradiction by this code. It takes a connector that requires key order on the worker, although the stored spec does not. | Both uses check the level, and the leader replicates no stop that members would accept. `UnfinalizedIssuesTest.appliesAClaimWithoutASequenceSumAsRelease04Does` |
| A discarded attempt lists its extents instead of taking them | A repeated output that names one cut twice released its blob twice, and 0.4.0 once. No client sends such a checkpoint. | Each attempt is discarded once. `CheckpointOwnershipTest.releasesARepeatedOutputOnceIfItsCheckpointNamesACutTwice` |

## The other changes

| Why members agree | Changes |
|---|---|
| The state machine checks level 0.5 | The count of verified commands; accepted losses, with their sequence limits and closed writers; claims beyond the log; promotions since a rewind; former options; inherited table ids and accepted order; exempt input; the first encrypted generation; prepared, discarded and unstaged candidates; cuts before an `upsert` sink; barriers at new writer ranges; restarts of `increment` sinks; consumers that outlive a raise |
| They read only state that is empty below 0.5 | The new stops of `ClaimReview` for replays, `use_current_options`, the end of a replay at a truncation, `checkNotDiscarded`, `extendSinkCheck` |
| The leader proposes them only at 0.5, and the level never falls | `discard_attempt`, `abandoned_blob_ids`, `withdraw_rewind_flags` |
| Both store the message as it is, 0.4.0 with an unknown field | `pending_adoption`, `use_current_options`, `first_encrypted_generation` |
| Equivalent code | The raise from 0.3 to 0.4. `isUnused`, because each prepared entry ends after the committed epoch. The summed counts of staged cuts, because validated counts are positive and ascend, and a commit reads no first sequence. `restartRetention`, `CutCoverage`, `findLastEpochWithRows`, `recordCommit` of open updates |
| No entry reaches them | Fingerprints, `lacksLog`, `getLastReadableEpoch`, `FormerTables`, `LostCommandCheck`, the releasable bytes, the catalog's descriptions |
| Not in the state | The texts of errors |

The leader applies a prepared checkpoint without `applyCommand`, so it would not count that command as verified. Members agree only because `submitCheckpoint` never sets `Command.verified`.
