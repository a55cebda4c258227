# LogReader against Fluss's scanner

The target is twice Fluss's rows per core-second, for all columns and for four. All columns reach it in two of three runs, and four columns miss it.

`benchmarks/run-peer log-writer|fluss --read-columns 99|4 --rows 3000000 --rounds 2` ran alternately. Each round reads 9 million rows with three readers, and verifies their checksum. The CPU time is that of the client and all servers. epochlog used TLS and committed; Fluss did neither. Run 1 had four reserved cores. Runs 2 and 3 shared 20 cores of a host with load averages of up to 130.

| Columns | Run | `LogReader`, million rows per core-second | Fluss | Ratio of means |
|---|---|---|---|---|
| All | 1 | 1.83, 2.14 | 1.09, 1.19 | 1.74 |
| All | 2 | 1.88, 2.21 | 1.03, 0.95 | 2.06 |
| All | 3 | 2.46, 2.20 | 1.00, 1.00 | 2.33 |
| Four | 1 | 3.32, 4.09 | 3.03, 2.77 | 1.28 |
| Four | 2 | 5.62, 4.95 | 3.38, 2.62 | 1.76 |
| Four | 3 | 4.43, 3.95 | 2.91, 2.99 | 1.42 |

The first four columns include both UUIDs. For them, our client took 94 to 162 ns a row and our servers 74 to 144 ns. Nothing was profiled or optimized, and `--plaintext` was not measured.
