# A scan of a file slept between its steps

**Finder:** an independent model tester of the file source's fixes.

**Symptom.** A CSV file of 300,000 rows whose first date was ambiguous gave no row for 68 s, with no error. After a correction in a file of 600 MB, reading resumed after 30 s.

**Cause.** A step of a scan or a verification yields no row. The worker cuts short only 16 sleeps after empty polls, so that a faulty plug-in cannot spin, and every later step waited 500 ms.

**Fix.** A poll takes steps for up to 250 ms. The scan still sleeps two thirds of the time, and starts again after a recovery; [a later fix](file-scan-restarts.md) ended both.

**Cost.** Such a poll occupies a source thread for 250 ms.

**Test.** `GrowingFileTest.takesSeveralStepsOfAScanInOnePoll`.
