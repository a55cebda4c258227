# A delayed administrative command hit a later object, or undid a later command

**Found by** two independent model testers, with a proxy that delayed one connection.

**Symptoms.** A late `job drop` deleted a later job of the same name with 20,000 saved rows. A late
`sink remove` removed a sink that had been added again. A late `job set --retention 0s` released rows after
`--retention 36h`, and a restore then kept 2,393 of 20,000 rows. A late `sink pause` undid a `sink resume`.
A command whose reply was lost failed at its own retry: `node remove` exited with 1 after it had removed the node.

**Cause.** A command named its job and sink by name, and the client resent it as idempotent. That holds only
if nothing happens between the copies.

**Fix.** `CommandSender` reads the cluster's count of commands, and sends it with a random id. `CommandLedger`
answers a known id with success, and refuses a command whose count is outdated. A refused command raises the
count too, so that its copies cannot succeed later. After a conflict the sender tries again, but only while the
names still have the log id and the sink id that it first saw.

Log and sink ids alone were rejected, because they do not order two settings of one job. Ids alone were rejected,
because a request that timed out is unknown to the cluster when it arrives.

**Cost.** One more read for each command, and up to 1,000 ids in the snapshot. Entries and requests have a new field.
A coordinator of the previous release ignores it, so no command may run while both releases are in one group.

**Tests.** `CommandLedgerTest`, and `SinkAdministrationTest.answersARepeatedRemovalOfANodeWithSuccess`. The simulator
delays commands too, and `CommandsKeepTheirOrder` catches the planted fault `apply-delayed-command`.
