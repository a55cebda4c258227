# A second restore of one backup repeated the generations of the first

**Finder:** an independent model tester of the log, by reading.

**Symptom.** Shown only with a scripted coordinator. Each accepted loss added a million to the backup's generation, so two restores both continued at 1,000,002. Workers and targets then knew that generation from a lost history, and it fenced nothing.

**Fix.** The new generation is at least the next blob id. That id comes from the blob nodes' disks, and rises by a million at each acceptance.

**Cost.** None. If the first restore wrote no blob, the second can repeat its generation; that history saved no row.

**Test.** `MetadataLossTest.secondRestoreOfOneBackupSkipsTheGenerationsOfTheFirst`.
