# Defaults silently decided ambiguous dates, numbers and nulls

Recorded as limits in `../../decisions/file-source.md` and `../../decisions/ambiguous-files.md`. In a file that showed no convention, `03.04.2026` was read day first and `1.500` as a fraction. In an export that quotes every field, null became an empty string.

**Fix.** The date stops the file and names `date_order`. The number does so with `decimal_separator`, unless commas separate the fields. A `""` or a quoted `null_values` entry in a text column stops it and names `quoted_nulls`, if all fields of the record are quoted and so is the header or a value that is not text.

**Not fixed.** `id,amount` with `1,1.500` is an ordinary file of prices, which must load. The same bytes could come from someone who groups thousands with points and separates fields with commas. No reader can give both their rows, so the default stays there.

**Cost.** Files that relied on the other defaults need an option.

**Tests.** `AmbiguousInputTest.stopsBeforeAnyWrongRow`. The remaining default is a case of the expected failure `stopsAtRecordThatOnlyItsAuthorKnowsToBeMisread`.
