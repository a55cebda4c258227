# A consumer's readers are groups of the sink's plan

Applications needed to read rows, with the cap, the read budget and the fencing of a sink. The options were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How is a reader fenced? | It is a group of the sink's plan, so `StartGeneration` and `Truncate` serve unchanged. Vnodes without a reader get a group without a worker. | New commands and a second table of owners |
| What does a delayed copy of an open request do? | Nothing. It names the generation that its reader had seen, and a later owner wins. | Recognizing it by its identity alone, which a successor has already removed from the plan |
| What is a position? | Runs of vnodes with an epoch. The reader finds the sequences by scanning the indexes from the last commit. | Sequences in the token: about 30 KB, and an edited one could contradict the log |
| May a reader start before the last commit? | No. Retention could release those rows during the read, and an external log's indexes have no absolute sequence that would expose the gap. | Holding retained rows for each open reader |

The first model test never ended. Its application had stored the last position and stopped before the commit, and no later reader had a barrier to commit. So a reader exposes its start as a barrier, and the example commits that first.

The simulator's `consumer` scenario runs the production `ReaderSession`. Seed 77 of the first 300 found a bug: opening a reader failed with "generation 4 does not follow generation 4". The leader builds a plan once the previous append has returned, but an append with an unknown outcome can still apply later. That refusal is now one that the client retries.

`log rows` still reads through `RowInspector`. `EpochStream` needs a sink task's identity and each vnode's sequence at its start, stops at a gap, and retries a missing blob forever. An inspector starts at any epoch, and prints what remains of partly reclaimed ones.
