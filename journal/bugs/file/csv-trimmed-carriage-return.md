# A trimmed CSV file lost a carriage return within quotes

**Found by** an independent model tester's reading of the file source.

**Cause.** The trimming parser reads on after a lone CR, so it gets an LF in its place. That also changed a CR within a quoted value.

**Fix.** After a record of several lines, each replaced line break within its fields becomes a CR again.

**Test.** `AmbiguousInputTest.keepsEachKindOfLineBreakWithinQuotesInATrimmedFile`.
