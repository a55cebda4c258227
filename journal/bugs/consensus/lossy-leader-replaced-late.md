# A lossy leader was replaced late

**Finder:** the simulator, after which its deadline had been raised from 9 to 25 s; and an independent model tester, whose leader dropped only large packets and cost 4.1 and 7.7 s.

**Cause.** Seven reports a second can all escape a loss of 3% for several seconds. Reports were also smaller than a packet, so they passed a link on which Raft's appends did not.

**Fix.** Each periodic report and its response are padded to 9,000 bytes, and three small round trips follow. They are small because TCP repairs most losses within a longer message without a timeout. The deadline is 9 s again.

**Failed attempt.** The further round trips alone left 13 of 300 seeds late: a fast one replaced the slow sample before the next tick saw it. The leader now looks at the longest of the last second or two.

On real processes, at a load average of 110, a leader that dropped large packets was replaced after 0.6 s (outbound) and 1.2 s (inbound), and one with 3% loss after 4.4 and 4.5 s.

**Cost.** Four times the reports, and about 130 kB/s on each link of the leader. A link between the leader and a worker that drops only large packets is not examined.

**Regression.** If all links between coordinators dropped large packets, the padding blocked the connection of the small reports too, and every member counted the others as cut. An independent model tester saw six elections in 25 s and checkpoints of 4.3 s, where `f5ba216e` ran a small job undisturbed.

The padded report now has its own connections (`PaddedReportSender`), and counts only as a round trip. Such a link is therefore slow, and the leadership moves only to a member with faster links. On real processes, at a load average above 100, the tester's script had no election and checkpoints of at most 258 ms. A leader that alone dropped large packets was replaced after 1.9 s (inbound). The outbound case ran only in the simulator, because the machine's load moved that leader first.

Such a group still cannot replicate a larger entry: another model tester saw a job with 4 kB of offsets wait until the links healed.

This costs one thread and one more report in each interval. Like any slow link, it moves no leader in the first 5 s of its term, or 20 s if it is busy.

**Tests.** `DegradationDeadlineTest.replacesALeaderThatLosesThreePercentOfItsPacketsWithinNineSeconds`, `replacesALeaderThatDropsOnlyLargePackets`, `keepsTheLeaderIfEveryLinkDropsLargePackets`; `DegradedLeadership`.
