# A failed baseline probe kept a new worker out

**Finder:** an independent model tester of the fixes.

**Symptom.** The only healthy worker was cut from the blob nodes, whose replies took 15 ms. A new worker never passed its probe, and no row was saved for 130 s, until the links healed.

**Cause.** A failed baseline probe counted as 0 ms, which left the bare margin of 40 ms as the limit. The cut worker was not blamed either, because that needs a peer.

**Fix.** A failed baseline is discarded, and its worker is no peer for 30 s. Another worker is asked; without one the limit is 1 s, as in a cluster without healthy workers. It costs nothing.

**Test.** `NodeHealthTest.admitsANewWorkerIfEveryBaselineProbeFails`.
