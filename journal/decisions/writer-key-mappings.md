# Each external checkpoint states its key mapping

## Problem

An embedded client compared the vnodes of its first million keys. Two clients, more keys or a restart escaped that, and a key ended stale. A new run under a sharded sink escaped it in Flink too. [No summary of bounded size](../bugs/flink/new-run-moves-keys.md) can check an arbitrary mapping in the writers.

## Options

They were compared by reasoning, and only the last was built.

| Option | Problem |
|---|---|
| Allow only the library's hash | Keys of existing logs would move, and Flink would shuffle twice. |
| Let the sinks check every external log | A Flink job with an ordinary selector would pay for a key table. Shards cannot check at all. |
| An option in the job file | It is a new step, and a declaration that nothing verifies. |
| Each checkpoint lists the functions that all its rows obey | The coordinator gets a small record for each log. |

## Design

If one function yields the vnode of every row, no key has two vnodes. The coordinator intersects the sets of successive checkpoints. While the result is not empty, the sinks do nothing. When it becomes empty, the same Raft entry adds an order barrier and, if the new epoch has no proof, restarts the sinks with their own check. Flink's table of keys counts as one more function, which a start without state removes.

Under a sharded or coordinated sink such a checkpoint is refused when it is prepared. Refusing its commit would strand rows that are already saved. A log of an earlier release is exempt, because its rows are in their shards under a mapping that nobody recorded.

Flink now compares its formulas even while no sink needs key order. Otherwise a sharded sink that is added with the default start, at the backlog, would be refused for an ordinary job.

**Wrong guess:** a barrier would be enough for every keyed mode. In both seeds of the new model test of embedded writers, the text column of an `increment` table ended with an older value. That mode declares no key order, so it read past the barrier. It now waits at the barriers of an external log too. It still accepts one key from several writers at once, whose rows have no order.

The same test failed in 2 of 5 seeds once a versioned `upsert` no longer declared key order. Its rows were right, but deletes and inserts of one key swapped across the barrier, so child rows were lost or kept wrongly. It waits at barriers too.
