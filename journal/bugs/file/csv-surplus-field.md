# A CSV record with a surplus empty field was saved with shifted values

**Found by** an independent model tester of the file source.

**Symptom.** Under `id,amount,discount`, the record `2,1,250.00,` was saved as amount 1 and discount 250.

**Cause.** Any number of empty surplus fields counted as a spreadsheet's padding. A delimiter within a value moves a last null there.

**Fix.** Padding is accepted up to the field count of most rows among the first 50 lines. A record with more stops the file, unless it has a quoted field or `quoting: true` is set, because a writer that quotes would have quoted the delimiter. The header's own count is not the limit, since some writers end only the rows with a delimiter.

The first version counted lines and not records. An independent model tester showed that it refused a padded file with line breaks in its values.

**Cost.** A file in which a minority of rows ends with a delimiter needs `quoting: true`. If most of the first rows are shifted alike, they equal a padded file, and pass.

**Test.** Cases of `AmbiguousInputTest`.
