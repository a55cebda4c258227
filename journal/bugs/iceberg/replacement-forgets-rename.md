# A replacement sink wrote to other columns than its predecessor

**Found by** an independent model tester of the connectors. After two columns had exchanged their names, `sink add --replace` exchanged payer and payee. After a plain rename and an expiry, it filled a new column.

**Cause.** The field ids are stored under the sink's id, so a replacement matched its columns by name again.

**Fix.** A sink without a mapping starts from that of its job's last sink of the table. It takes only the columns that both fill from the same expression, so a query may adopt the new names.

**Cost.** Not measured.

**Test.** `ReplacementTest.keepsWritingTheColumnsThatHaveExchangedTheirNames`, `writesARenamedColumnUnderItsNewName`
