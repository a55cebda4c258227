# A replacement confuses a sum of zero with null in a SQL table (open)

**Found by** an independent model tester of the connectors, in Valkey; a model developer then read the same fault in the SQL sinks.

**Cause.** A sum's counts are selected columns if the query has them, and otherwise internal ones. A replacement that added or removed `count(v)` or `count(*)` switches to columns that start at zero in the existing groups.

**Failed attempt.** 65f0468f planned each sum of a replacement with the count columns of the predecessor's sum of that name. That fixed the case, but an independent model tester showed two new wrong results, so it was reverted. After a rename of the count's column in the table, the sink added the former name again, starting at zero. And a Valkey sink, which totals all locations of a count, skipped a selected one. The plan cannot show which columns the table has, so a fix belongs in the sink's claim. That was not built.

**Test.** The expected failure `QueryOperationsIT.keepsASumOfZeroAfterAReplacementThatSelectsNoCount`.
