# A second restore of one backup repeated the generations of the first

**Finder:** an independent model tester of the log, by reading.

**Symptom.** Shown only with a scripted coordinator. Each accepted loss added a million to the backup's generation, so two restores both continued at 1,000,002. Workers and targets then knew that generation from a lost history, and it fenced nothing.

**Fix.** The new generation is at least the next blob id. That id comes from the blob nodes' disks, and rises by a million at each acceptance.

**First attempt.** The id rose only if the first restore had written a blob, and I took the other case for harmless. An independent model tester showed on real processes that its lanes had still claimed the target, so the sink stayed fenced at 5,352 of 50,000 rows. The blob nodes' mark now has that id in place of a count of acceptances, which repeated too.

**Cost.** None.

**Test.** `MetadataLossTest.secondRestoreOfOneBackupSkipsTheGenerationsOfTheFirst` and `secondRestoreSkipsTheGenerationsOfAFirstThatWroteNoBlob`.
