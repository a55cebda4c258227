# A lone `UPDATE_AFTER` counts twice in a grouped sink (open)

**Found by** the developers of 0.4.0. A writer that sends updates without their former rows makes `count` and `sum` add each version.

No fix was built. These were compared by reasoning:

| Option | Problem |
|---|---|
| Stop at an `UPDATE_AFTER` without its `UPDATE_BEFORE` | A filter or `HAVING` upstream emits just that when a row starts to match, and it must be added. |
| Stop only if the key has a live row | The log's key need not be unique: a card has many payments. A valid lone `UPDATE_AFTER` then looks the same. |
| Subtract the key's previous row | The same, and the sink would have to store every key's last row. |

The rows do not say which of the two streams they belong to, so a fix needs a declaration by the writer.

**Test.** The expected failure `SqlGroupingContract.countsAnUpdateWithoutItsFormerRowOnce`.
