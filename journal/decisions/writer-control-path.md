# One control path for internal and external writers

## Problem

Writers on workers and writers in an outside engine each had a poll loop, a credit ledger in the leader, and code that applied an
epoch. The copies had drifted. Only a worker's writer was answered when its credit rose, so an outside one waited up to 200 ms for
each grant. Only an outside writer stopped on `INVALID_ARGUMENT`, `FAILED_PRECONDITION` and `PERMISSION_DENIED`; a worker's repeated
the request every 50 ms and logged it at debug level.

## Options

| Option | Verdict |
|---|---|
| Run internal checkpoints as external ones, with each cut staged through Raft | Not built: it adds a commit to the barrier path, and 120 commands to each checkpoint |
| One controller with branches | Not built: generations and attempts share no state transitions |
| **Shared parts under two drivers** | Kept |

| Shared | Internal driver | External driver |
|---|---|---|
| `CoordinatorSession`: polls, retries, final errors | `BarrierWriter` | `StagingWriter` |
| `WriterPolls`, `WriterSession`, `CreditTable` | `WriterController` | `ExternalController` with `StagingSpace` |
| `PendingEpoch` | `CheckpointCommitter` | `ExternalLog` |

## What needed care

- To wake a writer, the leader must compute a limit without granting it. The external code changed the extended limit while it computed
  it, so that became two steps.
- With the longer list of final errors, a refused list of new splits would have stopped a healthy writer. That request is now sent once,
  and its failure is left to the next search.
- A writer now replaces its held poll when a source error appears or clears. Two responses can then be in flight, and the older could
  restore a limit that the writer has confirmed as lowered. So only the response to the newest poll counts.
- All jobs share one command queue, so that a new leader starts them in one entry.
