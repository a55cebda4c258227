# A later upsert sink missed a key in two files or topics

**Found by** two independent model testers, of the Kafka source and of commands. After `job update` had added input with older rows, `sink add --from retained` left every key stale, without a stop.

**Cause.** An added split has the vnodes of an earlier one until a sink checks key order. The saved rows then look like those of one split, and no source reported them as unproven.

**Fix.** If a job gains key order with such rows, `StoredJob` asks the new `Source.findSharedKey`, whose default proves nothing. Files are scanned. Kafka compares the keys of its topics, within 4,000,000 records. Otherwise the rows are unproven, and the sink needs `--from latest`.

The new model test found a second case at its third seed: the vnode offsets begin at an order barrier, which hid a key of input that was added afterwards. Such a job now has `Source.checkAddedSplits` compare each added input.

**Rejected.** Vnode offsets from the submission on would move the keys of a sharded sink that is added later.

**Cost.** The command reads the input. It is not timed.

**Test.** `KeyOrderCommandsModelIT`, which also requires that sequences with disjoint keys are accepted.
