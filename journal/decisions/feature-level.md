# A replicated feature level replaces the stop for each upgrade

## Problem

Every upgrade stopped the cluster. Commands are validated while they are applied, so a fixed check changes the result of an old Raft entry, and protobuf ignores unknown fields. Members of two releases would diverge without an error.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Where do nodes advertise their range? | In heartbeats and Raft responses. An absent version means 0.3.0, the only release that passes the handshake without one. | In the transport's hello. The leader would have to map connections to nodes, and the simulator has no hello. |
| Where are the versions kept? | In the leader's memory. Finalizing needs every registered node to be up. | In the node records. A 0.3.0 leader would not update them at a downgrade. |
| Where is the level stored? | As the snapshot's format version, which 0.3.0 already checks. | In a new field, which 0.3.0 would ignore. |
| How does a connector learn of a raise? | The raise ends every generation, so the level is constant for a `Source` or `Sink`. It travels in `ConnectorOptions`, which leaves the plug-in interfaces unchanged. | A callback. Each connector would have to change formats within a transaction. |
| How is an old coordinator refused? | It exits at the unknown command or snapshot, with 0.3.0's own message. | Refusing its Raft requests. It would keep running, and only report that it waits for its peers. |
| At which level does a cluster start? | The newest, if all coordinators support it. The join rule has made each of them answer the first leader. | Always the newest. A 0.3.0 member would exit at the first entry. |

## Traps

- A worker can be downgraded between the leader's check and the commit. Its held poll would then return assignments of the new level, so the version is checked again at the answer.
- A worker reused its `Source` across generations if the options were equal. The level is now compared too.
- A 0.3.0 leader copies unknown request fields into Raft entries. Apply logic must branch on the level, and not on the presence of a field.
- Ending generations is not optional: with the planted fault `keep-writers-after-raise`, upgrade seed 2 commits a checkpoint of an old-level writer.

## The replay test

One log of a real cluster would reach few refusals and rewinds. Instead a patch records the commands of 0.3.0's coordinator tests and of 60 simulator seeds. The unpatched release replays them, and stores each result and a checksum of each snapshot. The file has 0.9 MB and all 31 command kinds. Error messages are not compared, because they are not part of the state.

## What stayed

`StoreIdentity`'s five-argument constructor is plug-in API of 0.3.0. Attempts without prepared checkpoints are in stored logs. A checkpoint report without a start position looked like a fallback for old workers, but the leader's warm-up and the light benchmark workers send none.
