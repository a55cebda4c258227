# Names and packages

## Problem

Three nouns had several meanings. A *lane* was a group of readers and a `long[]` of the codec. A *cut* was a writer's data of one epoch, a boundary of a plan and a network partition. A *mark* belonged to the retention, to checkpoints or to a benchmark. The Kafka connector had 61 files in one package, the consensus layer 44 and the state machine 36.

## Decision

| Before | After |
|---|---|
| lane, of readers | `SinkTask` |
| lane, of the codec | `LongVector` |
| cut, of a writer | `EpochSegment`, or `Segment` in a compound |
| cut, of a plan | boundary |
| mark | `RetentionSnapshot`, `CheckpointWatermark`, `Annotation` |
| `MetadataGuard`, two classes | `MetadataLossDetector`, `MetadataQuota` |

`StagedCut`, `stageCut` and the classes around them keep their names, because the user documentation shows them. Field numbers, file names such as `checkpoint-mark`, and command-line flags are unchanged. *To cut* remains the verb for ending a segment.

A tokenizer renamed identifiers, and comments by separate rules. For the moves, the compiler's attributed trees gave the members that another package now uses: 379 became public. The planted faults were converted by renaming the patched and the unpatched file alike, and merging both with the new file; 2 of 85 needed a manual edit.

## What the split costs

Package-private access was what kept the leader from changing the replicated state without a Raft entry. Splitting `coordinator.state` removes that protection. The options were to keep the package flat, or to restore the rule in another way. Its newly public members carry `@StateMachineOnly`, and `ModuleOrderTest` refuses a call from outside `coordinator.state`.

The subpackages of one module depend on each other in both directions. They group files, and are not layers.

## What failed

Renaming by word alone changed verbs too: `markSucceeded` became `annotationSucceeded`, and `cutNanos`, the time at which a writer cuts, became `segmentNanos`. Both needed lists of exceptions.
