# A leader kill took up to 5 s beside a follower that had just restarted

**Found by** an independent model tester of the time bounds, with 50 workers and one core for each coordinator.

**Symptom.** The leader was killed within a second of a restarted follower being `up`. In 7 of 20 kills a checkpoint took 3.2 to 5.2 s.

**Cause.** The warm member needs the cold one's nomination and vote. The cold member's server loop had TLS handshakes and entries to apply in interpreted code, and shared its core equally with the warm-up. A busy loop also stops the active time, by which a follower decides to send a report to a silent leader. So it did not see that the leader refused connections.

**Fix.**

- The warm-up's thread has the lowest priority.
- A follower whose server loop is delayed sends reports without waiting for the active time.
- `StopGuard` does not count a member in its warm-up, so a planned stop waits for it.

In 14 such kills after the fix, the longest checkpoint took 697 ms. The changes were not measured separately. In [17 later kills](../../measurements/time-bounds-of-0.5.0.md) beside other load, one took 3,195 ms, so the bound is still listed as a known issue.

**Not built.** Handshakes on another thread. Certificate checks were about a quarter of the loop's samples in a profile of a restart with 24 nodes.

**Cost.** A rolling restart that ignores `/readyz` waits for each coordinator. With 67 jobs on an overloaded machine, a model tester saw stops of up to 13.8 s, against the limit of 15 s.

**Test.** `GuardedStopTest.waitsForTheWarmUpOfAMemberThatTheMajorityNeeds`.
