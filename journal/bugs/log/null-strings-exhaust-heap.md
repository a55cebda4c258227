# Rows with many null strings exhausted the heap

**Finder:** an independent model tester of the storage.

**Symptom.** With 1,500 optional `string` columns, of which each row set two, a worker exited with `OutOfMemoryError` about 5 s after each start and saved no row. So did an application with one `LogWriter`.

**Cause.** Every limit on a write buffer counted value bytes. A null string has none, and takes 5 bytes of heap, so a poll ended only at 16,384 rows, or 123 MB, with 1 MiB reserved for it.

**Fix.** `RowBatch.getBufferBytes` is the larger of the value bytes and half the columns' fixed heap. The actors' buffers, `LogWriter` and Flink's early rows use it. A source plug-in counts only values, so `SourcePoll` lowers the row count that it asks for. The half leaves schemas of 4- and 8-byte values and non-empty strings as they were.

**Cost.** Blocks of sparse rows, or of mostly `boolean` and `int8` columns, hold fewer rows. That was not measured.

**Tests.** `SourcePollTest`, `RowBatchTest.countsTheHeapOfNullStringsTowardTheSizeOfABuffer`.
