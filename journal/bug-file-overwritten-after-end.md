# `job wait` passes a finished file that was overwritten with another size

**Found by** an independent model tester. **Open.**

**Symptom.** After the job's input had ended, a file was overwritten by a larger one with other rows. `job wait` succeeded, and the new rows were not read. No saved row is affected.

**Cause.** The command reports only a file of the same size, or one that begins with the saved lines, because its machine may have an unrelated file at that path.

**Attempts.** None. A stored identity of the submitting machine or of the directory could distinguish the two cases there.

**Test.** The expected failure `FileUpdateTest.reportsAFinishedFileThatIsReplacedWithAnotherSize`.
