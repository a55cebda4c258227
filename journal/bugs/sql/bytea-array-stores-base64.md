# A `bytea[]` column stored the Base64 text of each element

**Found by** an independent model tester of situations that users of other systems have reported. 50 of 50 Debezium rows had the ASCII text in place of the bytes.

**Cause.** Sources write bytes within JSON as Base64, which the server takes as a valid literal in the escape format. Day numbers could likewise pass as dates.

**Fix.** An element of `bytea[]` is decoded as Base64 unless it starts with `\x`. A number is rejected for an array of dates, times or intervals.

**Cost.** Not measured.

**Test.** `NestedValueTest.storesOnlyExactValues`
