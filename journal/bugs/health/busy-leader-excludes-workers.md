# A busy new leader excluded healthy workers

**Found by** the [full-size upgrade](../../measurements/full-size-pipeline.md), where a cold leader excluded 25 workers. It was reproduced with 500 jobs of 256 splits and one core for each coordinator.

**Symptom.** Eight seconds after a leader kill, the successor excluded a worker because "its checkpoint report took 1088 ms, against 176 ms on its peers". All 500 jobs then restarted their writers on the saturated leader, and the longest checkpoint took 21 s.

**Cause.** A report's delay is measured on the leader's loop, so it includes the waits for that loop. They differ between connections.

**Fix.** `LeaderDelay` keeps the recent peak of the ticks' lateness. From 50 ms on, three times that is added to the allowed delay of a report and to the deadline. Missing heartbeats are judged as before.

**Cost.** A slow worker is excluded later while the leader is overloaded too.

**Tests.** `WriterMonitorTest.attributesLateReportsToALeaderWhoseLoopIsLate`, `extendsTheDeadlineOnlyJustAfterALateTick`.
