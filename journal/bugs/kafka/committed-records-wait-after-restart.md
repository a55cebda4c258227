# The search for a marker waited for another transaction

**Found by** an independent model tester of the fix. After a broker's restart, 1,000 committed records waited, without a message, until another producer committed.

**Cause.** The search read only committed offsets, and the marker lay behind that producer's open transaction.

**Fix.** A search has requests of its own, with `READ_UNCOMMITTED`. It reads only batch headers, and alternates with the broker's other fetches.

**Cost.** Not measured.

**Test.** None in the suite: it takes a change of leader. The tester's script passes.
