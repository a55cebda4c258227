package io.epochlog.worker;

import io.epochlog.client.reader.ReaderOptions;
import io.epochlog.client.writer.BufferOptions;
import io.epochlog.client.writer.UploadOptions;

/** Every size, limit and timeout of a worker. */
public record WorkerOptions(
    SourceOptions sources, BufferOptions buffers, UploadOptions uploads, ReaderOptions readers) {
  /** The production values. */
  public static final WorkerOptions DEFAULT =
      new WorkerOptions(
          SourceOptions.DEFAULT,
          BufferOptions.DEFAULT,
          UploadOptions.DEFAULT,
          ReaderOptions.DEFAULT);
}
