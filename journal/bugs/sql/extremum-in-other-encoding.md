# `min` and `max` of a string depended on transaction boundaries outside UTF-8

**Found by** an independent model tester of queries and SQL sinks. Two groups with the same values got `é` and `€`, in WIN1252 and in a SQLite file in UTF-16.

**Cause.** Workers compare UTF-8 bytes, and the databases compared the bytes of their own encoding.

**Fix.** In another encoding, the statements compare the UTF-8 form too.

**Rejected or failed.** A refusal would have stopped working sinks.

**Cost.** None in UTF-8. Not measured otherwise.

**Test.** `SqlGroupingContract.ordersStringsByCodePointInAnyEncoding`
