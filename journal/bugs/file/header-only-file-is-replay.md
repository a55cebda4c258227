# A file with only a header matched every other

**Found by** an independent model tester of the fix. A second cluster's unrelated file was refused as a replay.

**Cause.** The [fingerprint](moved-file-repeats-other-cluster.md) of such a file covers only the header, with which other files begin too.

**Fix.** After a match, the guard reads the new file's first record, which must lie within the matched bytes.

**Cost.** Not measured.

**Test.** `FileUpdateTest.takesNoFileForACopyOfOneWithOnlyAHeader`.
