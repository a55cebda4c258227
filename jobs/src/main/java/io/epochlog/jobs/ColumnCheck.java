package io.epochlog.jobs;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SchemaMessage;
import io.epochlog.rpc.proto.SinkStatus;

/** Asks a job's sinks whether they accept another column, since none can be removed again. */
final class ColumnCheck {
  private ColumnCheck() {}

  /** Throws {@link CommandException} if a sink refuses {@code column}. */
  static void checkColumn(ConnectorRegistry connectors, JobStatus job, ColumnMessage column) {
    SchemaMessage current = job.getSpec().getSchema();
    if (current.getColumnsList().stream()
        .anyMatch(other -> other.getName().equalsIgnoreCase(column.getName()))) {
      // The coordinator accepts a repeated request and refuses a conflict.
      return;
    }
    try {
      JobSpec widened =
          job.getSpec().toBuilder().setSchema(current.toBuilder().addColumns(column)).build();

      for (SinkStatus sink : job.getSinksList()) {
        ConnectorOptions options = connectors.createOptions(sink.getConnector());
        if (QueryPlans.selectsAddedColumns(sink.getConnector())) {
          connectors.createSink(options, widened).checkAddedColumn();
        }
      }
    } catch (IllegalArgumentException | InvalidOptionException e) {
      throw new CommandException(
          "cannot add the column %s to job %s: %s"
              .formatted(column.getName(), job.getName(), e.getMessage()),
          e);
    }
  }
}
