# A new job is refused if neither side checks its key order

## Problem

A keyed plug-in sink without `KeyOrderCheckingSink` relied on its input, as a sharded sink does. An embedded writer's own mapping, or a plug-in source that never sees `FIXED_SPLIT_PER_KEY`, then had no check at all.

The Javadoc of 0.3.0 obliged a source that can fail a requirement to override `createSource` and enforce it. Its manual listed that method as optional, with the default "no check", and accepted `partitioned_by_key` as the user's promise. It asked no check of a sink. So these plug-ins followed the manual, and the gap is the product's.

## Options

They were compared by reasoning, and only the last was built.

| Option | Problem |
|---|---|
| The worker checks for the sink | It needs every key's position, atomically with a store that it cannot write |
| The worker stops the sink at an unproven epoch | The rows are saved by then, and every embedded job of 0.3.0 with such a sink would stop |
| Treat the sink as sharded | It would ignore the barriers of an external log, which it can follow |
| Refuse before a row is saved | New jobs of these kinds need an upgrade step |

The command line refuses the source, and marks the sink in its spec. The coordinator refuses to prepare an unproven checkpoint under a marked sink.

## What remains

Jobs of earlier releases must go on, and their rows are stored under a mapping that nobody recorded. They stay unchecked. A source that overrides the method, or returns true from `isPartitionedByKey`, is trusted to keep that contract.

## A failed attempt: no exemption for the logs of earlier clients

With `KeyMappings.isExempt` limited to checkpoints without a mapping, an upgraded writer must prove its mapping in an old log too. The expected failure for a sink without a check then passed. But `logOfAnEarlierClientKeepsItsOwnMappingUnderShards` and `logOfAnEarlierClientKeepsTheFlinkMappingThatItHasRecorded` failed: a correct application with its own mapping is refused at its first checkpoint after the upgrade. It has no way on, because the library's mapper would move its keys to other shards.

A stricter rule also says nothing about the old rows. A new run can prove its own mapping, and that can still differ from the one that nobody recorded. Only a search of the other shards for each key would show that.
