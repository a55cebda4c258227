# A column that was added before the first claim never reached an existing table

## Found

An independent model tester of the connectors. The database was down from the submission until after `job add-column`, and the sink then stopped at the missing column.

## Cause

The sink took the schema of its first claim for the submitted one, whose columns an existing table must have.

## Fix

`job submit` records the schema's size, and each claim says how many columns were added since. A job that an earlier release submitted gets that record at its first later addition, which an independent model tester of the upgrade found missing.

## Cost

The job has the new field `initial_column_count`. A sink that is added later also adds those columns to an existing table, where it used to stop.

## Test

`SqlValidRowContract.addsAColumnThatTheJobGainedBeforeTheFirstClaim`
