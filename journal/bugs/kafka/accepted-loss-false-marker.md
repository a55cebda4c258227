# An accepted loss looked like an omitted marker

**Found by** an independent model tester of the fix. After `accept_loss`, the partition stopped at a transaction whose marker retention had removed.

**Cause.** The move to the accepted offset kept the open transactions, and hid the gap that clears them.

**Fix.** The move forgets them, and so does a reader at the start of a topic that was created again.

**Cost.** Not measured.

**Test.** `SavedOffsetsTest.forgetsAnOpenTransactionWhoseMarkerAnAcceptedLossIncludes`.
