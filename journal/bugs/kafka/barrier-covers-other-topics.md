# The barrier of one topic hid a move in another

The barrier of a partition increase covers all splits, but only the grown topic's end offsets were compared. An unread record in another topic then won against its key's newer saved row. The reverse holds too: while the grown topic is stopped, the other topics overtake its unread records. And if two topics grew at once, the barrier of one hid that the other was behind.

| Option | Result |
|---|---|
| Add the barrier once the other topics reach later end offsets | Rejected by reasoning: it misses the reverse case. |
| Limit the barrier to one topic's splits | Not built. Sinks store a vnode, added splits share vnode ranges across topics, and so the split follows only from the source's key hash, which `KeyOrderRule` does not have. |
| Compare record timestamps | An inference. |
| Compare the unread keys with those saved since the last barrier | Chosen: `OvertakenKeys`. |

A conflict refuses the update. Omitting the barrier instead would stop the sink at every key that the increase has moved, and only `checkUpdatedInput` knows whether a sink needs key order.

**Cost.** The update reads the saved records while the job is paused; it is not timed. If retention has removed some, and another split has unread records, nothing proves the order, and the user must set `accept_order`. A barrier for one topic's splits would spare that step. A record that cannot be parsed has no key to compare.

**Tests.** `OrderBarrierTest.refusesABarrierIfAnotherTopicHasOvertakenARecord` and `addsNoBarrierIfOneOfTwoTopicsWasBehindAtItsIncrease`.
