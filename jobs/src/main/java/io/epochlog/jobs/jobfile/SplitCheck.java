package io.epochlog.jobs.jobfile;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Source;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Refuses, with an {@link InvalidOptionException}, splits in which the sinks could not detect a
 * common key, unless the source shows that they have none.
 *
 * @param rangeCount the number of vnode ranges that the splits share
 */
record SplitCheck(
    ConnectorRegistry connectors,
    JobSpec job,
    int rangeCount,
    List<String> splitIds,
    List<SinkEntry> sinks) {
  private static final String OPTION = "partitioned_by_key";

  /** Checks the splits of a job with a sink that identifies a split by its vnodes. */
  void checkSplitCount() throws IOException {
    int maxSplitCount = countDistinguishableSplits();
    if (splitIds.size() <= maxSplitCount
        || sinks.stream().noneMatch(sink -> checksKeyOrder(job, sink.spec()))) {
      return;
    }

    ConnectorOptions options = connectors.createOptions(job.getSource().getConnector());
    Source source =
        connectors
            .getSourceFactory(options.getType())
            .createSource(
                options,
                Schemas.fromMessage(job.getSchema()),
                job.getVnodeCount(),
                Set.of(InputRequirement.KEY_ORDER, InputRequirement.FIXED_SPLIT_PER_KEY));
    if (!source.isPartitionedByKey()) {
      throw new InvalidOptionException(
          OPTION,
          "a sink can check key order in at most %d splits of this job, which has %d vnodes, but the source has %d splits; submit the job with more vnodes, or give the sink a version_column"
              .formatted(maxSplitCount, job.getVnodeCount(), splitIds.size()));
    }
    Optional<String> conflict = source.findSharedKey(splitIds);
    if (conflict.isPresent()) {
      throw new InvalidOptionException(OPTION, conflict.get());
    }
  }

  /** Returns whether {@code sink} compares the vnodes of a key's rows. */
  static boolean checksKeyOrder(JobSpec job, SinkSpec sink) {
    return KeyOrderChecks.selectCheck(job, sink) == KeyOrderChecks.Check.SINK;
  }

  /** The Nth split of a range rotates its vnodes by N, which repeats after the range's size. */
  private int countDistinguishableSplits() {
    VnodeRange vnodes = new VnodeRange(0, job.getVnodeCount());
    return IntStream.range(0, rangeCount)
        .map(index -> vnodes.getPart(index, rangeCount).getSize() * rangeCount + index)
        .min()
        .orElseThrow();
  }
}
