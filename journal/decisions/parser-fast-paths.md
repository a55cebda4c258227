# Fast paths for JSON and Avro

**Problem.** The targets were 1.5 times the release's rows per core-second from JSON, and 1.3 times from Avro. In `bench --input kafka_json`, a row cost the workers 9,900 ns: 2,560 to parse, 800 to check its key's placement, 2,400 to fetch, and 1,700 to collect garbage.

All figures are from a shared machine, mostly at a load average of 20 to 40. Identical code varied by up to 1.8 times.

## Changes

- **JSON.** `JsonFastPath` converts the usual spelling of a value in one pass. Any other value goes to the general parser, which then returns to the fast path, so one unusual field does not slow its record. A card event went from 1,186 and 1,245 ns to 828 and 863. A shortcut for single digits, with a name comparison that fits the inlining limit, gave another 6 to 21%.
- **Avro.** An own cursor replaces the library's decoder, and `AvroFastPath` skips the conversions if a field has its column's type. UUIDs, now parsed eight digits at a time, gave about 12%, and the cursor with flatter `RowBuilder` setters 8%. The setters gave JSON nothing measurable.
- **Key placement.** A UUID key was encoded in three ways for each record. Trying the lower-case text first cut the check from 800 to 150 ns, in one profile each.
- **Buffers.** Each partition of each fetch zeroed 256 KiB, and each response was a new array. `ArrayPool` reuses both. Decoding batches fell from 1,000 to 320 ns and collection from 1,700 to 320, but the fetch rate also changed between these profiles. The pool keeps up to a 32nd of the heap, at most 64 MiB, outside all reservations.

The parsers alone, in ns a row, in three alternating runs:

| Shape | JSON before | After | Avro before | After |
|---|---|---|---|---|
| Card event | 1,406, 1,675, 1,194 | 755, 1,005, 829 | 645, 819, 692 | 471, 588, 591 |
| Shuffled | 2,687, 2,576, 3,579 | 2,534, 2,446, 2,872 | | |
| Nested | 1,981, 1,371, 1,831 | 1,162, 1,210, 1,047 | | |
| Escapes, non-ASCII | 1,823, 2,447, 2,053 | 1,926, 1,458, 1,897 | 824, 930, 841 | 619, 681, 847 |
| 3 columns | 299, 261, 225 | 167, 151, 174 | 306, 298, 246 | 147, 154, 142 |
| 300 columns | 19,595, 18,449, 27,162 | 8,677, 12,460, 15,964 | 10,204, 10,794, 12,231 | 6,038, 6,661, 7,514 |

## Not chosen

- A prototype with code for one schema and field order was 2.8 times as fast, against 1.7 here. It writes the column arrays directly, gains nothing with missing or shuffled fields, and would be compiled again for each schema. I expected the loop to come closer. Its profile is flat.
- Lifting the inlining limits, or forcing the hot methods inline, stayed within the noise.

## Whole jobs

`benchmarks/run-formats --rounds 6`, in thousands of rows per core-second, alternating with the release:

| Input | Release | Now | Ratio of medians | Target |
|---|---|---|---|---|
| Kafka JSON | 185, 184, 218, 225, 206, 204 | 207, 224, 261, 267, 258, 288 | 1.26 | 1.5, missed |
| JSON Lines | 247, 288, 288, 303, 309, 281 | 276, 341, 365, 382, 382, 333 | 1.23 | 1.5, missed |
| Kafka Avro | 255, 311, 321, 378, 222, 201 | 274, 311, 348, 216, 348, 214 | 1.04 | 1.3, missed |
| Shuffled JSON Lines, four smaller jobs | 120, 156, 152, 160 | 146, 194, 191, 177 | 1.20 | 1 |

The machine's load rose steeply during the last two rows, so the Avro ratio is uncertain.

What remains of a Kafka JSON row, in a profile before the last JSON change: parsing is a third of the workers' time, fetching a fifth, and compilation an eighth. Fetching copies each byte four times: from the socket, to the heap, to a scratch array, and to a chunk. Chunks that point into an uncompressed response would save two copies, but would hold its whole reservation.

**Tests.** `JsonFastPathTest` and `AvroFastPathTest` compare rows and errors with the general paths. Five million of the JSON cases also gave the same rows and errors as the previous parser.

## The buffer pool is removed

The pool of fetch buffers (`61b5f6fe`) held heap outside the jobs' reservations, and a worker then exited in `KafkaMemoryIT.readsTheBacklogOfFiftyJobs`. That worker's log was not kept, so the pool is the suspected cause. The Kafka figures above include the pool, and were not measured again.

Without the pool, two later runs of that test on a machine with a load average of about 200 passed with no full collection. The most that one of their four workers held after a collection was 554 MiB of 1 GiB. That does not identify the cause.
