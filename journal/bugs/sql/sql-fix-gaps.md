# Two gaps in the fixes to the PostgreSQL sink

**Finder:** an independent model tester of those fixes, before their release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A primary crashed and restarted within 4 s, and its promoted standby answered 50 s later. The log had released rows meanwhile, and the standby ended with 10,799 of 28,000. | The hold of 60 s began only after 15 s without contact | It also begins when the server's start time changes | `ReturnPeriodTest.startsAgainAfterABriefRestartOfTheServer` |
| One row sent its batch through the update fallback, past a trigger with `UPDATE OF` or a branch on `TG_OP`, and 301 keys kept unmasked values | Any update trigger with the same function counted as equivalent | It counts only if it is in PL/pgSQL, has the same arguments and no column list or `WHEN`, and names neither `TG_OP` nor `OLD`. Otherwise the sink stops at that row. | `sendsNoUpdatePastATriggerThatMayTreatItDifferently` |

**Cost.** A restart with another host unreachable delays releases by 60 s. More tables stop at an update that fails only against the defaults of other columns.

Three more came from a model's review of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A primary that was cut off for under 15 s got no hold | The hold followed only the lane's own host | It also begins when another host stops answering, which costs 60 s of retention at each outage of a standby | `ReturnPeriodTest.startsAgainWhenAnotherHostStopsAnswering` |
| Nothing showed the hold | | `failover_suspected` in status | `SinkFailureTest.deliversButConfirmsNothingWhileAFailoverIsSuspected` |
| A `BEFORE INSERT` trigger made a value invalid, and the sink stopped instead of storing a dead letter | The trial update skips that trigger, and passed | The trial runs only if the violated constraint may involve a column that the sink does not write. SQLite does not name it, so there the insert is repeated with the key's stored values in the other columns, and the row is invalid if the same error recurs. PostgreSQL still stops if the constraint does involve such a column: its triggers can change that column in the proposed row, so a failed repeat would not prove the update invalid. That repeat was not built. | `deadLettersAnUpdateThatAnInsertTriggerMakesInvalid`, `deadLettersAnUpdateThatFailsInsideAnInsertTrigger` |

`deliversButConfirmsNothingWhileAFailoverIsSuspected` fails without the new field, and `deadLettersAnUpdateThatFailsInsideAnInsertTrigger` without the repeat.
