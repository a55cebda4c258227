# `job wait` passed a finished file that was overwritten

**Found by** an independent model tester.

**Symptom.** After the job's input had ended, a file was overwritten by a larger one with other rows. `job wait` succeeded, and the new rows were not read. A truncated file passed too, and so did other content with the same size and modification time. No saved row was affected.

**Cause.** The command reported only a file of the same size and a new time, or one that begins with the saved lines, because its machine might have an unrelated file at that path.

| Option | Verdict |
|---|---|
| Store the identity of the submitting machine and directory, and check only where it matches | Rejected without a prototype. It stays silent in a new container, on a second client of a shared file system, after the directory is replaced, and for every job of an earlier release. |
| Fail for any file at the path that does not begin with the saved input | Chosen. A path already has to mean one file on the submitting machine and on every worker. |

**Cost.** `job wait` and `job update` fail on a machine that has an unrelated file at the same absolute path. The error names that file. The command sees the same path, bytes and offset as after an overwrite; the expected failure is `FileUpdateTest.passesAnUnrelatedFileAtThePathOfAFinishedOne`. An unchanged UTF-8 file costs two reads of 1 KiB; only a changed size or time costs a pass over the file.

**Test.** `FileUpdateTest.reportsAFinishedFileThatIsReplacedWithAnotherSize` and `reportsAFinishedFileThatIsReplacedWithTheSameSizeAndTime`. All five cases failed before the fix.
