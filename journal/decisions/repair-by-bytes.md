# Repair is limited by bytes, not by the number of blobs

**Problem.** After an outage of 50 small jobs, a node that had lost 841 replicas with 32 MiB in all took 28 s to repair. The leader gave a node four copies, and a finished one was replaced only after a heartbeat, a maintenance step and another heartbeat. That is about 25 to 30 blobs a second, whatever their size.

**Decision.**

- `RepairLoad` gives a node copies until they total 128 MiB, between 4 and 512 of them.
- The node runs up to 16 small copies in the two slots of large ones. `RepairPacer` puts chunks into one turn until they total 1 MiB, so a turn moves as many bytes as before.
- The copies that finish during one directory fsync share the next.
- A failing target could now hold 512 copies for 30 s, so one failed copy moves all of its queue to a node without a failure.

**Not built.** A window that grows with each finished copy would protect against a failing target without that rule. At 0.6 s for a round it needs over 3 s to reach 256.

**Measured** on real processes: four blob nodes, one emptied while all jobs write. The parts were not timed separately.

| | Replicas of 24 to 40 KiB | Repair |
|---|---|---|
| 0.3.0 | 841 | 28 s |
| 0.3.0, machine overloaded | 959; 1,235 | 114 s; 98 s |
| Now | 787; 927; 1,238 | 2.0 s; 2.3 s; 2.8 s |
| Now, machine overloaded | 978 | 10.5 s |

Coordinators had one core each, except in the runs of 841 and 787.

**Cost.** A reply to a heartbeat repeats up to 512 tasks, and a node has 16 repair threads in place of 2. More fsyncs run beside appends during a repair; their effect on checkpoints was not timed.
