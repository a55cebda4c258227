# Nodes of two releases formed one cluster

**Finder:** an independent model tester of the upgrade.

**Symptom.** The deployment page described a rolling upgrade and the changelog a full stop. In a rolling upgrade from 0.1.0, new workers under an old leader left every sink at `starting`, with no error. It would now be worse: many commands have fields that decide their result, and a coordinator that ignores them diverges.

**Fix.**
- A hello carries a node protocol version, in the call id that earlier releases set to 0 and never read. A client refuses an earlier server. A server refuses the requests that only nodes send, if they come from an earlier release.
- Log entries and snapshots have format version 3, so an earlier coordinator refuses them.

**Rejected.** Raising the version in the frame header. That would also refuse the Flink jars and command lines of earlier releases, which are upgraded after the cluster.

**Cost.** There is no rolling upgrade to this release, and no downgrade from it.

**Test.** `MixedReleasesTest`.
