# Consensus under the coordinator

The coordinator needs a Raft log that commits a checkpoint in a few milliseconds, fails over in
about a second, and stays correct when a member returns with an empty, older or corrupt disk. Ratis
3.3.0 supplies the algorithm and the log format. The rest came from reading its source.

All numbers are from one 32-core virtual machine with ext4 that other jobs kept at a load average
of 10 to 50, with one process for each member, on loopback. They are pessimistic and noisy. The
drivers were throwaway scripts.

## Transport

Sequential commits 25 ms apart, 60 of each size after 10 for warm-up, each JVM pinned to one core.
Three alternating runs, in ms.

| Transport | 80 KB p50 | 80 KB p95 | 200 B p50 | Start to leader, s | RSS, MiB | Threads |
|---|---|---|---|---|---|---|
| Ratis Netty, plaintext | 18.0, 16.3, 17.0 | 50, 31, 27 | 17.3, 15.3, 14.9 | 4.1-4.4 | 180 | 28 |
| Ratis gRPC, plaintext | 19.3, 18.0, 31.4 | 44, 27, 66 | 17.5, 16.0, 25.5 | 4.9-5.1 | 200 | 38 |
| The cluster's `Endpoint`, mutual TLS (chosen) | 23.8, 21.2, 29.4 | 47, 31, 50 | 20.7, 19.0, 24.5 | 6.2-6.9 | 220 | 26 |

An idle leader used 2 to 3% of a core with each. The chosen one is the slowest, and the only one
measured with TLS, so the comparison does not separate the two costs. It was chosen because Ratis's
Netty transport has no TLS at all, and because the safety rules below need to see and reject votes
and replies. It also removes a port, a second TLS setup, and addresses from the replicated state.

## Where the latency is

I expected fsync to dominate. It does not: an 80 KB write with `fdatasync` took 0.9 ms. A commit
passes through about 15 thread hand-offs, and at one commit a second that code stays interpreted
for minutes. Unpinned, with two visible processors, three alternating runs, p50 in ms:

| JVM | 80 KB, first 60 | 200 B, first 60 | `confirmLeadership` | 80 KB after 600 more commits |
|---|---|---|---|---|
| Default | 10.9, 11.5, 10.6 | 10.1, 9.8, 9.3 | 2.6, 2.7, 2.7 | 6.6, 6.4, 6.6 |
| `-XX:CompileThresholdScaling=0.05` | 6.8, 8.0, 7.9 | 6.0, 6.8, 6.7 | 1.5, 1.6, 1.5 | 4.3, 4.5, 6.5 |

The flag is not set: it made the start 0.5 to 2.2 s slower, and p95 was no better (18, 20, 49
against 21, 28, 18). The floor is about 2 ms, so there is headroom in the hand-offs. Submitting to
the division directly removes one of them; its gain was within the noise.

## Failover

Election timeout 500 to 750 ms, one core for each JVM, from the signal to the next leader being ready.

| Fault | Count | Seconds |
|---|---|---|
| SIGKILL | 8 | 0.73 to 1.44 |
| SIGSTOP, before the fix below | 58 | 0.39 to 1.23, and five of 4.1 to 5.6 |
| SIGSTOP | 120 | 0.39 to 1.26, and one of 1.66 |
| `fdatasync` returns EIO on the leader (injected with strace) | 1 | 0.9, and the process exits |
| `pwrite` returns ENOSPC on the leader | 1 | 0.8, and the process exits |
| `fdatasync` hangs on the leader | 1 | 3.1 |

I blamed the outliers on split votes. The cause was a deadlock in the *previous* leader after it
resumed: it steps down holding the server's lock and waits 5 s for its appenders, while one of them
needs that lock to report a higher term. `FollowerLink.reportFollowerTerm` now reports it without the
lock. An appender that is building a snapshot chunk at that moment can still cause the delay.

No needless election occurred with three members and seven busy loops on two cores (45 s of
commits), or in an idle cluster of ten JVMs on two cores (about 70 s).

## Leadership transfer

A leader that is closed asks its most advanced follower to start an election. That election has no
pre-vote, which is where a candidate learns the vote tokens (below), so by the code its votes would be
refused. The successor therefore fetches the tokens with `GET_TERM` first. They still predate the
election, which is all that safety needs. The time saved was not measured.

## Returning with a lost disk

| Option | Verdict |
|---|---|
| Ratis's rule: ignore votes from empty logs | Misses older and half-refilled disks, and blocks one intact member from refilling two empty ones. Bypassed. |
| A disk id | Does not detect a rollback |
| Vote only after catching up from a leader | The leader may be stale, and a restart of all members has none |
| Ask the peers at each start, then act as if holding the highest term and entry reported | Chosen (`JoinRule`) |

The term goes into Ratis's term file before Ratis starts, so that file needs no checksum. The entry
becomes a lower bound on every candidate (`VoteGuard`), so a member can vote before it has caught up.

The price is availability: with one of three down, a second that restarts waits. A live leader's
answer is not enough, because the member may have formed a newer majority with the silent one, and
a rollback would hide that. The operator's `force-join` file is ignored if it predates the start,
because a forgotten one would otherwise fire at the first slow peer.

Five members need more than an intersecting quorum. A forgotten *uncommitted* acknowledgement can
still complete a commit, so the leader must be among those that answer, and it first discards the
old match index. A forgotten vote can still complete an election, so peers that answer invalidate
elections in progress (vote tokens). That last race has a unit test only.

A torn tail and a flipped bit look alike in a segment. Guessing from zeroed sectors fails on commands
that contain zeros. The unsynced `commit-marker` decides instead, at the cost of one 24-byte write
for each commit, and it also reveals deleted segments.

## Other behaviour of Ratis 3.3.0 that is worked around

| Found in the source | Answer |
|---|---|
| A `LINEARIZABLE` read skips the heartbeat if that commit index was confirmed before, so an idle, replaced leader answers | `LeadershipConfirmer` |
| A match index never decreases | `FollowerLink` |
| No directory is ever synced, nor an installed snapshot | `RaftDirectory.syncLogDirectory`, `SnapshotStore` |
| A leader checks its majority only after a timeout without events, and never checks its own disk | `LeaderMonitor` |
| A request without a previous entry lets the follower commit one unchecked entry | `RatisTransport.limitCommitIndex` |
| Most torn tails and any gap stop the start | `LogRepair` |
| A pause of 60 s closes the server; a leader that lost its majority is no candidate for 10 s | `RatisProperties` |
| `takeSnapshot` blocks the state machine | `SnapshotScheduler` |

These depend on Ratis internals, so an upgrade needs the source read again.

## Checks

- Real processes under load, with a snapshot about every 80 commands, took 194 random faults (kill,
  freeze, wipe, rollback, flipped bit) on one, two or all members of groups of three and five. A
  running hash of the 49,073 acknowledged commands never diverged, and the group recovered each time.
- Disabling the wait for peers, the minimum entry, or the match index reset each fails its test in
  `DiskLossTest`.
- strace on a follower shows one `fdatasync` for each commit, and a directory `fsync` after a segment roll.
- Not tested: real power loss. Torn tails were written by hand.
