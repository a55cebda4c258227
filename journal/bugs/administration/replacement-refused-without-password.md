# `sink add --replace` was refused without the sink's password

**Found by** an independent model tester of the connectors. The command line could not read the target, and another schema had a sink's table of the same name.

**Cause.** An unreadable target counts as a possible copy of every table of its name. That was applied to a replacement too, although it continues in its predecessor's table, whose sharing was accepted before.

**Fix.** A replacement with the same `url`, `user` and `table` is compared only with the targets that are known to be its own.

**Cost.** None.

**Test.** `ReplayGuardTest.replacesASinkInItsUnreadableTableBesideAnotherOfTheSameName`
