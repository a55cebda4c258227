# A padded CSV file with a large first record was refused

**Found by** a model's review of [the check for surplus fields](csv-surplus-field.md), before its release.

**Symptom.** A file whose rows end with empty fields stopped at its first record, if that had over 256 KiB or 49 lines.

**Cause.** The usual field count came from the lines that are searched for the header. A record that they cut short counted with too few fields, or not at all.

**Fix.** A second pass reads whole records: 50, or fewer after 256 KiB, but at least three, so that a shifted first record is still a minority. It replaces invalid UTF-8, which would otherwise end the sample after such a record.

**Cost.** Each opening of a CSV file reads those records once more. Not timed.

**Tests.** `AmbiguousInputTest.readsAPaddedFileWhoseFirstRecordExceedsTheSample`. The two `stopsAtASurplusField` tests passed before the fix, and keep the check strict.
