# Readers fetch only the sections with their columns

A sink's query often uses 4 of 29 columns. Block format 1 had one checksum and no column offsets, so every reader fetched and decoded everything.

## Options

| Option | Verdict |
|---|---|
| The blob node parses a directory in the frame, and returns the requested sections | Not built. The reader would not know the size of the reply, which its memory share and read budget need in advance. |
| The reader fetches the directory, and then the sections | Not built. Two round trips for each block. |
| An offset and a checksum for each column, in the index | Not built. About 180 bytes a block, which every sink task of the writer's range reads. |
| Checksums in the block, and only the lengths repeated in the index | Chosen. Blob nodes serve plain extents, as before. |

Columns under 512 bytes share a section, which bounds the overhead of small blocks. The decoder passes over an unselected column of a needed section by decoding it into scratch memory. Format 1 needs that path anyway, so a block with one section is still written as format 1.

A partial read cannot check the frame's CRC. It compares the stored CRC and the layout with the index, and each section with its own CRC. The layout has no CRC of its own: a CRC that directly follows its data would make the frame's CRC independent of that data.

The layout has a cipher field. Sections are the unit that encryption can seal separately, and their CRCs need no key.

## Measurements

`benchmarks/run-jmh Projection`, card events, three forks on four reserved cores of a busy machine. The four columns are the card, the timestamp, the merchant and the amount. Format 1 stored 77.6 and 70.6 bytes a row.

| Rows in a block | Stored with the index's layout | Fetched for 4 columns | Decode all, ns | Decode 4, ns |
|---|---|---|---|---|
| 2,000 | 70.79 (+0.3%) | 21.4 (0.30x) | 50, 44, 49 | 10.3, 9.9, 10.5 (0.21 to 0.23x) |
| 100 | 78.83 (+1.6%) | 31.0 (0.40x) | 88, 80, 70 | 28, 33, 34 (0.32 to 0.49x) |

The target (0.4x, 0.3x, 2%) is met for full blocks. Blocks of 100 rows, as at a 50 ms interval, miss the decoding target. They have the header's fixed cost, and shared sections; I have not profiled which weighs more.

The saving is on the network and in the reader. A blob node reads through gaps of up to 64 KiB between extents, to keep the number of direct reads as it was, so its disk still reads most of a narrow block.

My first version cut a partial range out of `TailCache` as if it were contiguous. The checksums would have refused it, and the reader would have fallen back to its own read.
