# A stray quote cut the convention scan short, and 1.500 was saved as 1.50

Found by an independent model tester of the file source. An unclosed quote hid every later decimal comma from the scan, which then counted as having found nothing, and the default applied.

**Cause.** The scan ignored records that it could not read.

**Fix.** It remembers the first record that the reader would reject, for any cause: syntax, encoding, size, the number of fields, or a value such as `12,50 EUR`. If no readable value shows a convention, the file stops at the ambiguous value, and the error names both the option and that record. A record with the wrong number of fields is no longer evidence.

**Cost.** Such a file stops at its first ambiguous value, and not at the faulty line.

**Tests.** `AmbiguousInputTest.appliesNoDefaultUntilTheWholeFileIsReadable`, and the cases with "cannot be read" of `stopsBeforeAnyWrongRow`.
