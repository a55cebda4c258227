package io.epochlog.simulation.model;

import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.RowBatch;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.util.List;

/** Watches what happens at the edges of the production code. */
public interface Observer {
  /** A committed command is about to be applied to {@link World#getMetadata}. */
  default void observeBeforeCommand(Command command) {}

  /** The command was applied without a refusal. */
  default void observeAppliedCommand(Command command) {}

  /** The command was refused. */
  default void observeRefusedCommand(Command command, CommandResult result) {}

  /** {@link World#getMetadata} has gone back to a backup, for good. */
  default void observeAcceptedLoss() {}

  /** A server has answered a request. */
  default void observeResponse(FakeNode server, Request request, Response response) {}

  /** Like {@link #observeResponse}, with the time at which the server received the request. */
  default void observeCall(FakeNode server, Request request, long arrivalNanos, Response response) {
    observeResponse(server, request, response);
  }

  /** A reader passes rows to an open transaction. */
  default void observeSinkWrite(SimulatedSink sink, RowBatch rows) {}

  /** A reader passes a row or change of {@code epoch} to a connection that checks key order. */
  default void observeCheckedWrite(SimulatedSink sink, long epoch, KeyOrderRule rule) {}

  /** A reader asks a sink to commit {@code changes} with {@code updates}. */
  default void observeChanges(
      SimulatedSink sink, List<SinkChange> changes, List<ProgressUpdate> updates) {}

  /** A sink's primary is about to hold {@code rows}. */
  default void observeBeforeSinkCommit(SimulatedSink sink, List<SourceRow> rows) {}

  /** A sink has committed {@code rows}, which are in the order of their writes. */
  default void observeSinkCommit(
      SimulatedSink sink, SinkClaim claim, List<SourceRow> rows, Epoch barrier) {}

  /** A new connection ends that of {@code claim}. */
  default void observeEviction(SimulatedSink sink, SinkClaim claim) {}

  /** A blob node deletes its replica. */
  default void observeReplicaDeletion(String nodeId, long blobId) {}

  /** A blob node is about to shorten its replica to {@code length} bytes. */
  default void observeReplicaTruncation(String nodeId, long blobId, long length) {}
}
