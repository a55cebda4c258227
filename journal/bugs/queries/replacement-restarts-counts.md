# A replacement confused a sum of zero with null in a SQL table

**Found by** an independent model tester of the connectors, in Valkey; a model developer then read the same fault in the SQL sinks.

**Cause.** A sum's counts are selected columns if the query has them, and otherwise internal ones. A replacement that added or removed `count(v)` or `count(*)`, or renamed the sum, switched to columns that started at zero in the existing groups.

**Failed attempt.** 65f0468f planned each sum of a replacement with the count columns of the predecessor's sum of that name. That fixed the case, but an independent model tester showed two new wrong results, so it was reverted. After a rename of the count's column in the table, the sink added the former name again, starting at zero. And a Valkey sink, which totals all locations of a count, skipped a selected one. The plan cannot show which columns the table has.

**Fix.** Until a sink has committed, `SumCountCheck` compares its query with that of the table's last writer, and with the table's columns. If a count has moved, the claim stops until the former column is renamed. A sink that stopped there has committed nothing, so its own replacement is compared with the same writer.

An independent model tester of this fix selected a second, equal count before the kept one, and 28 of 200 groups were wrong: a sum uses the first. That now stops too, until `column_names` exchanges the two (`stopsAReplacementThatListsAnEqualCountFirst`, which failed before). Another query is no remedy, because a sink with a backlog cannot be replaced.

A second independent model tester found two remainders. The advice for equal counts used the table's names as the keys of `column_names`, so `sink update` refused it for a count that was already mapped. It now uses the query's (`advisesTheExchangeOfMappedCountsByTheirNamesInTheQuery`, which failed before).

**Fixed in 0.6.0.** A replacement can give the former count's name to a different count, and 76 of 200 groups were then wrong. The table has the same columns whether the user has only added the new one, which must stop, or has renamed the former column and added its name again, which must go on. Both now stop, until `column_names` keeps the count in its former column, which the queries alone prove (`stopsAReplacementThatRedefinesACountsName`, which failed before).

Copying the counts, or comparing the two columns, was not built: either reads the whole table within a claim's 3 s. A rename reads no row, and leaves no outdated column for a later query.

**Cost.** Such a replacement needs one `ALTER TABLE`. If the user has dropped the former column, only the user can fill the new one. A sink that has already committed is not checked.

**Tests.** `SqlGroupingContract.stopsAReplacementUntilItsTableHasTheCountsOfASum`, `stopsAReplacementWhileItsTableHasTwoColumnsForACount` and `stopsAReplacementWhoseFormerCountWasDropped` failed before the fix. `continuesAReplacementThatLosesNoCount` has the accepted cases, and `QueryOperationsIT.keepsASumOfZeroAfterAReplacementThatSelectsNoCount` runs the statement in the error.
