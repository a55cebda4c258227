# A column named `_seq` replaced a printed row's position

## Found

An independent model tester of the consumers. `consume` printed the key twice, and a JSON parser kept the column.

## Cause

The position fields had fixed names, and nothing compared them with the columns.

## Fix

`consume` and `log rows` refuse such a schema before the first row, and name the new option `--position-prefix`. Renaming either field silently would mislead a program that reads it. Refusing the job would stop `LogReader` applications, which have no such conflict.

## Cost

A script for such a job needs the option.

## Test

`RowIdentityIT.keepsPositionFieldsApartFromColumnsOfTheirNames`
