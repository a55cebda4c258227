# A jump of a worker's clock hid expired tombstones, or stalled the source

**Found by** an independent model tester who shifted one process's clock.

**Symptom.** After a clock was an hour ahead for 5 s, an `upsert` passed expired tombstones and kept 10 deleted keys. After a clock was set back by an hour, the source did not reconnect to a restarted broker.

**Cause.** The time at which a reader had caught up came from the wall clock, and only a later time replaced it. Kafka's network client measured its backoffs by the wall clock too.

**Fix.** The client gets a `MonotonicClock`. The saved time is the earlier of that clock and the wall clock, and a gap is judged by the later. An earlier time replaces a saved one, and one that is a whole retention in the future stops the partition.

**Cost.** After a lasting correction of a clock, gaps stop earlier by its size until the job's writers restart.

**A clock that is wrong from the start.** This entry first claimed that Kafka tells a client no time. That was wrong: `DescribeQuorum` reports the active controller's present time as that of its own last fetch. For a compacted topic each fetch session and the submission now ask once, and that time joins the two bounds. It costs a connection and up to 3 s before the first fetch, and if the controller's clock and a worker's differ, gaps stop earlier by the difference. Test: `KeyOrderTest.savesTheControllersTimeIfTheWorkersClockIsAhead`.

**Still open.** That request needs `Describe` on the cluster and a KRaft controller that answers. Without it the saved time equals that of a job that really caught up later. A record's timestamp is no substitute: it may be any event time, and an idle partition has none. The check is then late by the clock's error.

**Test.** `ClockJumpTest`, with the open case as an expected failure.
