# Kafka read `03.04.2026` day first without `date_order`

**Found by** a model's review of the code.

**Cause.** A stream has no other values to show the order, and dots were taken as proof of the day first.

**Fix.** An ambiguous date stops its partition and names the option, also with dead letters. `31.03.2026` is read as before.

**Cost.** A job with such dates needs `date_order: dmy`.

**Test.** `JsonRecordTest.ambiguousDateWithDotsNeedsADateOrder`.
