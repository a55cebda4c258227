# Changes of a file that kept its size went unnoticed

An edit between the first and the last KiB of the saved lines was recorded as a limit in `../../decisions/ambiguous-files.md`. An independent model tester of the file source also saw a finished file, replaced by other content of the same size, pass `job update` and `job wait`.

**Cause.** The offset's checksum covered 2 KiB, and the two commands compared only sizes.

**Fix.** The offset has a digest of all saved bytes, and the modification time at which the file had them. With another time, the reader compares the saved bytes, 8 MiB in each poll, before it goes on. `job update` refuses a finished file with other content of the same size, and `job wait` fails for it. Reading the prefix at every recovery was rejected, because recovery would take time in proportion to the file.

**Cost.** A CRC of each byte read; not measured. A correction, or a move to a worker whose copy has another time, reads the saved lines once more. File offsets have format version 3, which earlier releases refuse. A file that an earlier release began keeps only the old checksum.

**A restored modification time.** An edit of the middle that sets the time back is still missed. 61219049 also saved the inode's change time, and was reverted: an independent model tester showed that a `chmod` then reopens a finished file, whose header no longer parses after a change of `delimiter`, and the job never finishes. A `touch` does that in 0.4.0 too, so `SplitReader.openAtOffset` must first keep a verified file finished. Expected failure: `GrowingFileTest.stopsAtAnEditThatRestoresTheModificationTime`.

**A writer that has the file open.** The argument below overlooked that the kernel knows it: Linux refuses a read lease on a file that is open for writing. A last CSV record without a line break now stops its file until the writer closes it. That costs four system calls for such a file, and works only on a local file system, for the file's owner or with `CAP_LEASE`. A file that ends in a line break does not wait, since programs keep complete files open.

**Not fixable.** A writer on another machine, or one that closes the file, that pauses after `2,12` and later appends `34` leaves, meanwhile, the same bytes and attributes as one that has finished without a last line break, which is ordinary. Every finite wait is exceeded by some pause. Refusing an unterminated line would refuse ordinary files, and still miss a writer that pauses after a line break.

**Tests.** `GrowingFileTest.waitsForAPausedWriterThatHasTheFileOpen`, `GrowingFileTest.stopsAtAnEditInTheMiddleOfTheSavedLines`, `FileUpdateTest.reportsAFinishedFileThatIsReplacedWithTheSameSize`, and the expected failure `GrowingFileTest.savesNoPartialRowOfAWriterThatPausesBeyondTheEndOfTheJob`.
