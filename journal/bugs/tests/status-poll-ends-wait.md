# `PipelineModelIT` ended a wait at one failed status request

## Found

Two of three repeated runs, at a load average of about 200 on 32 cores: "no coordinator leader answered within 10000 ms".

## Cause

The test kills its only coordinator, starts it again, and waits up to 2 minutes for saved rows. `LogFixture.waitForJob` passed on the exception of a single status request, whose timeout is 10 s. `TestCluster.waitForJob` already polls through such errors. The nodes' logs were not kept, so a slow start under that load is the likely reason for the silence, and not an established one.

## Fix

The wait ignores `RpcException`. Its limit and its condition are unchanged, so a coordinator that never answers still fails the test.

## Test

`PipelineModelIT.everyResultEqualsTheModel`
