# An Iceberg table's metadata grew with the square of its commits

**Found by** a model's review of [the fix for restored catalogs](bug-iceberg-catalog-restore.md), before its release.

**Cause.** That fix kept every metadata file, and each lists all snapshots. By arithmetic, a day of commits at the default interval left about 39 GB instead of 1 GB.

**Fix.** The coordinator sends the retention with each task, and `MetadataCleaner` deletes a file once it has left the metadata log and has been replaced for that long. The table stores the longest retention of all its sinks. Only tables that a sink has created take part.

A paused sink needs old files to find its progress after an expiry. So the deleting sink records the progress of the others in the table every 50 commits.

An independent model tester broke the first version three times:

| Symptom | Cause | Fix |
|---|---|---|
| With a dropped job's progress and 43,200 snapshots, no commit, and then the worker exited | The search for that progress parsed 100 files | It ends after 4 MiB or one large file, a commit makes one that fails, and a connection does not repeat it |
| A jump of the clock deleted files within the retention | Ages came from wall clocks | Commits accumulate each batch's age from monotonic time |
| An idle sink's raised retention did not reach a shared table | Only commits stored it | Reads do too. A paused sink does not connect, so its raise applies when it resumes. |

A copy made by `register_table` shares the UUID, and its sink deleted the original's files. The table now records its name, and under another name forgets all earlier files. So does a table with snapshots and no name, since a tester showed the same for a copy of a table from the previous release. A copy without commits, or of the same name in another catalog, leaves no trace, as with Iceberg's own deletion.

| Option | Why not |
|---|---|
| Iceberg's deletion, with a limit derived from the retention | Other writers' commits count toward it, and delete files within the retention |
| A metadata log as long as the retention | It overwrites the user's property, and grows every file |
| List the directory | A renamed table and its successor share it |
| Expire snapshots | Time travel and incremental readers need them |

**Cost.** A catalog backup beyond the retention refers to a deleted file; the error names the way on. One property for each 50 commits within the retention. The kept files still grow with the snapshots, so their total is linear, as in the last release. Files leak if other writers make over 50 commits between two of the sink's. Not timed.

**Test.** `MetadataCleanerTest`.
