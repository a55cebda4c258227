# A producer adopted a new partition count after `job update`

**Found by** models that reviewed the handling of partition growth.

**Symptom.** A key's two records were saved from two partitions with no barrier between them, and no error.

**Cause.** The last stage ended at the command's high watermarks. Nothing looked at later records.

**Rejected design.** Comparing each record with a standard partitioner stops only the old partition. The new one goes on and saves the key's later record, so the stop itself creates the misorder, for every moved key. The hash is also unknown after a growth from one partition.

**Fix.** After the last stage, `KeyMoveWatch` on each worker reads all partitions, and releases offsets only while no schema key is in two of them. Both records of a moved key stay unsaved, or only the older is saved, so another `job update` orders them. The end of the watch is saved in each offset, so that a recovery does not repeat it.

An independent model tester showed that the first version ignored a rejected record, so 20 of 20 keys ended stale once a column made it valid. Such a record now counts by its record key. Without one, the update at first refused to release it after a later row, but another independent model tester passed that check with a correction file, and with a second growth. The watch now holds all partitions at such a record, so no later row is saved before its key is known (`watchHoldsAllPartitionsAtARejectedRecordWithoutAKey`). A third tester showed that this also stopped at an aborted record, and at a skipped one whose range a second `job skip` had dropped. Such records are now read again as committed, and ranges stay during the watch.

The same tester saw stalls of 16 to 32 s while one bootstrap server was silent, because each scan has new clients. They now connect to the leaders that the previous scan found. Test: `watchContinuesWhileItsBootstrapServerIsSilent`.

**Cost.** For 11 minutes or 10 million records, each worker with a partition of the topic reads all of it on one thread, with a table of up to 32 MiB, and rows wait for the next scan, which starts 200 ms after the last. With three workers on a loaded machine, 2 million records were saved 1.3 s after their producer had finished before the growth, and 2.2 s and 2.4 s after it during the watch; the producer limited the rate to about 130,000 a second. Three stored options, and a prefix of format version 4 in the offsets.

**Still open.** A key that moves after the watch, or beyond its 750,000 keys. `kafka-partitioner-change.md` has the fix for standard partitioners, and the failed attempt to watch for ever.

**Test.** `LateKeyMoveTest`; `expectedFailureProducerMovesAKeyAfterTheWatch` is the open case.
