# Stages released a record after a later one of its key

**Found by** a model's review of the code, and an independent model tester of the earlier fixes, who saw 486 of 1,000 and 97 of 200 keys end stale with no error.

**Cause.** `StagePlanner` orders only unread records that it can decode.

| Path | Fix |
|---|---|
| The later record was already saved: the older one was rejected, beyond `end_offsets`, a tombstone that did not delete yet, or behind in a job without key order | `SupersededRecordCheck` compares the unread keys with the saved records from their earliest timestamp on, and refuses the update |
| With dead letters, the plan omitted a record that only lacked an option | The plan is refused at that record |
| An option or a column made a planned dead letter valid | `job update` plans again, and `job add-column` refers to it |
| `job add-column` did not check the history at all | It runs the same check as `job update` |
| A correction replaced a rejected record whose key had moved; no command reads the workers' files | The history check counts a rejected record by its record key |

No order can repair the first path, because the log has the later row. The error offers to pass the record first, a new job, or `accept_loss`.

**Cost.** One more scan of the unread records in such an update, which may pause the job. It compares the first 2 million keys. A history with a rejected record is read twice.

**Test.** `LateKeyMoveTest`.
