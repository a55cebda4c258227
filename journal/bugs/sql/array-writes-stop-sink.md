# The writes from arrays stopped keyed sinks that worked in 0.3.0

**Found by** an independent model tester of queries and SQL sinks. A role with `SELECT` on single columns, or a URL with `preferQueryMode=simple`, got no row. With `autosave=always&cleanupSavepoints=true` the sink retried forever.

**Cause.** The lookup of `ctid` needs `SELECT` on the whole table, the simple protocol has no binary parameters, and the release of the driver's savepoint released the sink's too.

**Fix.** After a missing privilege, and under the simple protocol, the connection uses the staged write. The session turns the driver's savepoints off.

**Cost.** Those sinks have the speed of 0.3.0. Not measured.

**Test.** `ArrayWriterTest.writesWithColumnPrivilegesAndDriverParameters`
