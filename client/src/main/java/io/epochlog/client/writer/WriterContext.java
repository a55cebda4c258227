package io.epochlog.client.writer;

import io.epochlog.client.blob.BlobClient;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The loop, connections and memory that a process's writers share across jobs and generations. */
public final class WriterContext {
  final Endpoint endpoint;
  final CoordinatorCaller coordinator;
  final BlobClient blobClient;
  final WorkerIdentity worker;
  final RandomGenerator random;
  final BufferOptions bufferOptions;
  final UploadOptions uploadOptions;
  final EncoderPool encoders;
  final SlowReplicaPolicy replicaPolicy;
  final BlobNodeReporter blobNodeReporter;
  final AtomicInteger writerCount = new AtomicInteger();
  final AtomicLong retainedBufferBytes = new AtomicLong();
  final AtomicLong freeBufferBytes = new AtomicLong();

  /** The replica sets of the open blob and the standbys that a writer had last. Loop-confined. */
  List<List<String>> warmReplicaSets = List.of();

  private final Consumer<Throwable> failureHandler;

  /**
   * Creates a context.
   *
   * @param endpoint an endpoint that the read side does not use
   * @param coordinator a client on {@code endpoint}
   * @param failureHandler receives bugs and {@link OutOfMemoryError}s, on any thread. The writer
   *     that failed makes no more progress, so the handler must end the process or the job.
   */
  public WriterContext(
      Endpoint endpoint,
      CoordinatorCaller coordinator,
      WorkerIdentity worker,
      RandomGenerator random,
      BufferOptions bufferOptions,
      UploadOptions uploadOptions,
      Consumer<Throwable> failureHandler) {
    this.endpoint = endpoint;
    this.coordinator = coordinator;
    this.blobClient = new BlobClient(endpoint);
    this.worker = worker;
    this.random = random;
    this.bufferOptions = bufferOptions;
    this.uploadOptions = uploadOptions;
    this.replicaPolicy = new SlowReplicaPolicy(uploadOptions, endpoint.getLoop().getNanoTime());
    this.encoders = new EncoderPool(endpoint.getAllocator(), bufferOptions);
    this.failureHandler = failureHandler;
    this.blobNodeReporter = new BlobNodeReporter(this);
  }

  public CoordinatorCaller getCoordinator() {
    return coordinator;
  }

  /** Creates a view of the writers' loop whose failures reach this context's handler. */
  public GuardedLoop createGuardedLoop() {
    return new GuardedLoop(endpoint.getLoop(), failureHandler);
  }
}
