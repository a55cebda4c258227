# One Valkey sink deleted or missed another's internal counts

**Symptom.** An independent model tester of the Valkey sink rebuilt an hourly sink beside one by card, with the same prefix. All 200 sums by card then confused null and zero. So did a replacement with a further sum.

**Cause.** The hash of counts is named by the prefix and the list of counts. Key spaces with other columns shared it, and another list started from zero.

**Fix.** A takeover deletes only the entries of its own key space if the prefix has another. Counts are additive, so a script adds up a count over all hashes that have it, which a registry lists. That also repairs the counts of an earlier replacement, as each group changes.

**Selected counts.** Another independent model tester replaced a query by one that adds or removes `count(v)` beside `sum(v)`, with the same result. The planner uses a selected count instead of an internal one, so the count moved between the group's hash and the hash of counts. The registry now lists the locations of each sum's counts, fields included, and a script adds them up when a sum is 0. A count of an earlier query whose field a later one fills with something else is left out.

That fix added up the rows of all queries on the prefix, so the rows of a job with other sums turned a sum of 0 into null, as a further independent model tester showed. A row count now belongs only to the sums of its own query (`SumCountsTest.countsNoRowOfAQueryWithoutTheSum`).

**Not chosen.** Refusing such a replacement refuses ordinary use. New names for the hashes would discard the stored counts.

**Cost.** One `HKEYS` for each script with counts, and one `HGET` for each further location of a sum that is 0. Deleting from a shared hash blocks the server once for its length. Not measured.

**Test.** `SumCountsTest.deletesOnlyTheCountsOfItsOwnKeySpace`, `continuesTheCountsOfASinkWithOtherSums`, `continuesCountsThatOnlyOneOfTwoQueriesSelects`
