# Block encoding

## Problem

Every stored byte is sent and fsynced three times, and encoding was the largest item in the estimated
CPU cost of a row. The goals were at most 75 bytes per benchmark row, under 100 ns to encode and under
50 ns to decode, with nothing keyed to that row. An actor of the main job flushes from about 100 to
5,000 rows at a time, so small blocks matter too.

## Decision

Per-lane adaptive encodings, with zstd for text only (`docs/storage-format.md`). At 2,000 benchmark
rows they are 9% smaller than Arrow IPC with zstd at a fifth of its CPU time, and 23% smaller and still
faster than byte planes with lz4. At 100 rows the gap to Arrow widens, because it pays for metadata and a
compressor call for each buffer. That is a clear enough margin to give up a standard format.

The size goal is met from 500 rows a block (73.8 bytes; 69.2 at 5,000) and missed below (77.6 at 100,
80.4 at 50). **The encode goal is missed**: 140 to 195 ns on the loaded machine, and 97 ns in the best
fork. Decoding takes 48 to 59 ns.

Where it loses: byte planes are smaller on tiny rows (5.8 against 6.8 bytes) and faster on
incompressible ones, and lz4 is about 1.5 times as fast on text for about 1.5 times the bytes.

## Method

JMH, one thread, JDK 25, on a 32-core AMD EPYC virtual machine with a load of up to 28 from other builds.
The same code varied by up to 50% between forks, so small differences mean nothing. Cells are the median
(range) of three forks, run in turn with the other codecs. Input rotates over batches of up to 40 actors,
up to 16 MiB of values, so it is not in the L2 cache.

The alternatives are in commit 438d17d and were removed afterwards. The comparison favours them: input is
already sorted, they store no vnodes, sequences, operations, nulls or checksum, and Arrow has no
schema message and uses lz4 blocks and not frames. Byte planes use one compressor call per block.

The generator's rows compress worse than those of the prototype that set the targets: at 5,000 rows,
74.8 bytes against 71 as columns with zstd, 82.3 against 75 as byte planes with zstd, and 91.4 against
84 with lz4. Its columns are drawn independently, and its source sequence has gaps.

## Candidates

The per-lane figures here are from before zstd contexts were reused (below).

