# A final Ctrl-Z or NUL padding joined the last text value

**Found by** an independent model tester who saved one table in 49 ways. It took a last record without a line break.

**Fix.** Such a record stops its file. Dropping the bytes would alter a value that ends in one.

**Test.** `AmbiguousInputTest.stopsAtPaddingThatWouldJoinTheLastValue`.
