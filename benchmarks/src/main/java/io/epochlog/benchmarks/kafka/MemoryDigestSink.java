package io.epochlog.benchmarks.kafka;

import io.epochlog.connector.digest.DigestAccumulator;
import io.epochlog.connector.digest.VnodeDigest;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Keeps digests and offsets in memory. */
final class MemoryDigestSink implements ConsumerSink {
  private final VnodeRange vnodes;
  private final DigestAccumulator accumulator;
  private final Map<Integer, Long> offsets = new HashMap<>();

  MemoryDigestSink(VnodeRange vnodes) {
    this.vnodes = vnodes;
    accumulator = new DigestAccumulator(vnodes);
  }

  @Override
  public long readOffset(int partition) {
    return offsets.getOrDefault(partition, 0L);
  }

  @Override
  public void addRows(RowBatch rows) {
    accumulator.addRows(rows);
  }

  @Override
  public void commitRows(Map<Integer, Long> nextOffsets) {
    offsets.putAll(nextOffsets);
  }

  @Override
  public void finishRun(Consumer<ClientEvent> events) {
    List<VnodeDigest> digests =
        IntStream.range(vnodes.start(), vnodes.end()).mapToObj(accumulator::takeDigest).toList();
    events.accept(
        new ClientEvent.Digests(
            vnodes.start(),
            digests.stream().mapToLong(VnodeDigest::rowCount).toArray(),
            digests.stream().mapToLong(VnodeDigest::digest).toArray()));
  }
}
