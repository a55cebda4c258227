# A worker with a slow processor was excluded late

**Finder:** the simulator: 23 of the 96 such seeds from 4,000,000,000 to 4,000,001,620, such as 4000000228 and 4000000381.

**Symptom.** Checkpoints of 100 to 400 ms went on for more than 10 s after the fault.

**Cause.** All evidence came from late reports. Small cuts are encoded on the writers' loop, so slow threads delay only some of them. [Earlier attempts](../../decisions/worker-health.md#limits) made that evidence more sensitive.

**Fix.** Direct evidence. Four times a second a worker runs an empty task on an idle thread, and its heartbeat has the median delay of the last nine (`TaskDelayMeter`). The leader excludes a worker at 110 ms, if its peers stay below 22 ms for a further 1.5 s (`TaskDelays`). The median ignores pauses, and the threshold is above the period of a CPU quota.

**Cost.** One thread and eight wake-ups a second in each worker, and one heartbeat field.

**Tests.** `DegradationDeadlineTest.excludesAWorkerWithASlowProcessorWithinTenSeconds`, `TaskDelaysTest`.
