# A foreign key makes dead letters only if the user lists it

**Problem.** A row without a parent is invalid if the parent table is fixed, and merely early if another writer is behind. The sink guessed which: from a column `_vnode` in the other table, a registry row in a progress table, or a SQLite marker. The guess failed both ways. Before the parent sink's first connection, valid rows became dead letters, as `waitsForAParentSinkThatHasNeverConnected` showed. After a job was dropped, its marks stopped the child's sink for good. A writer outside epochlog was never recognized.

**Decision.** Every violation stops the sink, unless `dead_letter_foreign_keys` lists the constraint. Registry rows of release 0.3.0 stay in progress tables; they cover no vnode, and nothing reads them.

**PostgreSQL** names the constraint in a field of the error. A partition has a derived constraint, sometimes with another name, so the sink follows `conparentid` to the declared one.

**SQLite** names nothing, and its catalog omits declared names. The sink uses PostgreSQL's default, `TABLE_COLUMNS_fkey`. Only the last of these options was built, and none was timed.

| Option | Assessment |
|---|---|
| Require every foreign key of the table to be listed | A table with one fixed and one lagging parent could not use dead letters |
| `PRAGMA foreign_key_check` before and after the row | Two table scans for each rejected row, under the write lock |
| Look up the row's own values in each parent | Misses defaults, triggers and cascades |
| Repeat the row with deferred checks, and record the touched values with temporary triggers | Chosen: index lookups, and only for a rejected row |
