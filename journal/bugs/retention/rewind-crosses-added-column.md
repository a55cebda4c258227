# A rewind across `job add-column` erased a column that the table already had

## Found

An independent model tester of the operator's tools. An `upsert` table had a filled column outside the schema. After that column was added to the job, a restore and a rewind set it to null in all 1,000 rows.

## Cause

The retained rows were delivered under the present schema. Their first delivery had not touched the column.

## Fix

An added column starts a version of the [option history](rewind-crosses-sink-update.md), and lost rows are delivered with the schema of their first commit. Leaving out the column for every block that lacks it was rejected: the backlog is documented to have null there, and every connector would need a mask of columns.

## Cost

As for the options. It needs the finalization. An Iceberg sink has no history, so an appended row gets null in the column.

## Test

`OptionHistoryTest.replaysWithoutAnAddedColumnInARenamedTable`, `RewindAcrossChangesIT`
