# A replacement confused a sum of zero with null in a SQL table

**Found by** an independent model tester of the connectors, in Valkey; a model developer then read the same fault in the SQL sinks.

**Cause.** A sum's counts are selected columns if the query has them, and otherwise internal ones. A replacement that added or removed `count(v)` or `count(*)` switched to columns that started at zero in the existing groups.

**Fix.** `sink add --replace` on the same table plans each sum with the count columns of the predecessor's sum of that name. An update repeats that before it compares the queries. Always using internal counts would have caused the same switch for the tables of 0.4.0.

**Cost.** A count that the new query no longer selects stays in the table. The command line of 0.4.0 takes an update of such a sink for a change of its query.

**Test.** `QueryOperationsIT.keepsASumOfZeroAfterAReplacementThatSelectsNoCount`, `QueryPlannerTest.keepsTheCountsOfASumInTheColumnsOfTheFormerQuery`
