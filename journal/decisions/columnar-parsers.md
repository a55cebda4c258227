# Parsing one field of many records at a time

**Problem.** An Avro card event took 500 to 600 ns to convert, and a JSON one 1,000. [The last attempt](kafka-fetch-schedule.md#the-cost-of-a-row) left 15 ns a field, in the dispatch on its type and in `RowBuilder`.

| Option | Verdict |
|---|---|
| Generated bytecode for each schema | Not built. Each schema would be compiled again in each worker, and it is a second language to maintain. |
| **One loop for each field, over a run of up to 128 records** | Chosen. Each loop has one type, and writes one array. |

A run never reports an error and changes no state. It ends before the first unusual record, which the parser for single records decides, so errors, dead letters and skips have one implementation. A run's length follows the recent ones, and failing runs back off to one attempt in 1,024 records. For JSON, the text between the first record's values is the template of the others. Runs cover flat records without metadata columns; change events, nested fields and Protobuf take the former path.

## Measurements

500 chunks in memory, far more than the caches hold. Both paths alternate by chunk in one JVM, on a busy machine. Median ns a row, with the key's hash and without the placement check:

| | Single records | Runs | Runs, after a sequential read of their bytes |
|---|---|---|---|
| Avro | 499 to 563 | 409 | **258** |
| JSON | 1,029 to 1,056 | 1,394 | **722** |

**Wrong guess:** that independent iterations would hide the latency. The first version gained little for Avro, and JSON got slower. A chunk is written by the fetch thread, so its reader finds it cold, and the processor does not prefetch a stride of one record. With the chunk in the cache, the same code took 246 and 633 ns. A run now reads one byte of each cache line first, and spans at most 20 KiB.

A selection vector for nulls cost a separate pass, and was replaced by a branch in each loop. `Long.compress` would shorten the varints, but is very slow on some AMD processors, and was not tried.

`AvroRunTest` and `JsonFastPathTest` compare runs of mutated records with the general path.

## A hot partition

One actor converted and encoded a partition, which held a worker with four cores to 1.4M JSON rows/s: 65% of that thread was conversion. `ParallelConverter` converts the next five chunks on virtual threads, once the queue has stayed non-empty for 16 chunks. The reader copies their rows, and checks them in order. Only change events depend on earlier records, and are left out.

The results are outside the jobs' memory accounts, so a process has at most eight, of about 1 MiB each. A first version had two on four cores, of which the reader holds one, and gained under 10%: 1.44 and 1.58M rows/s against 1.36 and 1.45. **The present limits have not been timed.**
