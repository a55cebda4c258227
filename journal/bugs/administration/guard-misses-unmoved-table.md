# The replay guard took a table under another spelling for a template's copy

**Found by** an independent model tester, as a regression of [the fix for template databases](../sql/new-job-restores-deleted-key.md) before its release.

**Symptom.** The same file was accepted for the same `increment` table, through another search path or a proxy: a sum of 2,000 for 1,000.

**Cause.** An equal table id was dismissed whenever the former sink's options still led to a table with that id, even if that was this very table.

**Fix.** It is dismissed only if the two sinks resolve to different tables.

**Cost.** Two more connections for each shard, if the ids are equal.

**Test.** `ReplayGuardIT.refusesTheInputOfATableThatWasMovedToAnotherSchema`.

Each test named here fails without its fix.
