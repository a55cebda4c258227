# Encoding `COPY` by column

Rows are stored by column, and `COPY` wants them by row. The encoder chose a conversion, checked the capacity and called a `ByteBuffer` for each of a row's 30 fields. It now measures a chunk of about 24 KiB, and writes one column at a time at each row's offset. Conversions of unknown size, such as `numeric`, go through a second buffer.

The figures are one worker's CPU time for the catch-up of benchmark rows, with its JIT compilation, at a load average of 20 to 240. The tables' checksums were equal.

| Version | Rows | CPU, s | `d15c373` directly afterwards |
|---|---|---|---|
| By column, with a helper method for each field (under the profiler) | 12M | 19 | 21 |
| With the stores in the loops, and `_op` filled only when it is read | 16M | 17, 15, 13 | 29, 24, 26 |

The first version gained almost nothing. The nodes ran with `-XX:MaxInlineLevel=5`, and a `VarHandle` two calls deep was not inlined. By themselves, the stores of a row took 153 to 189 ns with that flag and 37 to 58 ns without; in the loops they take 25 to 48 ns with it.

Rows are still copied into the sink's buffer first, about a tenth of the first version's Java time. Finding a rejected row needs that copy.

The catch-up reached 1.20, 0.91 and 0.92 of plain `COPY`, at a load average of about 50. It had been 0.60 to 0.93 on an idle machine with a smaller buffer cache and the earlier read side, so the encoder's own share of that is unknown.
