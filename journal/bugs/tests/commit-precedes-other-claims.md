# A test blocked the database before every sink task had claimed

**Found by** a CI run. In `SinkSuccessionIT.discardsAnUnreachableSinkWithoutACommitInFlight`, `job drop --discard-undelivered` was refused 1.3 s after the test's start.

**Cause.** The test. The failed run's logs were not kept, but in 17 of 18 later starts the sink was still `starting` at that point. Its fixture waited for one commit, which one sink task can make alone. Since [one task claims first](../sql/sharded-sink-connection-storm.md), the others follow about half a second later. A task without a claim has fenced no predecessor, so the command cannot rule out a commit in flight, and its refusal is the documented one.

**Fix.** `WarehouseFixture.startJob` also waits until no task of the sink is starting, and so does `EncryptionIT` before it copies the progress. The assertions are unchanged.

**Cost.** About half a second for each such test.

**Test.** The classes that use that fixture method.
