package io.epochlog.client.embedded;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the sinks of a job need of its writers. The answers are refreshed each second, so they
 * follow a sink that is added later. Thread-safe.
 */
public final class SinkRequirements {
  private static final Logger LOG = LoggerFactory.getLogger(SinkRequirements.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  private final Supplier<DescribeLogResponse> describeLog;
  private volatile DescribeLogResponse log;

  /** {@code describeLog} waits for the leader's answer. */
  SinkRequirements(DescribeLogResponse log, Supplier<DescribeLogResponse> describeLog) {
    this.describeLog = describeLog;
    this.log = log;
  }

  /** Returns whether a sink's table is right only if all rows of a key are in one vnode. */
  public boolean requiresKeyOrder() {
    return log.getRequiresKeyOrder();
  }

  /** Returns whether every sink that needs key order stops at a key with two vnodes. */
  public boolean canSinksCheckKeyOrder() {
    return !log.getRequiresFixedVnodes();
  }

  /** Returns whether the log knows the key mapping of all its rows, and so can refuse another. */
  boolean isKeyMappingKnown() {
    return !log.getHasUnrecordedKeyMapping();
  }

  /** Returns whether a sink deletes the key of an {@code UPDATE_BEFORE} that ends its commit. */
  public boolean requiresPairedUpdates() {
    return log.getRequiresPairedUpdates();
  }

  /**
   * Like {@link #requiresPairedUpdates}, but waits for the leader to confirm a negative answer. Use
   * it before a segment that ends within an update.
   */
  public boolean fetchRequiresPairedUpdates() {
    if (requiresPairedUpdates()) {
      return true;
    }
    DescribeLogResponse current = describeLog.get();
    log = current;
    return current.getRequiresPairedUpdates();
  }

  /** Returns the current spec, whose key may have been wrapped anew. */
  JobSpec fetchJob() {
    return describeLog.get().getJob();
  }

  /** Repeats {@code startDescribeLog} on {@code loop} until that loop ends. */
  void scheduleRefresh(EventLoop loop, Supplier<CompletableFuture<Response>> startDescribeLog) {
    loop.schedule(
        REFRESH_INTERVAL,
        () ->
            startDescribeLog
                .get()
                .whenComplete(
                    (response, failure) -> {
                      if (failure == null) {
                        log = response.getDescribeLog();
                      } else {
                        LOG.debug(
                            "Keeping the previous list of sinks until the next refresh", failure);
                      }
                      scheduleRefresh(loop, startDescribeLog);
                    }));
  }
}
