# One large vnode exhausted the heap of a Valkey sink's worker

**Symptom.** An independent model tester of the Valkey sink grouped 2,000,000 rows of two log keys by another column. The worker ended with `OutOfMemoryError` at every start.

**Cause.** A commit read all spilled changes of a vnode back into the heap, and copied them several times.

**Fix.** The changes are streamed, and uploaded in parts of 256 KiB to a temporary hash. One script applies all parts with the progress. The key states of earlier parts are in that hash too. A failed commit deletes it, and so does the next claim after a crash.

**Not chosen.** A script for each part would double sums after a crash between two, because the log does not deliver the same parts again.

**Cost.** The server holds the parts until the script ends. That script still blocks the server, which is a known issue.

**Test.** `LargeVnodeTest`
