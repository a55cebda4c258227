# Finding and stopping the nodes of a local cluster

**Problem.** `cluster up` exits and leaves its nodes running, so a later command knows them only from
files. A pid file alone is unsafe: after a reboot the pid can belong to another process, which
`cluster down` would then kill.

**Decision.** A pid counts as a node only if that process's arguments contain the node's configuration
file. A zombie has no arguments, so it counts as stopped. The class path goes into an argument file,
which keeps the command line short enough for `ProcessHandle` to read it whole.

**Wrong guess.** The first version took "the arguments no longer match" to mean "has exited". The first
run of `CommandLineIT` found a coordinator still alive just after `cluster down` had returned. The likely
cause is that a process loses its arguments before its last thread ends. `down` now also waits up to
2 s for the process itself, and a start waits up to 2 s for the node's ports.

**Readiness** has two steps. The node creates a file once it listens, which needs no quorum, so
`start-node` works on a cluster that is completely down. `cluster up` then also waits until the leader
reports every node. The leader's report alone is not enough, because it can still describe the previous
run of a node that was restarted quickly.

**Ports** follow the order in which nodes were created, and that order is stored. Fixed ranges for each
role would limit how 20 nodes can be divided among the roles within 100 ports.
