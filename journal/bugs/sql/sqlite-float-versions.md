# SQLite took an equal float version for an older one

## Found

An independent model tester. 469 of 1,000 keys kept the first of two rows with one large `float32` version.

## Cause

The stored value was exact, and was compared with the new one's shortest decimal form. A `float64` above 2^53 in an `INTEGER` column had the same fault.

## Fix

Both are compared as floats of the column's type.

## Cost

None.

## Test

`SqlValidRowContract.letsTheLaterOfTwoEqualFloatVersionsWin`
