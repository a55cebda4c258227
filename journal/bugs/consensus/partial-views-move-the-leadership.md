# Partial views moved the leadership back and forth

**Found by** the simulator, `raft` seed 102001572 (then 9102001572) at `8f9e56d6`.

**Symptom.** Each coordinator reached at most one blob node, and the leadership moved three times in 19 s.

**Cause.** A leader resigns without a survey if most nodes of a role search at one follower. It took the highest count of the last survey, 1, for the size of the role. A guard skipped the rule if nodes were searching at the end of that survey, but it sampled one instant.

**Fix.** The size of a role is the number of its registered nodes.

**Rejected.** A floor of three blob nodes passes the seed, but leaves the same cycle where each member reaches two of six.

**Cost.** If over a third of a role's registered nodes are down, a leader that is cut from the others resigns only after a survey, which takes 0.75 s.

**Test.** `LeadershipPolicyTest.keepsLeaderIfAFollowerReachesAnotherEqualPartOfTheRegisteredNodes`.
