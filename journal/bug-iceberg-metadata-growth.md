# An Iceberg table's metadata grew with the square of its commits

**Found by** a model's review of [the fix for restored catalogs](bug-iceberg-catalog-restore.md), before its release.

**Cause.** That fix kept every metadata file, and each lists all snapshots. By arithmetic, a day of commits at the default interval left about 39 GB instead of 1 GB.

**Fix.** The coordinator sends the retention with each commit, and `MetadataCleaner` deletes a file once it has been replaced for that long before the oldest entry of the metadata log. Counting from that entry, and not from now, leaves 100 commits of slack after an outage or a jump of a clock. The table stores the longest retention of all its sinks. Only tables that a sink has created take part.

A paused sink needs old files to find its progress after an expiry. So the deleting sink records the progress of the others in the table every 50 commits.

| Option | Why not |
|---|---|
| Iceberg's deletion, with a limit derived from the retention | Other writers' commits count toward it, and delete files within the retention |
| A metadata log as long as the retention | It overwrites the user's property, and grows every file |
| List the directory | A renamed table and its successor share it |
| Expire snapshots | Time travel and incremental readers need them |

**Cost.** A catalog backup beyond the retention refers to a deleted file; the error names the way on. A worker whose clock is wrong for over 100 commits can delete files early by that error. One property for each 50 commits within the retention. The kept files still grow with the snapshots, so their total is linear, as in the last release. Files leak if other writers make over 50 commits between two of the sink's. Not timed.

**Test.** `MetadataCleanerTest`.
