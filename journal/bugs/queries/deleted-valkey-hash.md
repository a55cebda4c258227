# A Valkey sum restarts at 0 after another client deletes its hash (open)

**Found by** the developers of 0.4.0. An expiry or a restore of one hash does the same.

No fix was built. A missing hash looks like a new key. To tell them apart, the sink would need a second entry for every group, and it would then stop for users who prune old groups deliberately.

**Test.** The expected failure `ServerFaultTest.stopsAtASumThatAnotherClientHasDeleted`.
