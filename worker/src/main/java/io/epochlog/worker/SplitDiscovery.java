package io.epochlog.worker;

import io.epochlog.client.connector.Source;
import io.epochlog.client.writer.BarrierWriter;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.TaskExecutor;
import java.time.Duration;
import java.util.List;

/** Searches a source for new splits, on a thread of its own. Confined to the writer's loop. */
final class SplitDiscovery implements AutoCloseable {
  private final GuardedLoop loop;
  private final TaskExecutor executor;
  private final Source source;
  private final BarrierWriter writer;
  private final Duration interval;
  private List<String> acceptedSplitIds = List.of();
  private String error = "";

  /** Creates a search that owns {@code executor}. */
  SplitDiscovery(
      GuardedLoop loop,
      TaskExecutor executor,
      Source source,
      BarrierWriter writer,
      Duration interval) {
    this.loop = loop;
    this.executor = executor;
    this.source = source;
    this.writer = writer;
    this.interval = interval;
  }

  void scheduleSearch() {
    loop.schedule(
        interval,
        () ->
            loop.submitTask(
                executor, source::discoverSplits, this::handleSplits, this::handleFailure));
  }

  /** Returns why the last search failed, or an empty string. */
  String getError() {
    return error;
  }

  @Override
  public void close() {
    executor.close();
  }

  private void handleSplits(List<String> splitIds) {
    error = "";
    if (!splitIds.equals(acceptedSplitIds)) {
      writer.addSplits(splitIds, () -> acceptedSplitIds = splitIds);
    }
    scheduleSearch();
  }

  private void handleFailure(Throwable failure) {
    error = "the search for new splits failed and is retried: " + failure;
    scheduleSearch();
  }
}
