# Blob nodes that started late released the retention

**Finder:** an independent model tester of the core.

**Symptom.** After a restart of the whole cluster, six of nine blob nodes started 3 s after the leader. A retention of 36 h fell to about 25 s, and a restore ended with 16,136 of 140,608 rows.

**Cause.** A new leader knows only the space of the nodes that have reported to it, and after 1.5 s took that for the capacity.

**Fix.** `AbsentNodes` holds back early releases for up to 10 minutes while a node with replicas has not been usable in this term. The tester's script then kept all 146,160 rows.

**Cost.** If such a node never returns and space is short, the job is throttled for that time after each change of leader, until repair has replaced the node's replicas.

**Test.** `ShortDisksTest.keepsALongRetentionUntilANewLeaderHasHeardFromEveryNodeWithReplicas`.
