# Rolling upgrades start from the previous release only

## Problem

Release 0.5.0 ran beside 0.3.0 and 0.4.0. 71 lines in 44 files named a feature level, several sinks had a second behavior for an unfinalized cluster, and 16 of 82 known issues mentioned an old release. Each new protocol would have needed a variant for three levels.

## Options

| Option | Outcome |
|---|---|
| Keep all levels running | Rejected. The new writer protocol would have to be tested beside three releases. |
| Raise an older cluster's level automatically | Rejected. A coordinator of the older release would exit without the operator's consent, and a pause before the first row would be impossible. |
| Refuse to open data below level 0.5 | Rejected. Stored data must open in every later release. |
| **Open it, run no job, and let the operator finalize** | Chosen. One check in the leader replaces the checks in connectors, commands and workers. |

Below level 0.5 the leader gives no assignment and serves the same requests as during a loss of checkpoints: heartbeats, the status, pauses, drains and the finalization.

## What stayed

- The branches in the state machine, because stored Raft logs must replay. `StoredRaftLogTest` now also replays 0.5.0's logs, with all 34 command kinds.
- The guards against old clients, such as `FileScanCheck`. They were meant to be replaced by a refusal by name, but **clients of 0.3.0, 0.4.0 and 0.5.0 send the same hello**, and 0.5.0's must keep working. They are unsupported, and no more exposed than before.
- Claims without an `OwnershipContext` record nothing. Tests use them to write the targets that older releases have left.
- A check in the worker for a leader of 0.3.0, the only one that does not compare a node's range of levels.

## Tests that went

Each tested a job that runs below level 0.5: `OldestRollingUpgradeIT`, the scenarios `upgrade-from-0-4` and `external-upgrade-from-0-4`, and single cases in `FeatureLevelTest`, `RetentionRestartTest`, `SinkAdministrationTest`, `WriterAdoptionTest`, `MetadataLossTest`, `SegmentCheckTest`, `JobUpdateParserTest` and `QueryEntryTest`. `FeatureLevelTest.runsNoJobOfAnOlderLevelUntilTheFinalization` and the stored-format tests replace them. `RollingUpgradeIT` and the `upgrade` scenarios start from 0.5.0, and the former now uses TLS.
