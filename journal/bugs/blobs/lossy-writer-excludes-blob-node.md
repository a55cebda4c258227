# A lossy writer got a healthy blob node excluded

**Found by** the simulator, seed -3000002770 at `e18c759f` (`NoBlobNodeIsBlamed`).

**Symptom.** A healthy blob node was excluded for 13 s. No row was wrong.

**Cause.** The cluster's only writer lost a tenth of its packets. Each probe compared the node only with the peers of that probe, so chance decided. Five of ten failed, such as 455 against 64 ms, although the peers had taken up to 662 ms in the others.

**Fix.** During an examination, a probe is compared with the longest time that a peer has taken in any probe of the same observer.

**Cost.** One stall of a peer can clear a slow node until its next suspicion.

**Test.** `ExcludedNodeTest.excludesNoBlobNodeIfTheObserverIsAsSlowOnItsPeersInOtherProbes` has the seed's durations, and fails without the fix.
