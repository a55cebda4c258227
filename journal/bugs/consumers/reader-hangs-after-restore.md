# A running reader waited forever after a restore of an idle job

**Found by** an independent model tester of the clients.

**Symptom.** `consume --follow` was started after a backup, and the whole cluster was restored to it. The command printed no further row and no error, and the sink's status was `running`.

**Cause.** No checkpoint was discarded, so the leader had all that the reader had seen. The reader's generation was above the restored one, which the leader took as proof that it was deposed. It answered `NOT_LEADER`, and the reader retried.

**Fix.** A consumer's reader that is not in the plan gets `FENCED`, whatever its generation. `AnswerGuard` holds that answer until a majority has confirmed the leader, so a deposed one still answers `NOT_LEADER`.

**Cost.** One confirmation of the leadership for such a request.

**Test.** `RestoredClusterTest.fencesAReaderThatWasOpenedAfterTheBackup`, which failed before.
