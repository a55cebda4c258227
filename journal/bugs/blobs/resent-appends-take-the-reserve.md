# Resent appends took the space of the minimum limits

**Found by** the simulator, seed 1092000200 at `4a5ef680` (`JobsMakeProgressOnFullDisks`).

**Symptom.** Beside a job whose sink was down, a new job saved no row, although its minimum limit was unused. No row was wrong.

**Cause.** The first job's last credit was 39 KB. A replica failed with 19 KB in flight, and the writer sent those again, to the same two surviving nodes. The abandoned copies stay as long as their blob. That left 11.8 and 12.3 KB free, and the minimum limits could use only the space above half of the reserve of 25 KB.

**Fix, in part.** They may now use the space above a quarter of it. They still total half a reserve, so nothing changes unless writes have exceeded their credit.

**Second fix.** Resent appends that took three quarters of the reserve had the same effect. The minimum limits may now always use half of the free space.

**Third fix, of the cause.** Resent appends could still take all free space. The leader's sweep now tells a node to truncate a replica to the committed length of its closed blob. That length is final, so a deposed leader's order is right too, and no token is needed. Like a deletion, it stops while metadata may be lost. I first guarded a verification that the truncation overtakes. Its test passed without the guard, because a short read falls back to single frames, so the guard is gone. `DeletionsLeaveThreeReplicas` checks each truncation in the simulator, and catches the planted fault `truncate-open-blob`. A copy in place would also have freed the bytes, but needs free space for the whole blob, which a full disk lacks.

**Cost.** In that state, a quarter of the reserve remains for further excess, not half.

**Tests.** `DiskBudgetTest.grantsSpaceAfterResentAppendsHaveTakenHalfOfTheReserves` fails without the fix. So does `grantsSpaceAfterResentAppendsHaveTakenMostOfTheReserves`.
