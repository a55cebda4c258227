package io.epochlog.worker.source;

import io.epochlog.client.connector.Source;
import io.epochlog.core.runtime.GuardedLoop;
import java.time.Duration;
import java.util.List;

/** Searches a source for new splits, on a thread of its own. Confined to the writer's loop. */
final class SplitDiscovery {
  private final GuardedLoop loop;
  private final SourceCaller caller;
  private final Source source;
  private final BarrierWriter writer;
  private final Duration interval;
  private List<String> acceptedSplitIds = List.of();
  private String error = "";

  SplitDiscovery(
      GuardedLoop loop,
      SourceCaller caller,
      Source source,
      BarrierWriter writer,
      Duration interval) {
    this.loop = loop;
    this.caller = caller;
    this.source = source;
    this.writer = writer;
    this.interval = interval;
  }

  void scheduleSearch() {
    loop.schedule(
        interval,
        () ->
            caller.callSource(
                () -> List.copyOf(source.discoverSplits()),
                this::handleSplits,
                this::handleFailure));
  }

  /** Returns why the last search failed, or an empty string. */
  String getError() {
    return error;
  }

  private void handleSplits(List<String> splitIds) {
    error = "";
    if (!splitIds.equals(acceptedSplitIds)) {
      writer.addSplits(splitIds, () -> acceptedSplitIds = splitIds);
    }
    scheduleSearch();
  }

  private void handleFailure(String failure) {
    error = "the search for new splits failed and is retried: " + failure;
    scheduleSearch();
  }
}
