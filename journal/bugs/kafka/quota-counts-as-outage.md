# A Kafka quota counted as an outage

**Symptom.** Under a `consumer_byte_rate` of 1 MiB/s, `job submit` failed with "no answer within 10000 ms". A running job showed that error in 23 of 42 status samples, and a healthy worker was marked as degraded three times.

**Cause.** Above a quota, a broker answers a fetch at once, with no partition and with a delay that the client must keep. The session took the missing partitions for a network error, and its timeout ran through the delay.

**Fix.** That answer, and the whole delay of a connected broker, reset the timeout of each partition that waits for the broker. They also reset the idle timeout of a scan, which would otherwise blame an open transaction after two minutes. A longer timeout was no option, since the delay grows with the ratio of the fetch size to the quota.

**Test.** `QuotaTest`, which failed before the fix. The scan's idle timeout has no test.