| Shape | Rows | Codec | Bytes per row | Encode, ns per row | Decode |
|---|---|---|---|---|---|
| card_event | 2000 | **per-lane** | 70.6 | 141 (97-146) | 53 (52-55) |
| card_event | 2000 | arrow-lz4 | 103.1 | 405 (373-445) | 110 (103-114) |
| card_event | 2000 | arrow-zstd | 77.2 | 747 (590-794) | 250 (230-261) |
| card_event | 2000 | planes-lz4 | 92.0 | 194 (170-208) | 118 (95-120) |
| card_event | 2000 | planes-zstd | 86.4 | 294 (267-384) | 178 (134-241) |
| card_event | 100 | **per-lane** | 77.6 | 161 (149-170) | 91 (68-94) |
| card_event | 100 | arrow-lz4 | 131.8 | 803 (576-811) | 296 (251-300) |
| card_event | 100 | arrow-zstd | 111.6 | 3217 (2010-3292) | 716 (710-758) |
| card_event | 100 | planes-lz4 | 97.2 | 207 (197-218) | 118 (89-123) |
| card_event | 100 | planes-zstd | 91.8 | 555 (478-566) | 265 (184-273) |
| tiny | 2000 | **per-lane** | 6.8 | 8 (8-12) | 5 (5-5) |
| tiny | 2000 | arrow-lz4 | 12.5 | 60 (53-66) | 19 (19-20) |
| tiny | 2000 | arrow-zstd | 6.7 | 119 (115-131) | 46 (41-46) |
| tiny | 2000 | planes-lz4 | 6.2 | 10 (6-10) | 17 (11-19) |
| tiny | 2000 | planes-zstd | 5.8 | 26 (23-26) | 17 (16-24) |
| tiny | 100 | **per-lane** | 7.3 | 25 (17-26) | 13 (11-13) |
| tiny | 100 | arrow-lz4 | 16.8 | 92 (85-96) | 45 (42-50) |
| tiny | 100 | arrow-zstd | 11.7 | 382 (323-406) | 113 (107-120) |
| tiny | 100 | planes-lz4 | 7.4 | 26 (24-28) | 21 (20-22) |
| tiny | 100 | planes-zstd | 7.0 | 122 (108-134) | 20 (20-23) |
| json_event | 2000 | **per-lane** | 55.5 | 768 (678-801) | 195 (194-244) |
| json_event | 2000 | arrow-lz4 | 94.3 | 517 (450-696) | 105 (100-108) |
| json_event | 2000 | arrow-zstd | 63.3 | 701 (648-827) | 276 (265-278) |
| json_event | 2000 | planes-lz4 | 85.2 | 408 (285-476) | 113 (75-113) |
| json_event | 2000 | planes-zstd | 62.3 | 747 (682-788) | 248 (211-336) |
| json_event | 100 | **per-lane** | 65.1 | 1133 (1012-1234) | 606 (594-632) |
| json_event | 100 | arrow-lz4 | 109.3 | 540 (493-585) | 140 (128-142) |
| json_event | 100 | arrow-zstd | 76.8 | 1281 (1260-1333) | 508 (457-694) |
| json_event | 100 | planes-lz4 | 93.3 | 424 (341-448) | 88 (54-98) |
| json_event | 100 | planes-zstd | 72.4 | 865 (826-1209) | 305 (279-322) |
| features_1k | 2000 | **per-lane** | 893.4 | 871 (847-887) | 431 (428-498) |
| features_1k | 2000 | arrow-lz4 | 1024.4 | 1319 (1183-1424) | 293 (210-392) |
| features_1k | 2000 | arrow-zstd | 950.0 | 3666 (2860-4422) | 1966 (1700-2403) |
| features_1k | 2000 | planes-lz4 | 951.6 | 1878 (1392-1908) | 942 (905-993) |
| features_1k | 2000 | planes-zstd | 933.0 | 3476 (2121-3927) | 2150 (2103-2197) |
| features_1k | 100 | **per-lane** | 902.9 | 2139 (1784-2400) | 625 (533-628) |
| features_1k | 100 | arrow-lz4 | 1167.7 | 6055 (6033-6152) | 852 (731-918) |
| features_1k | 100 | arrow-zstd | 1165.3 | 26257 (25690-26711) | 892 (873-897) |
| features_1k | 100 | planes-lz4 | 976.5 | 2282 (2039-2458) | 964 (956-1006) |
| features_1k | 100 | planes-zstd | 936.4 | 4729 (4281-4891) | 1976 (1823-2032) |
| incompressible | 2000 | **per-lane** | 124.5 | 102 (88-104) | 17 (17-19) |
| incompressible | 2000 | arrow-lz4 | 128.2 | 70 (70-76) | 20 (20-25) |
| incompressible | 2000 | arrow-zstd | 126.3 | 122 (114-128) | 36 (34-40) |
| incompressible | 2000 | planes-lz4 | 128.3 | 37 (35-46) | 28 (23-28) |
| incompressible | 2000 | planes-zstd | 127.8 | 80 (76-116) | 30 (28-32) |
| incompressible | 100 | **per-lane** | 128.1 | 365 (271-465) | 19 (19-21) |
| incompressible | 100 | arrow-lz4 | 133.4 | 149 (140-150) | 42 (41-43) |
| incompressible | 100 | arrow-zstd | 131.8 | 316 (281-317) | 81 (78-83) |
| incompressible | 100 | planes-lz4 | 128.5 | 60 (56-64) | 27 (25-39) |
| incompressible | 100 | planes-zstd | 128.1 | 167 (124-169) | 28 (20-29) |

| Codec | KiB per 1 MiB row of text | Encode, microseconds per row | Decode |
|---|---|---|---|
| per-lane | 430 | 6324 (4657-6680) | 1400 (766-1531) |
| arrow-lz4 | 595 | 4580 (4163-5090) | 661 (446-701) |
| arrow-zstd | 430 | 6315 (5288-6453) | 1369 (1079-1651) |
| planes-lz4 | 595 | 4380 (3891-4580) | 538 (450-630) |
| planes-zstd | 430 | 6115 (6052-6750) | 1392 (1348-1522) |

