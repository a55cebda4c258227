# A former primary got the rows of its promoted standby

## Found

An independent model tester of the SQL sinks. After an outage the former primary answered 5 s before the promoted standby, and got all 100,000 rows; the standby stayed at 30,799, and `job wait` succeeded. A former primary that was fenced with `default_transaction_read_only` hung the sink. By reading, a standby that was promoted while the primary ran was never noticed.

## Cause

A claim took the first writable host whose timeline was not below the recorded one, and a confirmation asked only the open connection.

## Fix

`ShardHosts` asks all hosts in parallel, at each claim and each confirmation, over new connections. A confirmation asks the lane's own host too, because a name or a proxy can move while connections stay. The highest timeline wins even if it is read-only. While a claim waits for a silent host, it asks the others again every 0.5 s. The command line's checks take the same way.

That alone still loses rows: the first confirmation on the former primary releases the last minute before the outage, which a lagging standby needs 5 s later. So while another host is unreachable, a host confirms nothing in its first 60 s after a return. Rows are delivered meanwhile.

An independent model tester of this fix broke its first version twice. That timed the 60 s by the probes of the lane's own host, so probes that could not log in stopped all release. And after a pause it trusted the other host's answer from before the pause, which lost 14,815 of 50,000 rows. `ReturnPeriod` now follows the lanes' own connections, and an answer counts for 10 s.

**Left open at first, and [fixed later](silent-host-releases-rows.md):** a promoted standby that no worker reaches. The former primary holds no trace of the promotion, so a dead standby and a promoted one behind a partition give the sink the same answers. Only waiting for every host is safe, and then one dead standby stops all release. The former primary gets rows in that time, and after 60 s the log releases them. Keeping them until disks are short was considered and not built. Every ordinary failover leaves a dead host in the URL, so each would fill the disks, and the rows would still be on the wrong server when `job wait` ends.

## Cost

One more login for each worker and host at each confirmation, and one for each host at a claim of a URL with several. A silent host delays a claim by 0.5 s, and by up to 2 s when it is new. An answer that takes more than 0.5 s counts one confirmation later. With a host down, the retention lasts up to 60 s longer after each start of a worker, and after each 15 s without a connection. Throughput was not measured.

## Test

`PostgresFailoverTest`; `ReturnPeriodTest`; `SinkFailureTest.deliversButConfirmsNothingWhileAFailoverIsSuspected`.
