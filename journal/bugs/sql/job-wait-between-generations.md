# `job wait` succeeded between two generations although a host was unreachable

**Found by** `WarehouseFailoverIT` under load, and the log of its coordinator.

**Cause.** A finished job starts a generation with one sink task. That cleared the provisional confirmations, and the new task reported no unreachable host before its first check. No row was released.

**Fix.** The leader keeps the result of the last check of each vnode until another check replaces it. A new leader still lacks it until the first reports.

**Cost.** One bit for each vnode.

**Test.** `UnreachableHostTest.reportsTheHostUntilNewSinkTasksHaveCheckedTheStore`.
