# A delete was refused for a value that it never writes

**Found by** an independent model tester of the connectors.

**Symptom.** A `DELETE` carried a text that was too long for the table, or `""` for an enum. It became a dead letter, and the key stayed.

**Cause.** The writers convert every column of a row to the table's types, although a delete uses only its key and version.

**Fix.** A refused `upsert` write of up to 64 KiB, or of one row, is repeated with null in the other columns of its deletes. A larger one is bisected first.
`increment` is unchanged: the row that such a retraction withdraws was refused too, so applying it would make the sum wrong.

**Cost.** One more attempt for each refused write that has such a delete. It was not timed.

**Test.** `SqlValidRowContract.deletesAKeyWhateverTheOtherValuesOfTheDelete`.

Each test named here fails without its fix.
