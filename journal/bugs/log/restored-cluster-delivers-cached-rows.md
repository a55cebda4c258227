# A worker delivered cached rows of a cluster that had been restored

## Found

An independent model tester of the operator's tools. Coordinators, blob nodes and the database were restored from one backup while a worker kept running. It delivered 2,000 discarded rows in place of the saved ones. In two other cases, one of them a new cluster, it stopped at an "invalid index".

## Cause

The worker's three caches are keyed by blob id, and restored metadata allocates the same ids again. Nothing in a restore of everything shows that it has happened.

## Fix

A sink task empties the caches before its first poll, so it shares only frames that were read after its start. A task must start anew to read an earlier epoch. The cache of shared frames is emptied for that log only.

## Cost

Frames that the worker had cached are fetched again after each start of a sink task; not measured.

## Test

`DamagedLogTest.laterSinkTaskReadsTheBlobThatARestoredClusterHasWrittenAgain`

## Combined rows outlived the restore too

An independent model tester of the core restored the coordinator and the blob nodes during an outage of an `increment` sink. The backup had the sink's generation, so the leader adopted the running sink tasks. They committed their combined rows of the discarded epochs: 80 of 80 keys were wrong.

Comparing epochs does not suffice, because the restored log can pass them while the worker is cut off. Each poll of the log now names the last checkpoint by its fingerprint. The worker keeps the last one of each leader, for as long as it has a task or a table of that sink, and every report repeats them. A leader that lacks one answers no claim of that task and replaces it, and no later task adopts its tables.

A leader looks up only the checkpoints of other terms. Both the leader and the worker need this release, but no feature level.

Tests: `RestoredClusterTest`, `CombiningTest.commitsNoTableOfACheckpointThatARestoreOfTheClusterHasDiscarded`