## Each encoding alone

2,000 benchmark rows, sorted. `PLAIN` is bit-packing above the minimum, from 128 bytes.

| Encodings | Bytes per row | Encode, ns per row | Decode |
|---|---|---|---|
| PLAIN | 91.1 | 81 (66-82) | 42 (39-48) |
| + DICTIONARY | 82.5 | 148 (142-187) | 43 (34-46) |
| + ZSTD | 86.5 | 144 (138-192) | 61 (57-62) |
| + POSITIONAL | 87.1 | 91 (83-93) | 36 (29-41) |
| + DELTA | 87.4 | 80 (78-87) | 41 (37-47) |
| + DECIMAL_FLOAT | 88.2 | 82 (53-93) | 39 (33-44) |
| + SPARSE | 88.4 | 89 (85-102) | 42 (40-46) |
| + ROTATED_FLOAT | 88.6 | 87 (76-90) | 42 (36-45) |
| + PATCHED | 90.9 | 85 (82-90) | 37 (27-42) |
| + SCALED | 91.1 | 82 (82-89) | 38 (33-46) |
| all | 70.6 | 142 (141-144) | 52 (51-53) |

- The dictionary saves most, 8.6 bytes, and causes nearly all the time above `PLAIN`. It is used
  only where it saves 4 bits a row; that threshold is an estimate and was not swept. Raising it is the
  first thing to try if CPU matters more than bytes.
- `ZSTD` and `POSITIONAL` compete for the terminal id. `POSITIONAL` is 0.6 bytes larger and about 50 ns faster.
- `PATCHED` and `SCALED` do almost nothing for this row. They are there for sentinel values and for timestamps
  in whole seconds; `BlockCodecTest` has a column for each.
- On `json_event` (one fork): `PLAIN` 235 bytes, with `DICTIONARY` 215, with `ZSTD` 61, all 55.5.

## Tuning

| Change | Effect on 2,000 interleaved benchmark rows |
|---|---|
| First version | 280 ns to encode. 31% of the profile was in the minimum and maximum loops. |
| One loop for both bounds | In isolation 2.35 to 0.12 ns a value with AVX-512, 1.28 with AVX2. JDK 25 does not vectorize a loop with a single long minimum. |
| With that, giving up a dictionary when the first 2.5 x sqrt(largest useful size) keys are distinct | Both together: about 200 ns, same size. Not timed alone. |
| A branch in the dictionary loop in place of arithmetic | No difference beyond noise (178-212 against 167-272). Kept because it is simpler. |
| Reading a cold lane in address order before gathering | 167-272 to 114-227 ns, two forks each. The gather had been 36% of the profile. |

| Shape | Rows | Contexts | Bytes per row | Encode, ns per row | Decode |
|---|---|---|---|---|---|
| json_event | 100 | per call | 65.1 | 1090 (1003-1116) | 528 (432-549) |
| json_event | 100 | reused | 65.1 | 736 (563-757) | 254 (213-276) |
| json_event | 2000 | per call | 55.5 | 643 (551-668) | 203 (152-218) |
| json_event | 2000 | reused | 55.5 | 641 (459-646) | 158 (140-194) |
| incompressible | 100 | per call | 128.1 | 282 (234-330) | 17 (12-18) |
| incompressible | 100 | reused | 128.1 | 137 (96-154) | 12 (10-18) |
| incompressible | 2000 | per call | 124.5 | 80 (77-82) | 14 (12-16) |
| incompressible | 2000 | reused | 124.5 | 59 (56-76) | 16 (16-17) |

Wrong guesses: that separate minimum and maximum loops would vectorize best; that a branch-free hash
table would be faster; that a zstd context is cheap enough to create for each call.

Not tried: entropy coding of the enumerations; remembering a lane's encoding between blocks; narrower
lanes in `RowBatch`, where a benchmark row takes about 250 bytes of memory; lz4 for very wide text.

## Fuzzing

Jazzer ran 3.3 million block payloads (4 minutes) and 4.1 million frame inputs (1 minute) with no finding.
That was before the zstd contexts were reused; the seeded mutation test covers the current code.
