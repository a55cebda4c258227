# CSV records that fit the columns and are no rows

Recorded as limits in `../../decisions/ambiguous-files.md`: a stray quote that forms valid CSV, totals under an unknown label, a repeated title, and a second header with unknown names.

**Fixed.** A record that equals a line above the header stops the file, as after files were joined end to end. So does one that begins with the first word of such a line and precedes a repeated header, such as the next month's title. The labels of totals include those of common spreadsheet languages.

**Not fixable.** For each of the others there is a correct file with the same bytes:

| Text | One author | Another |
|---|---|---|
| `1,"Heroes` and `2,12"` | Two rows with stray quotes | One row with a line break, as RFC 4180 writes it |
| `All items,3` after `a,3` | Totals | An item of that name |
| `sender,recipient` under `payer,payee` | A second header | A payment |
| A second title with another first word, before a repeated header | A title | The last row of the first file |

A reader sees only the bytes and the options. It gives one author a wrong result, or refuses the other's correct file; and any row of text could be such a label, so that refusal would hit every file with text columns.

**Tests.** The title is a case of `AmbiguousInputTest.stopsBeforeAnyWrongRow`. The others are the expected failure `stopsAtRecordThatOnlyItsAuthorKnowsToBeMisread`.
