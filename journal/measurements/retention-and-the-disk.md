# The default retention's checkpoint tail comes from the disk

At 2M rows/s the longest checkpoint was 531 to 906 ms with the default retention, and 15 to 18 ms without retention. The guesses were the deletion of blobs, live reads behind writes, and 25 GB that outgrow the disk's cache.

`benchmarks/measure-disk-tail` makes the same appends without the product: 430 MB/s in nine files, 1 MiB with `O_DIRECT` and `fdatasync`, kept for 60 s. It ran alternately with and without `--reuse-files`, on an otherwise idle 32-core virtual machine. The table has the longest delay of an append in ms, for each 10 s.

| From second | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 |
|---|---|---|---|---|---|---|---|---|---|---|
| Delete | 34 | 24 | 39 | 37 | 107 | 7 | 93 | 98 | 153 | 11 |
| Reuse | 28 | 7 | 6 | 61 | 42 | 87 | 6 | 70 | 75 | 5 |
| Delete | 26 | 8 | 7 | 37 | 33 | 165 | 24 | 306 | 299 | 18 |
| Reuse | 29 | 8 | 7 | 250 | 54 | 408 | 7 | 58 | 68 | 407 |
| Delete | 28 | 10 | 7 | 68 | 316 | 453 | 20 | 649 | 433 | 20 |
| Reuse | 28 | 11 | 8 | 51 | 119 | 49 | 9 | 86 | 117 | 7 |

A plain writer has delays of 87 to 649 ms. They begin after about 30 s, before anything is deleted or read, and return about every 35 s, with the median rising from 4 to about 19 ms. That matches a host that writes back dirty pages after 30 s, which data that is deleted at once never reaches. The host is not visible, so this explanation is an inference.

Overwriting expired files does not end the stalls (87 to 408 ms against 153 to 649), so it was not built into the blob node.
