# A long-lived sink obstructed its server's vacuum

**Found by** an independent model tester of 0.5.0, who shortened `autovacuum_freeze_max_age`.

| Symptom | Cause | Fix |
|---|---|---|
| `age(datfrozenxid)` only rose, and autovacuum ignored the other databases | No other session can vacuum a temporary table, and a sink that writes from arrays never truncated its own | The periodic read of the progress runs `VACUUM FREEZE` on the session's temporary tables, at a quarter of the age that forces an autovacuum |
| 249 MB of dead rows for a table of 2.4 MB | The staging table was truncated by its row count alone | Also after 4 MiB |
| `job add-column` blocked all clients for 44.9 of 45 s | The sink waited for PostgreSQL to cancel a vacuum that it never cancels | It requests no lock while an autovacuum works on a table above the age limit |
| A transaction of several writes logged its progress twice | The update that locks the row also set `positions`, which for 4,096 vnodes is a TOAST value | That update sets no positions |

The last one was found by reading, in a search for further harm.

**Rejected by argument.** `ON COMMIT DELETE ROWS` does not advance `relfrozenxid`. A periodic `TRUNCATE` takes a transaction id, writes the catalog, and waits for a synchronous standby. The text `to prevent wraparound` in `pg_stat_activity` is hidden from most roles.

**Not fixed.** A connection with 4,096 vnodes still logs all their positions at each commit, however few have changed; that needs another stored format. A transaction of over 32 keyed writes, or with many dead letters, has more than 64 subtransactions, which makes other sessions read `pg_subtrans` until it ends. Neither's effect on other clients was measured.

**Tests.** All four of `ServerMaintenanceTest` failed before their fixes.
