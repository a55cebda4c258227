# A backlog of large records saved nothing for minutes

**Found by** an independent model tester of the Kafka source.

**Symptom.** 17,000 Protobuf records of 160 kB with narrow rows gave 0 rows in 96 s.

**Cause.** A poll was bounded by its output and by 16,384 records, so it exceeded the watchdog's timeout and its rows were discarded.

**Fix.** A reader appends nothing in the call that follows 8 MiB of input, which ends the worker's poll, and asks for the next one at once. A limit for each call would not do, because one poll repeats the call.

**Cost.** One empty call for each 8 MiB; not measured.

**Test.** `MissingRecordsTest.pollEndsAfterABoundedAmountOfInput`.
