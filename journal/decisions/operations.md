# Metrics, the dashboard and inspection

## Metrics are read at the scrape

The usual design records into counters and histograms where the work happens. That would put a metrics
library into the classes that the simulator runs, and work on the barrier path. The leader already has
every figure for `status`, and the replicated history has each checkpoint's due and completion times. So
a scrape asks the event loop for the status and for the history since the last scrape, and the library
lives in `cli` only. The cost: followers export no job metrics, and a new leader cannot know which
checkpoints its predecessor exported. It counts those since its own previous scrape, so the checkpoint
that spans the election, the one that matters, is never missed, and a few may count twice.

## `log verify` runs on the blob nodes

Reading three replicas into the command would have needed no server change, but moves three times the
backlog through one laptop, and needs the right to read rows. Each node now checks its own file and returns
the valid length and a CRC32C of the committed bytes. Comparing those finds a file whose frames are intact
but belong to another blob, which the scrub cannot.

## `log rows` has its own role

An administrator's certificate cannot read blobs, and a test says so. Widening that role was the short
way. A read-only `inspector` role keeps the rule, and also suits someone who may look and not change.

## Exit code 0 after SIGTERM

A shutdown hook cannot change the JVM's exit code 143 except with `Runtime.halt`, which cuts off the other
hooks, such as a flight recording's dump. The node handles the signal with `sun.misc.Signal` instead, closes
on its main thread and returns.

## Workers are replicated

Workers were known only from their polls, so a new leader forgot a dead one, and an alert on it would have
cleared by itself. Deriving the list from the plans fails too, since a recovery drops the dead worker from
them. Each worker is now recorded once, with the background commands, until `node remove`.

## Plots

`report` draws static SVG on the server. The dashboard needs a cursor, resizing and 32,768 points redrawn
each second, so it uses uPlot from a jar and shares no plotting code with it.

The sampler first fetched every job's per-vnode status each second. Each such reply describes all jobs, so
the work was quadratic, which showed once a cluster had 105 of them. Only jobs that a page shows get those
requests now.

## Rates that jumped by 20%

The first screenshot showed a steady 4,000 rows/s alternating with 4,800. Totals move once a checkpoint, and
samples 1 s apart caught 4, 5 or 6 of those steps in their window. `RateMeter` now samples just after a step.

## Rolling restart

With 400 actors and 120,000 rows/s on a machine at a load of about 80, the longest checkpoint over the restart
of all ten nodes was 2.6 s, and the median 75 ms. A second run, on later code at a load of about 40, had 0.85 s
and 50 ms. A stopping leader does not hand over, so its restart costs
an election and a recovery. Ratis's leadership transfer was not tried: it skips the pre-vote, whose replies
carry the tokens that `VoteGuard` needs.
