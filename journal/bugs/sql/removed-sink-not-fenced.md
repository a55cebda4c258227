# A removed sink was never fenced in its target

**Found by** a model's review of the code.

**Symptom.** A reader of a removed sink that was frozen kept its locks, and could commit old values over those of a
new sink in the same table.

**Cause.** Generations and session names belong to one sink id, so a successor fenced and evicted only its own readers.

**Fix.** A lane's assignment names the removed and replaced sinks whose table had the same name. Before its first claim
in a store, a SQL sink ends their sessions and raises the generation of their progress beyond any reader's.

An independent model tester found that the first version stopped a sink on another role's table of the same name, with
"permission denied". A name without a schema is now resolved before the comparison, and a missing right stops only a sink that
continues from that progress.

**Cost.** A first claim has one update for each former sink, of which the last 16 removed and 16 dropped ones are
named.

**Test.** `SqlSuccessionContract.fencesAFrozenReaderOfARemovedSink`.

Two remaining cases have [their own entry](ended-sink-still-commits.md).
