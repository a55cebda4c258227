# After a restore with reordered columns, the SQL sink saved retractions with swapped values

**Found by** an independent model tester of the Flink connector.

**Symptom.** A grouped sink had a total of 1499 and fees of -497, for 1000 and 2. A table that had gained a column could not be restored at all.

**Cause.** The generator stored each row by field index, under an id that survives a change of the table.

**Fix.** `CurrentRows` stores the values by log column, in the encoding of `HeldRows`. A table that lacks a stored column, or has fewer digits for it, is refused. State of 0.4.0 has no names, so it is converted at the first restore, with the columns of that restore.

**Cost.** Each change encodes one row and decodes one. Not measured.

**Test.** `SqlRetractionIT.retractionsKeepTheirColumnsIfTheTableChanges`, `restoresTheStateOfRelease04`.
