# A command above 8 MiB was reported as a change of leader

**Finder:** a model's review of the code.

**Cause.** `CommandQueue` turned every failure of the log into `NOT_LEADER`, so the sender repeated such a command for ever, and the commands of its batch failed with it.

**Fix.** A large command gets an entry of its own, and one above the limit fails with its size and the limit. It costs nothing.

**Test.** `MetadataBudgetTest.refusesAChangeAboveTheLimitOfALogEntryWithItsSize`.
