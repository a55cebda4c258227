# An Iceberg table's metadata grew with the square of its commits

**Found by** a model's review of [the fix for restored catalogs](iceberg-catalog-restore.md), before its release.

**Cause.** That fix kept every metadata file, and each lists all snapshots. By arithmetic, a day of commits at the default interval left about 39 GB instead of 1 GB.

**Fix.** The coordinator sends the retention with each task, and `MetadataCleaner` deletes a file once it has left the metadata log and has been replaced for that long. The table stores the longest retention of all its sinks. Only tables that a sink has created take part.

A paused sink needs old files to find its progress after an expiry. So the deleting sink records the progress of the others in the table every 50 commits.

An independent model tester broke the first version three times:

| Symptom | Cause | Fix |
|---|---|---|
| With a dropped job's progress and 43,200 snapshots, no commit, and then the worker exited | The search for that progress parsed 100 files | It ends after 4 MiB or one large file, a commit makes one that fails, and a connection does not repeat it |
| A jump of the clock deleted files within the retention | Ages came from wall clocks | Commits accumulate each batch's age from monotonic time |
| An idle sink's raised retention did not reach a shared table | Only commits stored it | Reads do too. A paused sink does not connect, so the coordinator sends each sink the longest retention of all jobs with the same `uri` and `table`. |

A copy made by `register_table` shares the UUID, and its sink deleted the original's files. The table now records its name, and under another name forgets all earlier files. So does a table with snapshots and no name, since a tester showed the same for a copy of a table from the previous release. A model's review then found three more cases:

| Symptom | Cause | Fix |
|---|---|---|
| A copy of the same name in another catalog, or of a table without snapshots, deleted the original's files | The owner was only a name, and came with the first snapshot | The table records its name and a hash of the catalog's options when it is created. The hash covers every property but those of S3, since an independent model tester selected another catalog by `jdbc.currentSchema`. It collects the hashes, so that two spellings of one catalog do not stop the deletion. |
| A sink's raise replaced a user's higher retention, or its removal, or another sink's raise | A REST catalog applies properties unconditionally | Sinks leave the user's property alone. Theirs has the number in its key, and the highest counts. |
| After a rollback of other writers' commits, a paused sink stopped with "cannot determine" | The recorded progress counted only for descendants of its snapshot | It counts for every snapshot that shares an ancestor with that one, unless a commit of the sink or a cherry-pick lies between. |

**Not fixable.** `register_table` writes only the new catalog's entry, so a copy without commits leaves nothing that the original's sink could read. It is a catalog backup, and outlasts the retention no better. A paused sink of another cluster may not write the table, and has no other way to its sinks. The expected failure is `MetadataCleanerTest.keepsTheFileOfARegisteredCopyWithoutACommit`, which [became an assumption](iceberg-takeover-race.md).

**The default loses no row.** Only metadata files are deleted, and the newest one has every snapshot that no user has expired. `MetadataCleanerTest.keepsTheRowsOfADeletedMetadataFileReadable` recovers a copy from it. Earlier releases deleted these files too, after 100 commits.

| Option | Why not |
|---|---|
| Iceberg's deletion, with a limit derived from the retention | Other writers' commits count toward it, and delete files within the retention |
| A metadata log as long as the retention | It overwrites the user's property, and grows every file |
| Delete nothing by default | That was the first fix. It keeps every copy readable, and has the growth above. |
| List the directory | A renamed table and its successor share it |
| Expire snapshots | Time travel and incremental readers need them |

**Cost.** A catalog backup beyond the retention refers to a deleted file; the error names the way on. One property for each 50 commits within the retention. The kept files still grow with the snapshots, so their total is linear, as in the last release. Files leak if other writers make over 50 commits between two of the sink's. Not timed.

**Tests.** `MetadataCleanerTest`, `TableHistoryTest.continuesOnIntactTable`, `SinkCommitTest.sendsTheLongestRetentionOfTheJobsThatShareTheTable`.
