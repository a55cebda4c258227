# A refused embedded checkpoint passes at the next attempt

Found by an independent model tester of the Flink sink and the embedded writer. With two writers and earlier upserts, the second attempt deleted 10 keys. After `DELETE` rows, every later checkpoint was refused.

**Cause.** Each cut forgot its open keys, and the counts were totals since the writers opened.

**Fix.** Open keys outlast a cut. A cut carries counts for each of its last 64 cuts, and the checkpoint sums those after its predecessor.

**Cost.** Up to 262,144 keys a writer, and 1.5 KB in a serialized cut, whose format version with counts is now 3.

**Test.** `CutCheckTest`.
