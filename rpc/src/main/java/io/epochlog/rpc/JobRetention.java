package io.epochlog.rpc;

import io.epochlog.rpc.proto.JobSpec;
import java.time.Duration;

/** How long a job keeps committed rows. */
public final class JobRetention {
  /** Applies to a job that sets no retention. */
  public static final Duration DEFAULT_DURATION = Duration.ofSeconds(60);

  private JobRetention() {}

  /** Returns the retention of {@code job}. */
  public static Duration getDuration(JobSpec job) {
    return job.hasRetentionMs() ? Duration.ofMillis(job.getRetentionMs()) : DEFAULT_DURATION;
  }
}
