# After an upgrade, rows appended to a finished file were never read

Found by an independent model tester of the operator's tools. A file that 0.1.0 had finished grew, `job wait` and `job update` succeeded, and the table had 1,000 of 1,500 rows.

**Cause.** An offset of version 1 has no file size, and a finished file without one counted as unchanged.

**Fix.** For UTF-8 the size is the offset's position. In another encoding the reader opens the file once at its offset, which reads any further rows and records the size; `job wait` cannot notice growth before that.

**Test.** `GrowingFileTest.readsRowsAppendedToAFinishedFileWithAnOffsetOfFormatVersion1`.
