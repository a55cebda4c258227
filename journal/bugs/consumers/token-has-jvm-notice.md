# `sink commit` refused a token after a notice of the JVM

## Found

An independent model tester of other systems' reported faults. With `JAVA_TOOL_OPTIONS` set, the two documented steps loaded 1,000 rows twice.

## Cause

The token is printed to standard error, where the JVM had printed a line too, and the command took both as the token.

## Fix

`sink commit` takes the one line that has the syntax of a position. The documented commands stay as they are.

## Cost

None.

## Test

`ConsumerIT.printsRowsUntilTheyAreCommitted`
