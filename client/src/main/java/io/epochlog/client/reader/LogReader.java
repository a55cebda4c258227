package io.epochlog.client.reader;

import io.epochlog.client.connector.Sink;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.ReaderAssignment;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One lane: delivers the committed rows of a vnode range to a sink, exactly once and in order, and
 * reports its state and truncation points to the coordinator. It retries every failure until it is
 * closed. Any thread may call its methods, and none blocks.
 */
public final class LogReader implements AutoCloseable {
  private final EventLoop loop;
  private final LaneController controller;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  private LogReader(Lane lane, ReaderAssignment assignment) {
    this.loop = lane.loop;
    this.controller = new LaneController(lane, assignment.getTruncation(), termination);
  }

  /**
   * Starts a lane.
   *
   * @param sink called on the lane's executor until it succeeds; a failure appears in the status
   */
  public static LogReader start(
      ReaderContext context, ReaderAssignment assignment, Schema schema, Supplier<Sink> sink) {
    LogReader reader = new LogReader(new Lane(context, assignment, schema, sink), assignment);
    reader.loop.execute(reader.controller::startLane);
    return reader;
  }

  /** Returns a future that completes after {@link #close}, once the sink connection is closed. */
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  /** Aborts a running sink call and rolls back an open transaction. */
  @Override
  public void close() {
    loop.execute(controller::closeLane);
  }
}
