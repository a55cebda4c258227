# One idle vnode made `sink add` refuse every earlier epoch

**Symptom.** With `retention: 1h`, `sink add --from epoch:N` refused all 78 epochs of a job that was a minute old. In a second such job, `--from retained` delivered every row.

**Cause.** A vnode without retained rows releases its empty epochs at once, and the command took the highest released epoch of all vnodes for the log's start.

**Fix.** The command and the coordinator compare sequences. That alone would not be safe, because the command computes them from segment indexes, and a reclaimed index would make the new sink skip rows. So if a vnode has released rows and has passed the epoch, the indexes must hold as many rows as the job's history records. An epoch before that history is then still refused.

**Wrong guesses.** That a consumer or the end of the job had released the rows, and that the inspector's status omits the sinks.
