# The scan for shared keys ended at a typo

**Found by** an independent model tester of the connectors. After the line was corrected, the file resumed, and 200 keys were in two shards.

**Cause.** The scan took a file's first error for its end, but a corrected file goes on without any command.

**Fix.** The command is refused with that error, so the file is corrected first.

**Cost.** Not measured.

**Test.** `FileUpdateTest.provesNoKeysOfAFileThatHasAnError`.
