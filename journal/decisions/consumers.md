# A consumer's readers are groups of the sink's plan

Applications needed to read rows, with the cap, the read budget and the fencing of a sink. The options were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How is a reader fenced? | It is a group of the sink's plan, so `StartGeneration` and `Truncate` serve unchanged. Vnodes without a reader get a group without a worker. | New commands and a second table of owners |
| What does a delayed copy of an open request do? | Nothing. It names the generation that its reader had seen, and a later owner wins. | Recognizing it by its identity alone, which a successor has already removed from the plan |
| What is a position? | Runs of vnodes with an epoch. The reader finds the sequences by scanning the indexes from the last commit. | Sequences in the token: about 30 KB, and an edited one could contradict the log |
| May a reader start before the last commit? | No. Retention could release those rows during the read, and an external log's indexes have no absolute sequence that would expose the gap. | Holding retained rows for each open reader |

The first model test never ended. Its application had stored the last position and stopped before the commit, and no later reader had a barrier to commit. So a reader exposes its start as a barrier, and the example commits that first.

The simulator does not run consumers yet.
