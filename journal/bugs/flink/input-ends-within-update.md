# The end of a Flink input turns an update into a delete

Recorded as a limit in `../../decisions/flink-changelogs.md`; it includes `flink stop --drain`.

**Cause.** At the end of the input the pairer emitted its held records without the check for key changes.

**Fix.** They count as timed out: key changes pass, and anything else fails the job before the commit.

Not fixable: `UPDATE_BEFORE` of a, then `UPDATE_AFTER` of b, then a stall. One application means a key change; another an upsert of b within an update of a. The records are equal, so only refusing all key changes would separate them.

**Cost.** A bounded input with filtered updates, or with key changes beside upserts, now needs `withDeleteOnUpdateTimeout()`, as a continuous one did.

**Test.** `ChangelogModelIT.inputThatEndsWithinAnUpdateFailsTheJobAndOneThatEndsWithAKeyChangeDoesNot`; the expected failure is `KeyChangeCheckTest.stalledUpdateThatOneUnpairedRowFollowsIsNoKeyChange`.
