# An ended topic got a partition increase refused

**Found** after the change of the [comparison at a barrier](barrier-covers-other-topics.md), and listed as a known issue; its finder was not recorded.

**Symptom.** One of a job's topics had `end_offsets` and later records. An increase of another was refused once retention had removed a saved record, or if one of those later records had a saved key, although the job never reads them.

**Cause.** The ordered prefix waited for the ended topic's high watermarks, and the comparison counted its later records as unread. They were included because a later update may raise the end.

**Fix.** Both stop at each topic's end. The prefix stores the ends of its proof, and a higher one voids it. The barrier stores the high watermarks of a topic with later records. An update that raises the end below those compares the records in between with all that were saved before the barrier, and `accept_raised_end` overrides its refusal.

On a real cluster, the increase was refused before the fix. After it, the increase was accepted and all rows were right, and the removal of the end was refused.

**A regression.** At first `accept_order` overrode both comparisons. An independent model tester showed that its line stays in the job file after an increase, so a later raise saved older records without printing their keys. `comparesTheRecordsAfterAnEndOnlyWhenTheEndIsRaised` failed with that override. The value of `accept_raised_end` was then the sum of the offsets that it covers, and a second tester showed that the sum can repeat after another increase: four keys ended stale. So the value now begins with the job's partition count.

**Cost.** One request for each ended topic at an increase. The refusal moves to the update that raises the end.

**Tests.** `OrderBarrierTest.provesAnOrderedPrefixBesideAnEndedTopic` and `EndedTopicTest.comparesTheRecordsAfterAnEndOnlyWhenTheEndIsRaised` failed before. `usesAnOrderedPrefixOnlyUpToTheEndsOfItsProof` and `raisesAnEndWithoutAComparisonOverRecordsThatFollowTheBarrier` check the limits.
