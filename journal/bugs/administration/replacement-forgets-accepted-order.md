# A replacement sink stopped at an accepted order

**Found by** an independent model tester of the whole pipeline. After `sink add --replace` with another query, the sink stopped at keys that `sink accept-order` had covered.

**Cause.** Only a successor that inherits the progress got the accepted epoch, but the positions belong to the table.

**Fix.** From feature level 0.5, every replacement gets it. In another table it covers no row, because the sink starts later.

**Cost.** Not measured.

**Test.** `KeyOrderStateTest.passesTheAcceptedOrderToAReplacementWithoutTheSinksProgress`.
