# `PipelineModelIT` waited for rows that could not come

## Found

A timeout in CI. An independent model tester of the Flink connector reproduced it with a sleep before the test's read.

## Cause

The test was wrong. It read the saved row count after its Flink jobs had started, and waited for up to 3,750 more rows before it injected faults. A phase saves 30,000 rows and takes about 2 s, so a late read left too few.

## Fix

The threshold counts from the phase's first row, which is read before the jobs start. No other test adds to a row count that it has read beside a bounded input; that was a search for the expression, not a review of every wait.

## Test

`PipelineModelIT.everyResultEqualsTheModel`
