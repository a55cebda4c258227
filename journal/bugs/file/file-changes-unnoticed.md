# Changes of a file that kept its size went unnoticed

An edit between the first and the last KiB of the saved lines was recorded as a limit in `../../decisions/ambiguous-files.md`. An independent model tester of the file source also saw a finished file, replaced by other content of the same size, pass `job update` and `job wait`.

**Cause.** The offset's checksum covered 2 KiB, and the two commands compared only sizes.

**Fix.** The offset has a digest of all saved bytes, and the modification time at which the file had them. With another time, the reader compares the saved bytes, 8 MiB in each poll, before it goes on. `job update` refuses a finished file with other content of the same size, and `job wait` fails for it. Reading the prefix at every recovery was rejected, because recovery would take time in proportion to the file.

**Cost.** A CRC of each byte read; not measured. A correction, or a move to a worker whose copy has another time, reads the saved lines once more. File offsets have format version 3, which earlier releases refuse. A file that an earlier release began keeps only the old checksum.

**A restored modification time.** 61219049 made the inode's change time part of the file's version, and was reverted. An independent model tester showed that a `chmod` then reopened a finished file, whose header no longer parsed after a change of `delimiter`, and that a repeated `chmod` stalled every read. A `touch` had caused the first in 0.4.0 too.

Now a verified finished file stays finished without a parser, and the change time only requests a verification at three points: when a worker resumes the file, at its end, and in `job wait`. So a repeated `chmod` costs a reader at most two passes. The offset keeps the change time from before a verification's first byte, so an edit behind a verification that a recovery continues shows at the next point. An edit while the file is open shows only at its end, after its later rows are saved. `job update` ignores the change time, because one `chmod -R` would make every later update read all finished files. A full checksum at every end would have read each file twice.

Cost: 8 bytes in each offset. Tests, of which all but the last failed before: `GrowingFileTest.stopsAtAnEditThatRestoresTheModificationTime`, `verifiesAnOpenFileWithANewChangeTimeAtItsEnd`, `keepsATouchedFileFinishedUnderLaterOptions`, `FileUpdateTest.reportsAnEditInTheMiddleOfAFinishedFileThatRestoresItsTime` and `GrowingFileTest.finishesAFileWhoseChangeTimeDiffersAtEveryPoll`.

**A writer that has the file open.** The argument below overlooked that the kernel knows it: Linux refuses a read lease on a file that is open for writing. A last CSV record without a line break now stops its file until the writer closes it. That costs four system calls for such a file, and works only on a local file system, for the file's owner or with `CAP_LEASE`. A file that ends in a line break does not wait, since programs keep complete files open.

**Not fixable.** A writer on another machine, or one that closes the file, that pauses after `2,12` and later appends `34` leaves, meanwhile, the same bytes and attributes as one that has finished without a last line break, which is ordinary. Every finite wait is exceeded by some pause. Refusing an unterminated line would refuse ordinary files, and still miss a writer that pauses after a line break.

**A failed attempt.** Every last CSV record without a line break stopped its file. That refused complete files: 36 cases of the file source's tests failed, among them `FileSourceTest.readsOrdinaryVariationsAlike`, and `GrowingFileTest` no longer ended.

**Tests.** `GrowingFileTest.waitsForAPausedWriterThatHasTheFileOpen`, `GrowingFileTest.stopsAtAnEditInTheMiddleOfTheSavedLines`, `FileUpdateTest.reportsAFinishedFileThatIsReplacedWithTheSameSize`, and the expected failure `GrowingFileTest.savesNoPartialRowOfAWriterThatClosesTheFileWhileItPauses`.

**Looked at again for 0.6.0,** by reasoning only. A buffered writer pauses at a multiple of its buffer size, so a size that 4,096 divides is a hint. A stop there would refuse one in 4,096 complete files without a last line break, and a longer wait is one more time window. Neither was built.
