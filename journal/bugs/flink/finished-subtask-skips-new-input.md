# After `job update` reopened a finished job, the Flink source read only some vnodes

**Found by** an independent model tester of the Flink connector.

**Symptom.** One subtask had ended, and the other still read its backlog, when a file was added. Flink got 503 of its 1,000 rows, and the job succeeded.

**Cause.** Each subtask compared its own position with the job's final epoch.

**Fix.** A subtask proposes the final epoch to the enumerator, and keeps reading. All end once all have proposed the same one. A subtask that meets later rows first withdraws its proposal, and waits for the answer. Applications with several `LogReader`s can compare `findEndEpoch()` in the same way; nothing does that for them.

**Cost.** A subtask ends with the slowest one, and up to 200 ms later.

**Test.** `SourceModelIT.allSubtasksReadTheInputThatAnUpdateAddsToAFinishedJob`, `EndAgreementTest`.
