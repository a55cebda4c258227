# A Flink job keyed by a window's start failed at 2,097,152 keys

**Found by** an independent model tester of the Flink sink.

**Symptom.** A SQL query keyed by `(card, window_start)` failed without restarts at its 2,097,153rd key, and the error advised the selector that it already had. No row was wrong.

**Cause.** No `HashCodeFormula` had a timestamp as `LocalDateTime`, as Flink SQL gives it, or in seconds, or as a number within a joined string. So the check recorded every key, up to its limit.

**Fix.** Those formulas follow the former ones, whose indexes are in Flink's state. The state of an earlier release has not compared its rows with them, so a changed selector could have passed. A bit after the last formula now marks evidence that covers all, and other evidence rejects the new ones.

**Limits.** A job that restores such a state keeps recording its keys, until one restore with `withUncheckedKeySelector()`. A time in another zone than UTC, and `java.sql.Date`, still have no formula; they get the documented check of any other selector.

**Cost.** More formulas meet the first batch of a subtask, for keys with a timestamp only.

**Tests.** `KeyOrderCheckTest.selectorWithATimeIsProvenWithoutKeysInState` and `stateOfAnEarlierReleaseProvesNoLaterFormula`. Each fails without its part of the fix.
