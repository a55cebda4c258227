# Three regressions of the fixes to the file source

**Finder:** an independent model tester of those fixes, before their release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After updates from two copies of a project, an unread file was loaded twice: 2,200 rows for 2,100 | Copies were looked for only if the job file had moved from the stored directory | They are also looked for among the job's files that the pattern does not match here | `FileUpdateTest.addsNoFileAgainThatWasAddedFromAnotherCopyOfTheProject` |
| After a change of `encoding` and an upgrade or a `touch`, a finished file counted as replaced | Its checksum is of the converted bytes, and the offset does not record the encoding | UTF-8, Windows-1252 and Latin-1 are tried too. [A later fix](file-encoding-change.md) covers the others. | `FileUpdateTest.recognizesAFinishedFileThatWasReadInAnEarlierEncoding` |
| A half-read file with ambiguous values stopped after the upgrade, and the error offered both readings | The defaults are gone on purpose, and older offsets do not record that they were used | The error names the earlier defaults | `GrowingFileTest.namesTheDefaultsByWhichAnEarlierReleaseReadTheSavedRows` |

**Cost.** A finished file that was replaced is read up to four times.
