# CPU contention that passed from worker to worker excluded each in turn

## Found

The [full-size run](../../measurements/full-size-pipeline.md) had 197 writer generations in 39 minutes. The events that were read were exclusions for stolen processor time, at reports as short as 56 ms.

## Cause

`SlownessScores` takes contention on one worker as proof that its late reports are its own fault. A hypervisor took processor time from each machine in turn, so moving the writers gained nothing and cost a rollback.

## Fix

Contention corroborates nothing while more than two workers have had it and lost it within five minutes. The ordinary limits on late reports still apply.

## Cost

In such a period a worker that is really starved is excluded by the ordinary limits, which take longer. The run on many machines was not repeated, so the number of generations after the fix is not measured.

## Test

`WriterMonitorTest.ignoresContentionThatHasRecentlyPassedOverSeveralWorkers`
