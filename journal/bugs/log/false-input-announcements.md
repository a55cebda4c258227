# A source that announced input falsely was polled without limit

**Found by** a model's review; finding K of `../../decisions/fault-testing.md`. 1,000 announcements caused 1,000 polls.

**Cause.** Every empty poll renewed the 16 early wakes, also one that an announcement had caused.

**Fix.** Only an empty poll that the timer started renews them. An empty poll of 100 ms or more uses up none, so that a file's scan runs without sleeps.

**Cost.** After 16 false announcements, a true one waits for the timer, up to 534 ms.

**Tests.** `SourcePollingTest.boundsThePollsOfASourceThatAnnouncesInputFalsely` and `keepsPollingASourceThatWorksForLongWithoutReturningRows`.
