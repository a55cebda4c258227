# Finding an Iceberg sink's progress after other clients change the table

## Problem

The progress is in the summary of the sink's snapshot, and expiry deletes that snapshot. A table property stood in if the oldest retained ancestor had a parent and a higher sequence number. That was wrong in both directions:

- A rollback, a rewrite of manifests and an expiry leave exactly such an ancestor. The sink reported three commits, and the table held two.
- PyIceberg's `RemoveSnapshotsUpdate` clears the parent id of a survivor, so an intact table looked empty.

`TableHistoryTest` has 19 cases. The old rule failed 15.

## Options

| Option | Why not, or why |
|---|---|
| Ignore the missing parent id | Fixes the false stop and widens the silent loss. |
| Tag the last snapshot | The snapshots between the tag and the head still expire. The tag also keeps deleted data on disk. |
| Look for a live file with the commit's sequence number | Survives a rewrite of manifests. A compaction or a delete then looks like a rollback. |
| Compare `total-records` | Another writer's append hides a rollback, and a delete imitates one. |
| Follow the ancestry through the metadata log | Exact, and yields the earlier progress that a rewind needs. The log has 100 files by default. |

The first four were rejected by counterexample, and not built alone. The sink uses the last. It stores the result with the head's snapshot id, so the limit matters only if the sink does not look for 100 commits after an expiry. That statement stays true, so it needs no compare-and-set, which a REST catalog lacks for properties.

Beyond the log, a live file of the last commit proves that the table is intact. An exactly equal row count is accepted too; it can be fooled only if another writer added precisely as many rows as were rolled back, and `_epoch` does not tell them apart. Anything else is undecidable: deleting the last commit's file and rolling it back leave the same files. The sink stops, and the error has the property that lets it go on. "At least as many rows" would have stopped less often, and lost rows silently in a shared table.

## Field ids

Matching by name for each range added a renamed column again. Deriving the mapping from the schema history each time is ambiguous once names are swapped or reused, so it is stored in a property. The history serves only for tables that were written before the property existed.

I expected Iceberg's metadata column names, such as `_file` and `_pos`, to stop the sink, and planned to refuse them. They work. What did stop it for good was a column named like a partition field, or `unit_x20price` beside `unit price`. `NAME` beside `name` went to the same field. With stored ids the table's name is free, so these get a suffix.

Reading the progress refreshes the table. In the middle of a range, that changed the schema under the open writer and threw `ArrayIndexOutOfBoundsException`. A range now keeps the metadata of its start.
