# A fault of a sequence made every valid row a dead letter

**Found by** an independent model tester of the connectors.

**Symptom.** A `serial` column outside the schema was exhausted, or its sequence was behind the table. All 200 rows became dead letters, and the job finished.

**Cause.** Every error of class 22, and every duplicate in mode `append`, counted as the row's fault.

**Fix.** The sink stops if a sequence is exhausted, has passed the range of its column, or feeds an unwritten column of the violated unique index.
Another tester found two gaps: the `serial` of a table that a trigger fills counted as written if the job had a column of its name, and a trigger's own `nextval` did not count.
That fix blamed a sequence for true duplicates, as a third tester showed. Now the session must have called the sequence, and an index with an expression does not count
(`deadLettersADuplicateThatNoSequenceHasMade`).

**Cost.** One catalog query for each rejected duplicate or out-of-range number.

**Tests.** `PostgresRejectionContract.stopsAtAFaultOfASequence`, `stopsAtASequenceThatATriggerUses`.

Each test named here fails without its fix.
