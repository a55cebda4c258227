# After the upgrade, a file job refused every further file

**Found by** an independent model tester of the upgrade. A job of 0.4.0 had two finished files with common keys, and a later `upsert` sink `--from latest`. Each `job update` with a new file was refused for those two files, with no way on. It was a regression of [the comparison of added input](../administration/late-sink-misses-key-in-added-split.md).

**Cause.** Release 0.4.0 recorded no unproven epoch for files, so the command had to assume that the keyed sink had got their rows. It then refused any key in two files, also in two that the job already had.

**Fix.** For a sink that checks key order, only a key of an added file is a conflict. Refusing an update cannot repair what earlier files share. A sharded sink still needs all files to be distinct.

**Cost.** None. The command reads the same files.

**Test.** `FileUpdateTest.refusesOnlyTheSharedKeysOfAnAddedFile`
