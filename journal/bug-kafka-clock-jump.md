# A jump of a worker's clock hid expired tombstones, or stalled the source

**Found by** an independent model tester who shifted one process's clock.

**Symptom.** After a clock was an hour ahead for 5 s, an `upsert` passed expired tombstones and kept 10 deleted keys. After a clock was set back by an hour, the source did not reconnect to a restarted broker.

**Cause.** The time at which a reader had caught up came from the wall clock, and only a later time replaced it. Kafka's network client measured its backoffs by the wall clock too.

**Fix.** The client gets a `MonotonicClock`. The saved time is the earlier of that clock and the wall clock, and a gap is judged by the later. An earlier time replaces a saved one, and one that is a whole retention in the future stops the partition.

**Cost.** After a lasting correction of a clock, gaps stop earlier by its size until the job's writers restart.

**Still open.** A clock that is already wrong when the source starts. The saved time then equals that of a job that really caught up later, and Kafka's protocol gives a consumer no time of the broker. The check is late by the clock's error.

**Test.** `ClockJumpTest`, with the open case as an expected failure.
