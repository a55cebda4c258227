# A stored plan ignored the options that its refusal asked for

**Found by** an independent model tester of upgrades.

**Symptom.** `EXECUTE PLAN` of a Top-N of 0.4.0 asked for `'plan-version'`, also after the table had gained it.

**Cause.** A plan stores its tables' options. Flink takes from the catalog only those that the connector lists as forwarded, and it listed none.

**Fix.** The options that a refusal can ask for are forwarded.

**Cost.** Such an option of the catalog's table now overrides the plan's.

**Test.** `SqlRetractionIT.storedPlanTakesTheOptionsThatItsTableHasGained`, which failed before.
