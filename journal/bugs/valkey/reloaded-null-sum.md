# A reloaded Valkey job counted the rows of a null sum twice

**Found by** the author of [the key list](deleted-hash-restarts-sum.md), when a fix of that list was withdrawn.

**Symptom.** On real processes, a job was dropped, had its hashes deleted and was loaded again beside another job. After all rows were retracted, the 100 keys that had had only nulls had no sum, instead of 0. A test showed two more cases where jobs share hashes and only one job's fields are deleted: its counts doubled, and the other job lost the counts of a null sum.

**Cause.** The script reset a key's counts only if its listed field and its whole hash were gone, and then those of all jobs. A null sum has no field.

**Fix.** A new sink's first claim with a replay permit scans the key list. An ended job counts as cleared if none of its listed fields exists, and either one is deleted or the new sink repeats its input. At each key's next row, the script then resets the counts that only cleared sinks have used, or all counts if no other sink has written the key. A job that only continues another finds its fields, and keeps the counts.

A seeded model of three jobs broke the first version in 17 of 20 seeds. Another job's permit marked a cleared sink again, when its successor already used the counts, and an ended sink without any field kept its hash of counts from being reset. A mark is now final, and only a present sink or a remaining field protects a hash. An independent model tester then reloaded with a query that lacks the listed field, beside another job's field, and the mark was not read. It now is whenever that field is absent (`SumCountsTest.resetsTheCountsOfAReloadedJobWhoseQueryLacksTheListedField`). That tester also reloaded a job without internal counts, which was not marked, so the other job still lost the counts of its null sums. Such a job is now marked too (`keepsAnotherJobsCountsAtTheReloadOfAJobWithoutInternalOnes`).

**Not fixed.** One entry holds the total of all jobs with equal internal counts. A null key with two rows has the same entry whether the dropped job wrote one of them, or wrote and retracted one while the other job wrote both. The reload must subtract 1 in the first case, and 0 in the second. Resetting the entry was the withdrawn fix. A null sum without a row since level 0.5 is in no list. Expected failure: `SumCountsTest.countsTheReloadedRowsOfANullSumOnceBesideAnotherJobsRows`.

**Cost.** That claim scans the list in scripts of 1,000 keys, until it has found a field of each ended sink. A row of a key without the sink's fields takes one more `HGET` or `HEXISTS` for each other sink. Not measured.

**Test.** `SumCountsTest.countsTheReloadedRowsOfANullSumOnce`, `resetsTheCountsOfANullSumOnlyIfAllHashesOfItsSinkWereDeleted`, `reloadsTheFieldsOfAJobIntoHashesThatAnotherJobWrites`, `matchesAModelOfJobsThatShareHashes`
