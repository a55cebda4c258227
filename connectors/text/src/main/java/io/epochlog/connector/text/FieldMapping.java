package io.epochlog.connector.text;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Suggestions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * How the fields of records become columns, in every format; see docs/connectors/formats.md.
 *
 * @param pathsByColumn the option {@code fields}; any other column takes the field of its own name
 */
public record FieldMapping(
    Map<String, FieldPath> pathsByColumn,
    List<FieldPath> ignoredPaths,
    boolean ignoresUnknownFields,
    TimeOptions times) {
  private static final String FIELDS = "fields";
  private static final String IGNORE_FIELDS = "ignore_fields";

  private enum UnknownFields {
    ERROR,
    IGNORE
  }

  /** Reads {@code fields}, {@code ignore_fields}, {@code unknown_fields} and the time options. */
  public static FieldMapping parse(ConnectorOptions options) {
    Map<String, FieldPath> paths = new LinkedHashMap<>();
    options
        .getMap(FIELDS)
        .forEach((column, text) -> paths.put(column, parsePath(FIELDS + "." + column, text)));
    return new FieldMapping(
        Collections.unmodifiableMap(paths),
        options.getList(IGNORE_FIELDS).stream()
            .map(text -> parsePath(IGNORE_FIELDS, text))
            .toList(),
        options.getEnum("unknown_fields", UnknownFields.ERROR) == UnknownFields.IGNORE,
        TimeOptions.parse(options));
  }

  /** Throws unless the options name only columns of {@code schema}, and only {@code roots}. */
  public void checkColumns(Schema schema, Collection<String> roots) {
    times.checkColumns(schema);
    List<String> names = schema.columns().stream().map(Column::name).toList();
    pathsByColumn.forEach(
        (column, path) -> {
          if (!names.contains(column)) {
            throw createPathError(column, Suggestions.describeUnknown("column", column, names));
          }
          if (!roots.contains(path.root())) {
            throw createPathError(column, Suggestions.describeUnknown("root", path.root(), roots));
          }
        });
    List<FieldPath> columnPaths = schema.columns().stream().map(this::getPath).toList();
    for (FieldPath path : ignoredPaths) {
      if (!roots.contains(path.root()) || columnPaths.contains(path)) {
        throw new InvalidOptionException(
            IGNORE_FIELDS,
            roots.contains(path.root())
                ? "ignore_fields: a column takes \"" + path.getFlatName() + "\""
                : "ignore_fields: " + Suggestions.describeUnknown("root", path.root(), roots));
      }
    }
  }

  /** Returns the error for the entry of {@code columnName} in the option {@code fields}. */
  public static InvalidOptionException createPathError(String columnName, String reason) {
    return new InvalidOptionException(FIELDS + "." + columnName, FIELDS + ": " + reason);
  }

  /** Returns where the value of {@code column} is. */
  public FieldPath getPath(Column column) {
    return pathsByColumn.getOrDefault(
        column.name(),
        new FieldPath(FieldPath.VALUE_ROOT, List.of(new FieldPath.Name(column.name()))));
  }

  /** Returns the indexes of the columns whose paths begin at {@code root}. */
  public int[] findColumns(Schema schema, String root) {
    return IntStream.range(0, schema.getColumnCount())
        .filter(column -> getPath(schema.getColumn(column)).root().equals(root))
        .toArray();
  }

  /** Returns the target of the part of a record that {@code root} names. */
  public FieldTarget createTarget(Schema schema, String root) {
    return createTarget(schema, root, findColumns(schema, root), ignoresUnknownFields);
  }

  /** Returns a target that sets only {@code columns}, whose paths begin at {@code root}. */
  public FieldTarget createTarget(
      Schema schema, String root, int[] columns, boolean ignoresOthers) {
    PathNode tree = new PathNode();
    for (int column : columns) {
      tree.addPath(getPath(schema.getColumn(column))).columns.add(column);
    }
    // The field of another column must not match one of these by a similar name.
    for (int column : findColumns(schema, root)) {
      tree.addPath(getPath(schema.getColumn(column)));
    }
    for (FieldPath path : ignoredPaths) {
      if (path.root().equals(root) && !path.steps().isEmpty()) {
        tree.addPath(path).ignored = true;
      }
    }
    return tree.buildTarget(new FieldPath(root, List.of()), ignoresOthers);
  }

  private static FieldPath parsePath(String key, String text) {
    try {
      return FieldPath.parse(text.strip());
    } catch (IllegalArgumentException e) {
      throw new InvalidOptionException(key, key + ": " + e.getMessage());
    }
  }

  /** The paths that share a prefix. */
  private static final class PathNode {
    private final Map<FieldPath.Step, PathNode> children = new LinkedHashMap<>();
    private final List<Integer> columns = new ArrayList<>();
    private boolean ignored;

    PathNode addPath(FieldPath path) {
      PathNode node = this;
      for (FieldPath.Step step : path.steps()) {
        node = node.children.computeIfAbsent(step, _ -> new PathNode());
      }
      return node;
    }

    boolean hasColumn() {
      return !columns.isEmpty() || children.values().stream().anyMatch(PathNode::hasColumn);
    }

    FieldTarget buildTarget(FieldPath path, boolean parentIgnoresOthers) {
      // A column that takes the whole value keeps its other members.
      boolean ignoresOthers = parentIgnoresOthers || ignored || !columns.isEmpty();
      if (ignoresOthers && !hasColumn() && !path.steps().isEmpty()) {
        return FieldTarget.IGNORED;
      }
      List<FieldTarget> targets = new ArrayList<>();
      columns.forEach(column -> targets.add(new FieldTarget.Leaf(column)));
      if (!children.isEmpty() || targets.isEmpty()) {
        Map<String, FieldTarget> fields = new LinkedHashMap<>();
        Map<Integer, FieldTarget> elements = new LinkedHashMap<>();
        children.forEach(
            (step, child) -> {
              FieldTarget target = child.buildTarget(path.addStep(step), ignoresOthers);
              switch (step) {
                case FieldPath.Name(String name) -> fields.put(name, target);
                case FieldPath.Index(int index) -> elements.put(index, target);
              }
            });
        targets.add(new FieldTarget.Container(path.getFlatName(), fields, elements, ignoresOthers));
      }
      return targets.size() == 1
          ? targets.getFirst()
          : new FieldTarget.Multiple(List.copyOf(targets));
    }
  }
}
