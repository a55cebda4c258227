# An epoch with over 33 MiB of indexes in one blob could not be read

**Finder:** an independent model tester of the storage.

**Symptom.** An embedded writer of 32,768 vnodes committed 220 cuts as one epoch. The sink stopped for good with `INVALID_ARGUMENT (... at most 34603008 bytes in all)`.

**Cause.** `CutFinder` read all of a window's indexes of one blob in one request, and a blob node refuses more than 33 MiB.

**Fix.** `BlobClient.readFrames` divides any read above that limit, so no caller can repeat the mistake. The memory for such an epoch's indexes is a separate bug.

**Cost.** One sum over the ranges of each read.

**Test.** `ReadTest.dividesRangesThatExceedTheLimitOfOneRead`.
