package io.epochlog.simulation;

import io.epochlog.blob.BlobServerOptions;
import io.epochlog.client.memory.MemoryBudget;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.writer.BufferOptions;
import io.epochlog.client.writer.UploadOptions;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.simulation.model.Draws;
import io.epochlog.worker.WorkerOptions;
import io.epochlog.worker.source.SourceOptions;
import java.time.Duration;

/** The options of each role. Sizes are tiny, so that a few rows reach every limit. */
record NodeSettings(CoordinatorOptions coordinator, BlobServerOptions blob, WorkerOptions worker) {
  static NodeSettings drawSettings(Draws draws) {
    return new NodeSettings(
        drawCoordinatorOptions(draws),
        drawBlobOptions(draws),
        new WorkerOptions(
            new SourceOptions(
                draws.drawMagnitude(1, 100),
                Duration.ofMillis(20),
                Duration.ofMillis(500),
                Duration.ofMillis(300),
                Duration.ofSeconds(1),
                SourceOptions.DEFAULT.memoryBytes()),
            drawBufferOptions(draws),
            drawUploadOptions(draws),
            drawReaderOptions(draws)));
  }

  /**
   * A probe of a blob node has the size of a full append, so {@code appendBytes} must suit the
   * rows.
   */
  static NodeSettings createWithProductionTimeouts(
      SourceOptions sources, BufferOptions buffers, int appendBytes, ReaderOptions readers) {
    UploadOptions defaults = UploadOptions.DEFAULT;
    UploadOptions uploads =
        new UploadOptions(
            appendBytes,
            defaults.lingerDelay(),
            defaults.appendTimeout(),
            defaults.minHedgeDelay(),
            defaults.maxHedgeDelay(),
            defaults.maxBlobBytes(),
            defaults.maxBlobAge(),
            defaults.maxSegmentsPerBlob());
    return new NodeSettings(
        CoordinatorOptions.DEFAULTS,
        createProductionBlobOptions(),
        new WorkerOptions(sources, buffers, uploads, readers));
  }

  private static CoordinatorOptions drawCoordinatorOptions(Draws draws) {
    CoordinatorOptions defaults = CoordinatorOptions.DEFAULTS;
    return new CoordinatorOptions(
        defaults.tickInterval(),
        // From the periods of a small cluster to those of a large one.
        new PollTimeouts(Duration.ofMillis(draws.drawMagnitude(10, 1000))),
        defaults.readerPollTimeout(),
        defaults.workerTimeout(),
        defaults.blobNodeTimeout(),
        draws.drawMillis(2000, 5000),
        draws.drawMillis(2000, 10_000),
        defaults.rebalanceDelay(),
        draws.drawMillis(1500, 5000),
        draws.drawMillis(200, 5000),
        defaults.metadataLimitBytes());
  }

  /** The nodes of all parallel seeds share one heap, so each keeps fewer recent appends. */
  private static BlobServerOptions createProductionBlobOptions() {
    BlobServerOptions defaults = BlobServerOptions.DEFAULTS;
    BlobServerOptions.Reads reads = defaults.reads();
    return new BlobServerOptions(
        defaults.capacityBytes(),
        defaults.reserveBytes(),
        defaults.appends(),
        new BlobServerOptions.Reads(
            reads.tailConcurrency(),
            reads.backgroundConcurrency(),
            reads.maxBackgroundBytes(),
            reads.maxQueueLength(),
            reads.maxQueueWait(),
            reads.maxReplyBytes(),
            256 << 10),
        defaults.maintenance());
  }

  private static BlobServerOptions drawBlobOptions(Draws draws) {
    return new BlobServerOptions(
        Long.MAX_VALUE,
        0,
        new BlobServerOptions.Appends(
            draws.drawInt(1, 4),
            draws.drawMagnitude(20_000, 1_000_000),
            draws.drawMillis(100, 10_000),
            Duration.ofSeconds(1)),
        new BlobServerOptions.Reads(
            draws.drawInt(1, 4),
            draws.drawInt(1, 2),
            draws.drawMagnitude(100, 100_000),
            draws.drawMagnitude(2, 100),
            Duration.ofSeconds(2),
            draws.drawMagnitude(5000, 1_000_000),
            16 << 10),
        new BlobServerOptions.Maintenance(
            Duration.ofMillis(250),
            draws.drawInt(1, 2),
            draws.drawMagnitude(500, 50_000),
            1 << 20,
            draws.drawMillis(3000, 10_000)));
  }

  private static BufferOptions drawBufferOptions(Draws draws) {
    int minPendingBytes = draws.drawMagnitude(500, 100_000);
    return new BufferOptions(
        draws.drawMagnitude(100, 10_000),
        draws.drawInt(1, 4),
        draws.drawMagnitude(100, 1_000_000),
        draws.drawMagnitude(1000, 10_000_000),
        minPendingBytes,
        4L * minPendingBytes,
        draws.drawMagnitude(8, 10_000));
  }

  private static UploadOptions drawUploadOptions(Draws draws) {
    UploadOptions defaults = UploadOptions.DEFAULT;
    return new UploadOptions(
        draws.drawMagnitude(100, 100_000),
        defaults.lingerDelay(),
        draws.drawMillis(1000, 5000),
        defaults.minHedgeDelay(),
        defaults.maxHedgeDelay(),
        draws.drawMagnitude(1000, 1_000_000),
        draws.drawMillis(500, 4000),
        draws.drawMagnitude(1, 100));
  }

  private static ReaderOptions drawReaderOptions(Draws draws) {
    ReaderOptions defaults = ReaderOptions.DEFAULT;
    long blockBytes = draws.drawMagnitude(2000, 2_000_000);
    // From about ten connections, which makes sink tasks take turns.
    long connectionBytes = (long) draws.drawMagnitude(8, 1000) << 20;
    return new ReaderOptions(
        new MemoryBudget.ReadPart(
            connectionBytes, blockBytes, blockBytes, blockBytes / 2, blockBytes / 2),
        draws.drawMagnitude(1, 10_000),
        draws.drawMagnitude(1, 64),
        draws.drawMagnitude(100, 100_000),
        draws.drawMillis(10, 1000),
        draws.drawMillis(1000, 5000),
        Duration.ofSeconds(1),
        draws.drawMillis(1000, 4000),
        defaults.errorDelay(),
        defaults.maxRetryDelay(),
        Duration.ofSeconds(2),
        defaults.reportInterval());
  }
}
