package io.epochlog.coordinator.term;

import static io.epochlog.coordinator.state.Refusals.require;
import static io.epochlog.core.text.Quantities.formatByteSize;

import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.MetadataSize;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetStatusResponse;
import java.util.Optional;

/**
 * Keeps the metadata within the coordinators' heap, at one moment. Jobs are refused at the limit,
 * and blobs get what the jobs leave. The leader applies it and the state machine does not, because
 * heaps can differ. It never refuses a commit or a drop.
 */
public final class MetadataBudget {
  private static final int LIMIT_PER_MIN_BLOB_BYTES = 8;

  /** Retention yields before writers are throttled, and leaves space for new jobs. */
  private static final double RETENTION_FRACTION = 0.8;

  /** A job with at most this fraction of an equal part of the blobs is left alone. */
  private static final int EQUAL_PART_PER_EXEMPT_PART = 8;

  private static final String HEAP_ADVICE = "give every coordinator a larger heap (-Xmx)";

  private final ClusterState state;
  private final long limitBytes;
  private final long jobBytes;
  private final long maxBlobCount;

  /** Measures the state of {@code term}. */
  public MetadataBudget(Term term) {
    state = term.getState();
    limitBytes = term.getOptions().metadataLimitBytes();
    jobBytes = MetadataSize.estimateJobBytes(state);
    maxBlobCount =
        Math.max(limitBytes - jobBytes, limitBytes / LIMIT_PER_MIN_BLOB_BYTES)
            / MetadataSize.BYTES_PER_BLOB;
  }

  public long getMaxBlobCount() {
    return maxBlobCount;
  }

  /**
   * Adds the sizes to {@code status}, and the time until {@code blobsPerSecond} reach the limit.
   */
  public void describeUsage(double blobsPerSecond, GetStatusResponse.Builder status) {
    long blobCount = state.getBlobs().getBlobCount();
    status
        .setMetadataLimitBytes(limitBytes)
        .setMetadataUsedBytes(jobBytes + blobCount * MetadataSize.BYTES_PER_BLOB);
    if (blobsPerSecond > 0) {
      status.setSecondsToMetadataLimit(
          Math.round(Math.max(0, maxBlobCount - blobCount) / blobsPerSecond));
    }
  }

  /** Refuses a change that adds {@code addedBytes} beyond the limit. */
  public void checkAddition(long addedBytes) {
    long blobBytes =
        Math.max(
            (long) state.getBlobs().getBlobCount() * MetadataSize.BYTES_PER_BLOB,
            limitBytes / LIMIT_PER_MIN_BLOB_BYTES);
    require(
        jobBytes + blobBytes + addedBytes <= limitBytes,
        ErrorCode.FAILED_PRECONDITION,
        "the coordinators have %s for metadata: %d jobs take %s, blobs %s, and this change needs %s; drop finished jobs, give small jobs 'vnodes: 256', or %s",
        formatByteSize(limitBytes),
        state.getLogs().size(),
        formatByteSize(jobBytes),
        formatByteSize(blobBytes),
        formatByteSize(addedBytes),
        HEAP_ADVICE);
  }

  /** Returns whether {@code log} should release rows beyond its default retention. */
  public boolean needsRelease(LogState log) {
    return state.getBlobs().getBlobCount() > RETENTION_FRACTION * maxBlobCount && !isExempt(log);
  }

  /** Returns why {@code log} may take no more rows, if that is so. */
  public Optional<String> findThrottlingCause(LogState log) {
    return state.getBlobs().getBlobCount() <= maxBlobCount || isExempt(log)
        ? Optional.empty()
        : Optional.of(
            "the job takes no rows, because it holds %d blobs and the coordinators have memory for %d of all jobs; let its sinks catch up, drop finished jobs, or %s"
                .formatted(countBlobs(log), maxBlobCount, HEAP_ADVICE));
  }

  private boolean isExempt(LogState log) {
    return countBlobs(log) <= maxBlobCount / state.getLogs().size() / EQUAL_PART_PER_EXEMPT_PART;
  }

  private int countBlobs(LogState log) {
    return state.getBlobs().getLogBlobs(log).getBlobCount();
  }
}
