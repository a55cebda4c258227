# The barrier of one topic hid a move in another

The barrier of a partition increase covers all splits, but only the grown topic's end offsets were compared. An unread record in another topic then won against its key's newer saved row. The reverse holds too: while the grown topic is stopped, the other topics overtake its unread records. And if two topics grew at once, the barrier of one hid that the other was behind.

| Option | Result |
|---|---|
| Add the barrier once the other topics reach later end offsets | Rejected by reasoning: it misses the reverse case. |
| Limit the barrier to one topic's splits | Not built. Sinks store a vnode, added splits share vnode ranges across topics, and so the split follows only from the source's key hash, which `KeyOrderRule` does not have. |
| Compare record timestamps | An inference. |
| Compare the unread keys with those saved since the last barrier | Chosen: `OvertakenKeys`. |

A conflict refuses the update. Omitting the barrier instead would stop the sink at every key that the increase has moved, and only `checkUpdatedInput` knows whether a sink needs key order.

**Cost.** The update reads those records while the job is paused; it is not timed. A record that cannot be parsed has no key to compare.

**Tests.** `OrderBarrierTest.refusesABarrierIfAnotherTopicHasOvertakenARecord` and `addsNoBarrierIfOneOfTwoTopicsWasBehindAtItsIncrease`.

## An old job was always refused

**Found by** an independent model audit of the tests. The comparison needed every record since the submission, at most 4,000,000 unread ones, and no compacted topic with tombstones. So the only way on for an ordinary job was `accept_order`, which can leave a key stale.

**Cause.** Only a saved record that is newer than an unread one can be hidden, but nothing recorded which those are.

**Fix.** Every 10 s, one split reads the last checkpoint's offsets, and then all high watermarks. Once a later checkpoint has reached those, all unread records are newer than the first checkpoint, and the split stores its offsets as the `OrderedPrefix`. The comparison starts there. The interval affects only how much it reads. An added topic or an accepted loss voids the prefix. Compaction counts only if the compared range has a gap, and the keys go to temporary files, which ends the limit.

**The barrier for one topic's splits** was designed, and not built. A key's two vnodes give only the difference of two splits' vnode offsets, so each sink would need the source's key hash, also behind a query. PostgreSQL's bulk condition excuses a range of epochs, so every increase would also switch the sink to recording all keys, at half the speed, for good.

**What remains.** A job that has not caught up since its upgrade, its last added topic or its last accepted loss has no prefix. It is compared, or refused, as before. For a topic with an end, see `ended-topic-blocks-increase.md`.

**Cost.** One request for the checkpoint, and one connection for each topic, every 10 s on one worker of a job with several topics and a sink that needs key order.

**Tests.** `OrderBarrierTest.comparesOnlyTheSavedRecordsThatMayFollowAnUnreadOne` and `comparesTheKeysOfACompactedTopicThatHasAllSavedRecords` failed before. `ignoresAnOrderedPrefixFromBeforeAnAddedTopic` and `refusesABarrierAfterCompactionHasRemovedASavedRecord` check the refusals.
