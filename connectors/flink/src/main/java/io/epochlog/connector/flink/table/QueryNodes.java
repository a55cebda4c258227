package io.epochlog.connector.flink.table;

import io.epochlog.connector.flink.PrivateFields;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.types.RowKind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What only the planner's nodes before the sink state. Flink's interfaces do not expose them.
 *
 * @param insertOnlySources the outputs of the table scans that have only inserts
 * @param mayHaveStateTtl whether a node may have a TTL of its own, as those of a stored plan do
 */
record QueryNodes(Set<Transformation<?>> insertOnlySources, boolean mayHaveStateTtl) {
  private static final Logger LOG = LoggerFactory.getLogger(QueryNodes.class);

  /** If the nodes are unreadable, no source counts as insert-only, and any state may expire. */
  static QueryNodes readNodes(ProviderContext context) {
    try {
      Set<Transformation<?>> insertOnlySources = new HashSet<>();
      boolean hasStateTtl = false;
      for (Object node : listNodes(findSinkNode(context))) {
        if (isInsertOnlySource(node)) {
          insertOnlySources.add(
              (Transformation<?>) PrivateFields.readField(node, "transformation"));
        }
        hasStateTtl |= hasStateTtl(node);
      }
      return new QueryNodes(insertOnlySources, hasStateTtl);
    } catch (ReflectiveOperationException | ClassCastException failure) {
      LOG.warn("Cannot determine the row kinds of the query's sources and its state TTLs", failure);
      return new QueryNodes(Set.of(), /* mayHaveStateTtl= */ true);
    }
  }

  /** The context is a lambda or an inner class of that node, depending on Flink's version. */
  private static Object findSinkNode(ProviderContext context) throws ReflectiveOperationException {
    for (Field field : context.getClass().getDeclaredFields()) {
      Object value = PrivateFields.readField(context, field.getName());
      if (value != null && PrivateFields.hasField(value, "inputEdges")) {
        return value;
      }
    }
    throw new NoSuchFieldException(context.getClass().getName() + " has no node of the planner");
  }

  private static Set<Object> listNodes(Object sink) throws ReflectiveOperationException {
    Set<Object> nodes = new HashSet<>(Set.of(sink));
    Deque<Object> unvisited = new ArrayDeque<>(nodes);
    while (!unvisited.isEmpty()) {
      for (Object edge : readList(unvisited.remove(), "inputEdges")) {
        Object input = PrivateFields.readField(edge, "source");
        if (nodes.add(input)) {
          unvisited.add(input);
        }
      }
    }
    return nodes;
  }

  private static boolean isInsertOnlySource(Object node) throws ReflectiveOperationException {
    if (!PrivateFields.hasField(node, "tableSourceSpec")) {
      return node.getClass().getSimpleName().equals("StreamExecValues");
    }
    Object specification = PrivateFields.readField(node, "tableSourceSpec");
    return PrivateFields.readField(specification, "tableSource") instanceof ScanTableSource source
        && source.getChangelogMode().containsOnly(RowKind.INSERT);
  }

  private static boolean hasStateTtl(Object node) throws ReflectiveOperationException {
    if (PrivateFields.hasField(node, "stateMetadataList")) {
      for (Object state : readList(node, "stateMetadataList")) {
        if (!((Duration) PrivateFields.readField(state, "stateTtl")).isZero()) {
          return true;
        }
      }
    }
    return false;
  }

  private static List<?> readList(Object owner, String name) throws ReflectiveOperationException {
    return (List<?>) Objects.requireNonNullElse(PrivateFields.readField(owner, name), List.of());
  }
}
