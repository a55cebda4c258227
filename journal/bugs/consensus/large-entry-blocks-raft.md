# A Raft entry above one packet waits on links that drop large packets (open)

**Found by** an independent model tester of [the padded reports](lossy-leader-replaced-late.md).

**Symptom.** Three real coordinators dropped each other's packets above 1,300 bytes for 40 s, under a job with offsets of 4 kB. One checkpoint took 32.9 s, until the links healed. Status did not answer meanwhile, and the leader changed. Every row arrived once.

**Cause.** Without an ICMP error, TCP retransmits the same segment for ever. No majority stores the entry, and all later entries follow it. Another leader has the same links.

**Partial fix.** When a replication connection is closed because its peer is silent, the next one sets `TCP_MAXSEG` to 536 bytes. Smaller messages would not suffice, because TCP merges them into full segments, and a small fixed size would cost every healthy cluster. With packets above 1,000 bytes dropped for 25 s between three real coordinators, the longest checkpoint took 25,075 ms before and 3,553 ms after, in one run each on a busy machine. Test: `SmallSegmentTest`.

**Cost.** A follower that was frozen or cut off also gets small segments, until its connection ends.

**Open.** Detecting the silence takes up to about 5 s, for each new leader. Workers and clients have no fallback, because a frozen peer would leave their data connections with small segments.

**A restart during the fault.** An independent model tester of the core showed that a restarted member never joined, and that a second restart stopped the cluster: the first TLS message has 1,410 bytes, and only replication had the fallback. Now every connection between members has it, except those of the padded reports, which detect such links. In one run on a loaded machine, the follower joined after 19 s. `SegmentFallbackTest` fails without the change.

**Way on.** Correct the MTU, or let the kernel search for it. With `net.ipv4.tcp_mtu_probing=1` on the coordinators, the same run had a longest checkpoint of 4.5 s and a median of 17 ms. Each case ran once.

**Expected failure.** `RatisLogTest.commitsALargeEntryWhileEveryLinkDropsLargePackets`. It refuses large requests at the receiver, since dropping packets needs privileges, so it would not notice a fix by a socket option.
