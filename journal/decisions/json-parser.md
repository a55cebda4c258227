# The JSON parser

Parsing was 5,400 of the 8,700 ns that a row from Kafka cost. All figures here are CPU time on a
32-core machine that others loaded to between 45 and 250, so only large differences count.

## Candidates

Nanoseconds from bytes to a `RowBatch`: the median of 21 passes in one JVM each, with the JVM's default
inlining. All gave the same checksums. The libraries' drivers omit some of the product's checks, which
favours them. They are in the commit "Keep the JSON parser candidates in the history".

| | Card event | Shuffled, missing | Escapes, non-ASCII | 3 columns | 300 columns |
|---|---|---|---|---|---|
| Jackson, names cached by position (`0dbb2f5`) | 4,798 | 4,964 | 6,194 | 678 | 51,457 |
| Jackson, `nextNameMatch` | 3,868 | 3,582 | 5,549 | 576 | 41,191 |
| simdjson-java, its tree API | 4,416 | 5,015 | 5,550 | 596 | 40,080 |
| fastjson2 | 2,688 | 3,295 | 4,556 | 421 | 26,834 |
| dsl-json | 2,376 | 3,769 | 4,310 | 384 | 25,971 |
| Our own, kept | 1,882 | 2,810 | 2,581 | 342 | 19,688 |

The two fastest libraries were driven by a hash of the name alone, which could put an unknown field in
a column. Ours predicts the next name, reads digits and strings eight bytes at a time, and validates
UTF-8 in the same pass. Fuzzing against Jackson found one difference, now fixed: we accepted an
unpaired surrogate in a skipped name.

I expected 500 ns. Matching the comma, name and colon as one pattern, with a shortcut for short
integers, gained nothing (1,865 to 2,045 ns against 1,715 to 2,103), and was discarded.

## Whole jobs

`benchmarks/run-formats`, thousands of rows per core-second, successive jobs of 3 million rows after
one that warms up:

| Input | Release | Now | Ratio of medians | Target |
|---|---|---|---|---|
| JSON Lines | 114, 125, 130, 157 | 178, 218, 207, 240 | 1.7 | 2.2, missed |
| Kafka JSON | 107, 124, 116, 120 | 173, 165, 192, 190 | 1.5 | 2, missed |
| Kafka Avro | | 259, 263, 282, 294 | 1.5 times the row above | 1.3 |
| Nested JSON Lines | | 173, 199, 219 | | |

Avro did not alternate with JSON, and ran on JVMs that five JSON jobs had warmed. On new JVMs it gave
181 and 205. Rates were still rising in the last round. The rest of a job was not profiled.

## Inlining limits

The parser alone, three runs in nanoseconds, with one limit of `node.options` lifted at a time:

| Lifted | |
|---|---|
| None | 2,416, 1,876, 2,558 |
| `FreqInlineSize` | 1,782, 1,931, 2,570 |
| `InlineSmallCode` | 1,895, 1,937, 2,425 |
| `MaxInlineLevel` | 1,897, 2,348, 2,200 |
| All three | 1,701, 2,136, 2,085 |

That is within the noise. Whole jobs were slower without the limits in all six timed pairs: JSON Lines
138 and 200 against 165 and 202, Kafka JSON 121 and 148 against 146 and 165, Avro 166 and 183 against
181 and 205. So the limits stay. These runs are short, which favours cheap compilation; a long run may
differ. The generator job's only run failed its verification under the machine's load, and has no figure; see [../bugs/administration/unexplained-benchmark-failure.md](../bugs/administration/unexplained-benchmark-failure.md).
