# The planted fault for uncommitted rows no longer compiled

## Found

An independent model's audit of the tests of 0.4.0, by reading.

## Cause

The code around the second hunk of `read-uncommitted-epoch.patch` had moved. `patch` still applied it with its default fuzz, inside another expression, and CI checked only that each patch applies. Six more patches applied only with fuzz.

## Fix

All seven patches were written again. `check-planted-faults` allows no fuzz, and `bin/run-tests` compiles each patch. The simulator catches the restored fault at its first seed, with `SinksSeeOnlySavedRows`.

## Cost

One more `javac` run for each patch, beside the test suites.

## Test

`simulation/check-planted-faults`

## A fault in code that no longer ran

`resume-moved-range-at-truncation` later escaped 5,000 seeds, although it applied and compiled. The replay under former options had made the controller call another overload of `TransactionalCommitter.attachSink`, so the patched one never ran. The simulator was not weaker. The fault is now planted in `SinkTaskController.startDelivery`, where every committer passes, and seed 8 catches it.
