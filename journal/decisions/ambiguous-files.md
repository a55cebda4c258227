# Files with more than one reading

Small files gave wrong rows with no error: rows above a second header were dropped as titles, a reordered header became a row, `1.500` was 1.5 beside `0,1234`, and the `12` of a half-written `1234` was saved. Against the previous code, 46 of the 56 cases of `AmbiguousInputTest` and 5 of the 8 of `GrowingFileTest` fail; a few of those only because an option is new.

## Conventions

The cause was that each value was judged alone, apart from a regular expression over the first 50 lines.

| Option | Outcome |
|---|---|
| A better expression or a longer sample | Not built. The deciding value can be in the last line. |
| Always require `decimal_separator` and `date_order` | Not built for files: it refuses every plain CSV with three decimals. Chosen for Kafka's dates, since a stream has no end to scan to. |
| Remember the first unambiguous value | Needed, but not enough: an ambiguous value before it would already be saved. |
| Also scan the file at the first ambiguous value | Chosen. Files with ISO dates and an ordinary first number never scan. |

The offset stores the result. Deriving it again after a restart would be wrong, because the user may edit the line that was the evidence. The evidence of a rejected record is dropped, or its correction could contradict it.

The first scan started over whenever it had to close the file and wait for memory. Under the strictest account and with several large records it never ended: 0 of 30 rows in `ReaderMemoryTest`. It now keeps its position.

## Headers, totals and quotes

Following a second header would give the right rows for joined files, but would swap all later columns where that record is data. The file stops instead. The same holds for totals, which are never skipped. Both checks can be wrong, so `all_records_are_data` turns them off.

`"Heroes` and a later `12"` are valid RFC 4180, and so is an address with a line break and a comma. Files with commas or semicolons are therefore trusted. TSV has no agreed quoting, so there a quoted field that holds both a delimiter and a line break needs `quoting`.

CPU nanoseconds per row in `ConnectorTimings file`, as the median of the last seven rounds of alternating runs, on 32 shared cores at load averages of 27 to 47:

| | Before | After |
|---|---|---|
| CSV, matching up to half of each record's fields against the column names | 535, 828, 838 | 981, 751, 931 |
| CSV, ruling out a header by one field that begins with a digit (kept) | 1065, 971, 758, 790 | 1066, 838, 770, 1069 |
| JSON Lines | 1248, 1259, 1061, 895 | 1142, 944, 1298, 1031 |

The noise exceeds the differences, so neither a cost nor the gain of the second row is established.

## Files that are still being written

Nothing in a file says that it is complete, and a missing last line break is ordinary, so refusing it was out. Three checks narrow the gap: the size at submission is stored with the job; the end counts only after 2 s without a change, or 10 s for a CSV record without a line break; and finished files are watched while their actor runs. The delays are choices and not measurements. Modification times are not stored, because workers' copies differ in them. A writer that pauses past the end of the job is not detected.

Resuming once the file is stable again was the old behaviour. It ends the job at the writer's next pause, so the stop now lasts until `job update`. A correction must still resume by itself, also across a restart, so the offset records that a record was rejected. The price is that an edit ahead of the reader, before any error, also needs `job update`; `AddColumnIT` made such an edit and now has that step.

## Values in errors

Jackson's and FastCSV's messages quote the input, so they are replaced by a kind and a position, and not filtered. An unknown field's name is what the user needs for `job add-column`, but is data in a file without a header or an object that is keyed by card. It is shown only if it is an identifier with at most three digits, beside names of columns. A personal name that is used as a key next to known fields still passes that rule.

## Variations

Of 79 CSV and 55 JSON Lines rewrites of a sample, 57 and 39 gave the same rows. The others changed values on purpose or were refused with a cause, except the export that quotes its nulls, as in `file-source.md`. Without the value, "expected a number" no longer explained `N/A` or `12 kg`, so that error now says which kind of text it met.
