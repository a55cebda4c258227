# The keys of a sole embedded writer are not checked

Found by an independent model tester of the Flink sink and the embedded writer. Going from one writer to two left 495 of 1,000 keys stale, and no cut threw.

**Cause.** A sole writer with hashed vnodes recorded no keys, so nothing conflicted with them later.

**Fix.** It records them like any other. Requiring the hashed vnode of all later rows would need no table, but would refuse an application that maps other keys itself.

**Cost.** A hash and a lookup for each row on the encoder's thread, and the table of up to a million keys, if a sink needs key order. Not timed.

**Test.** `CutCheckTest.keysOfASoleWriterConflictWithThoseOfItsSuccessors`.
