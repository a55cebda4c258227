# Unspent read budget

## Problem

On an overloaded machine, `RecoveryStormIT` measured 1.14 times the `historical_read_limit` in its busiest 5 s; it allows 1.1. The coordinator's grants obey the limit, but a granted read then waits in [the worker's throttle](reads-yield-to-writes.md), and its lane went on asking. On the fake network, four lanes held 34 MB of unspent grants during one cut. They spend them in a burst after it.

## Options

| Option | Result |
|---|---|
| Granted reads skip the throttle | Not built: a job with a limit would lose the protection of its checkpoints |
| Take the throttle's window before asking for budget | Not built: a job with a low limit would block the reads of other jobs |
| Unspent grants expire | Not built: a slow link might never spend one |
| **One unspent grant for each lane, sized so that all lanes together hold 1/4 s of budget** | 1.055 times the limit, in one run at a load average of about 100 |

Grants do not shrink below 1 MiB for this, which bounds the leader's request rate. So with hundreds of lanes under a low limit, the lanes can still hold more than 1/4 s.
