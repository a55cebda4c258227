# A pending `--trust-target` took a sink back to the primary of a later failover

**Found by** a search over new seeds of the scenario `rewinds` (81100024), as a stop without a loss.

**Symptom.** The operator rewound with `--trust-target`, for missing progress. A standby was promoted before every sink task had claimed. A later task reached the former primary and was accepted there, so the sink left the promoted server and delivered rows to the old one.

**Cause.** The flag also permits a return to a lower timeline, and stays pending for each vnode until its claim. It thus covered a failover that its sender could not have known of. Since one task of a shard claims first, the others claim later, which had made that more likely.

**Fix.** From feature level 0.5, the state machine records the shards that have failed over since the last rewind. Their lower timelines are refused until the command is repeated. The flag still covers missing progress.

Below that level the leader remembers those shards instead, which needs no state because a refused claim is not replicated. A new leader, and the raise to 0.5, assume a failover after a pending rewind.

**Cost.** One more field in a sink's record. Below level 0.5, a return to a former primary needs the command again if the leader changes before the claim.

**Test.** `ClaimReviewTest.trustsNoFormerPrimaryOfAFailoverThatFollowsTheRewind`; `FormerPrimaryTest`.
