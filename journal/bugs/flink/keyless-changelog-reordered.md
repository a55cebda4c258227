# The Flink sink reorders a changelog without a key

Found by an independent model tester of the Flink sink and the embedded writer. All five `UPDATE_BEFORE` rows of a key reached an `append` table after its five `UPDATE_AFTER` rows.

**Cause.** The pairer held every first half until a record with the same hash, which covers all columns if there is no key.

**Fix.** It holds records only while the job has an upsert sink, which needs a key. With one, other keys can still overtake a held record.

**Cost.** None known.

**Test.** `ChangelogModelIT.changelogWithoutAKeyKeepsItsOrder`.
