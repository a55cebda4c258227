# An Avro value within the nesting limit overflowed the stack

**Found by** a CI run on a loaded machine. `AvroFormatTest.refusesMalformedAndOversizedData` failed once with `StackOverflowError`, before the limit of 500 levels was reached.

**Cause.** Converting a value to JSON, and skipping one, took four or more frames for each level. Their size depends on how the JIT compiler has compiled them so far, and here 2,000 frames exceeded the default stack. A worker's threads have the same stack, so a valid record could fail there too; that was not seen.

**Fix.** `AvroWalker` keeps the open records, arrays and maps on the heap, and both uses share it.

**Rejected.** A larger stack, or smaller methods, would still depend on the compiler.

**Cost.** One small object for each record, array or map within an ignored field or a `json` column. Not measured.

**Test.** `AvroFormatTest.readsTheDeepestValueWithoutRecursion`, on a small stack.
