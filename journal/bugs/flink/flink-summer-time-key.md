# A key with a London time failed its Flink job when summer time began

**Found by** an independent model tester of [the formulas for timestamps](flink-timestamp-key-limit.md), which caused it.

**Symptom.** A correct selector with a `LocalDateTime` in Europe/London failed without restarts at 49,000 keys.

**Cause.** In winter it matched the formula for UTC, so the table of keys was discarded at 16,384. In summer neither check applied.

**Fix.** While only formulas with a local time hold, the table stays until its limit.

**Cost.** Such a job has up to 21 MB of state until it has 2,097,152 keys, as under the release.

**Test.** `KeyOrderCheckTest.selectorWithALocalTimeThatEqualsUtcOnlyInWinterIsProvenByItsKeys`, which fails without the fix. The two cases with a `LocalDateTime` moved to `selectorWithALocalTimeInUtcIsProvenBeyondTheKeyLimit`.
