package io.epochlog.rpc;

import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SchemaMessage;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides whether the sink of one job can continue from the key versions of another job's. */
public final class KeyVersions {
  /** A claim names the latest ended sinks of each kind up to this count, and omits earlier ones. */
  public static final int MAX_FORMER_SINK_COUNT = 16;

  private static final String VERSION_OPTION = "version_column";
  private static final String COLUMN_NAME_PREFIX = "column_names.";

  private KeyVersions() {}

  /** Returns whether {@code sink} orders the rows of a key by a version. */
  public static boolean hasVersions(SinkSpec sink) {
    return sink.getConnector().getOptionsList().stream()
        .anyMatch(option -> option.getKey().equals(VERSION_OPTION));
  }

  /** Returns the name of the output column by which {@code sink} orders the rows of a key. */
  public static Optional<String> findVersionColumn(ConnectorSpec sink) {
    return sink.getOptionsList().stream()
        .filter(option -> option.getKey().equals(VERSION_OPTION))
        .flatMap(option -> option.getValuesList().stream())
        .findFirst();
  }

  /**
   * Returns whether both have the same key and version column, and one schema extends the other.
   */
  public static boolean areCompatible(
      JobSpec job, SinkSpec sink, JobSpec otherJob, SinkSpec otherSink) {
    SchemaMessage schema = getOutputSchema(job, sink);
    SchemaMessage otherSchema = getOutputSchema(otherJob, otherSink);
    List<ColumnMessage> columns = schema.getColumnsList();
    List<ColumnMessage> otherColumns = otherSchema.getColumnsList();
    int commonCount = Math.min(columns.size(), otherColumns.size());
    return columns.subList(0, commonCount).equals(otherColumns.subList(0, commonCount))
        && schema.getKeyList().equals(otherSchema.getKeyList())
        && listColumnOptions(sink).equals(listColumnOptions(otherSink));
  }

  private static SchemaMessage getOutputSchema(JobSpec job, SinkSpec sink) {
    return sink.getConnector().hasQuery()
        ? Schemas.toMessage(QueryPlans.getOutputSchema(job, sink.getConnector()))
        : job.getSchema();
  }

  private static Set<ConnectorOption> listColumnOptions(SinkSpec sink) {
    return sink.getConnector().getOptionsList().stream()
        .filter(
            option ->
                option.getKey().equals(VERSION_OPTION)
                    || option.getKey().startsWith(COLUMN_NAME_PREFIX))
        .collect(Collectors.toSet());
  }
}
