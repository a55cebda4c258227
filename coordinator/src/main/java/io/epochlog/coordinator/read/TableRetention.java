package io.epochlog.coordinator.read;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.rpc.JobRetention;
import io.epochlog.rpc.proto.ConnectorSpec;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Computes the age of the backups from which a coordinated sink's table must be restorable. The
 * table's other sinks count, because a paused or stopped one cannot tell the table its retention.
 */
final class TableRetention {
  private static final List<String> TABLE_OPTION_KEYS = List.of("uri", "table");

  private TableRetention() {}

  /** Returns the longest retention of the {@code logs} with a sink in the table of {@code own}. */
  static Duration computeRetention(Collection<LogState> logs, ConnectorSpec own) {
    List<String> table = identifyTable(own);
    return logs.stream()
        .filter(
            log ->
                log.getSinks().stream()
                    .filter(sink -> sink.getSpec().getCoordinated())
                    .anyMatch(sink -> identifyTable(sink.getSpec().getConnector()).equals(table)))
        .map(log -> JobRetention.getDuration(log.getSpec()))
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  private static List<String> identifyTable(ConnectorSpec connector) {
    Stream<String> values =
        TABLE_OPTION_KEYS.stream()
            .flatMap(
                key -> connector.getOptionsList().stream().filter(any -> any.getKey().equals(key)))
            .flatMap(option -> option.getValuesList().stream());
    return Stream.concat(Stream.of(connector.getType()), values)
        .map(text -> text.toLowerCase(Locale.ROOT))
        .toList();
  }
}
