package io.epochlog.coordinator.consensus.ratis;

import io.epochlog.coordinator.consensus.RaftOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** States each Ratis setting that the coordinator depends on. */
final class RatisProperties {
  private RatisProperties() {}

  static RaftProperties createProperties(Path storageDirectory, RaftOptions options) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new RatisRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
    // Snapshots are taken by SnapshotScheduler, because Ratis's own block the state machine.
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, false);
    // No request is ever retried under its call id.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
    // LeaderSession enforces the limit; a command that Ratis refused would only be a second error.
    RaftServerConfigKeys.Write.setElementLimit(properties, Integer.MAX_VALUE / 2);
    RaftServerConfigKeys.Write.setByteLimit(
        properties, SizeInBytes.valueOf(2L * RaftOptions.MAX_PENDING_BYTES));
    setTimeouts(properties, options);
    setLogProperties(properties, options);
    return properties;
  }

  private static void setTimeouts(RaftProperties properties, RaftOptions options) {
    // GroupMonitor starts the elections and ends a leadership, long before these timeouts do.
    TimeDuration minimum = convertDuration(options.getFallbackTimeout());
    TimeDuration maximum =
        convertDuration(options.getFallbackTimeout().multipliedBy(3).dividedBy(2));
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, minimum);
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, maximum);
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, minimum);
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, maximum);
    RaftServerConfigKeys.LeaderElection.setPreVote(properties, true);
    // The delay between attempts to reach a follower that is down.
    RaftServerConfigKeys.Rpc.setSleepTime(
        properties, convertDuration(options.electionTimeout().dividedBy(5)));
    // By default a leader that lost its majority is no candidate for 10 s, even with the best log.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, minimum);
    // By default a server closes itself permanently after a pause of 60 s.
    RaftServerConfigKeys.setCloseThreshold(properties, convertDuration(Duration.ofDays(36_500)));
  }

  private static void setLogProperties(RaftProperties properties, RaftOptions options) {
    RaftServerConfigKeys.Log.setUnsafeFlushEnabled(properties, false);
    RaftServerConfigKeys.Log.setAsyncFlushEnabled(properties, false);
    // By default each commit is followed by an entry that records it, at the cost of another fsync.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // RaftMember handles one request at a time, so appends never overlap.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    RaftServerConfigKeys.Log.setSegmentSizeMax(
        properties, SizeInBytes.valueOf(options.segmentBytes()));
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf(256 << 10));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 1);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(RaftOptions.MAX_ENTRY_BYTES + 8));
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(RaftOptions.MAX_ENTRY_BYTES));
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf(1 << 20));
  }

  private static TimeDuration convertDuration(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
