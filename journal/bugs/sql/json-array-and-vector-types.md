# `json[]` rejected a duplicate key, and `increment` stopped at `int2vector`

**Found by** an independent model tester of the connectors.

**Cause.** The parser that splits a JSON array refused duplicate keys, which only `jsonb` loses, and called the value "not an array". `array_agg` treats `int2vector` and `oidvector` as arrays, but the expression for a column's last value did not.

**Fix.** Only an element of `jsonb` is checked for duplicate keys. The two vector types are aggregated as text, like arrays.

**Cost.** An object in a `jsonb[]` is parsed twice. Not timed.

**Test.** `NestedValueTest.storesOnlyExactValues`, `keepsTheLastValueOfAVectorType`
