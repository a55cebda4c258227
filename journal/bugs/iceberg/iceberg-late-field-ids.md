# A late request to a REST catalog detached a renamed column

**Found by** an independent model tester, by reading, and reproduced against Iceberg's own handlers. After a timed-out request was applied late, a column that had been added and renamed meanwhile got nulls, and its values went to a new column.

**Cause.** The REST protocol has no requirement on properties, so the earlier field ids overwrote the later ones.

**Fix.** Each mapping also has a copy under a key with the sum of its ids, which a request with an earlier mapping does not know. The mapping with the highest sum counts.

**Cost.** One more table property for each sink.

**Test.** `RestCatalogTest.followsARenamedColumnAfterALateRequestWithEarlierFieldIds`.
