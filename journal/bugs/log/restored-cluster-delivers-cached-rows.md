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
