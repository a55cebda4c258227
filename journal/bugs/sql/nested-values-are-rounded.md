# Array elements and text forms were rounded without a rejection

**Found by** an independent model tester of queries and SQL sinks. 8 of 8 altered values were stored, such as `12.345` in `money`, `[1.005]` in an array of a domain, and `16777217` in `real`. A ragged array became `{}`.

**Cause.** The check needed a modifier on the column's own type, and a listed name.

**Fix.** `PostgresType` resolves domains, elements and fields recursively, and `TextInputCheck` applies one rule to each scalar. A composite value is split by a temporary row type of texts. `ArrayLiterals` checks the dimensions and surrogates, and takes the delimiter and the JSON types from the element type. Types of extensions are not checked.

**The first fix was incomplete.** An independent model tester of the connectors stored 9 more altered values: nanoseconds, which moved `23:59:59.9999999` to the next day, an offset in a `time`, the bounds of ranges, and a duplicate key in a composite's `jsonb`. The check had compared a value only with the same type without its modifier, and had not descended into ranges. It now does, and looks for digits below a microsecond in the text. In an `interval` it checks the fractions of years, seconds and smaller units; those of the units between are still rounded to a microsecond.

**Rejected or failed.** Comparing a float with its shortest form would reject valid spellings, such as `%.17g` or a float32 that was widened. The server selects only the texts that differ from it, and the sink compares those with the float's exact value.

**Cost.** One more query for each scalar within such a column. Not measured.

**Test.** `NestedValueTest.storesOnlyExactValues`
