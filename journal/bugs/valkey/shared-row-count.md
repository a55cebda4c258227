# Two Valkey jobs with different sums shared one row count

**Found by** a model's review of [the fix for dropped counts](counts-dropped.md), as a suspicion.

**Symptom.** On real processes, two jobs on one prefix each selected a sum and the count of its values, under their own names. After one job's rows were retracted, all 200 of its sums were null instead of 0.

**Cause.** The hash of internal counts is named by their list, which was only `_row_count` for both. The reviewed commit did not cause that; the name is that of 0.4.0.

**Fix.** From level 0.5, a new sink gets a hash that is also named by its sums, if another job with other sums uses the default one. The choice is stored with the sink's record. The registry already adds up a count over several hashes.

**Not fixed.** Jobs that select `count(*)` under one name share that field, and jobs that shared the hash under 0.4.0 keep it. These two histories then leave the same counts, and no fix was built:

| History of a key | Right sum of the first job |
|---|---|
| The first job has a row with a null, and the second has retracted its only row | null |
| The first job has retracted its only row, and the second has a row with a null | 0 |

A further count for each job would tell them apart only for later rows.

**In 0.6.0,** a new sink gets a hash of counts for its job alone if another running job uses the default one, so a reload resets only its own. It stops if a running job with other sums selects `count(*)` under the same name. An ended job counts as continued by the new one. Counts that were mixed before stay mixed: `SumCountsTest.countsNoRowOfAJobWithOtherSumsThatHasSharedTheRowCountBefore`.

**Cost.** A few more commands in each claim. Not measured.

**Test.** `SumCountsTest.countsNoRowOfAJobWithOtherSumsAndEqualInternalCounts`
