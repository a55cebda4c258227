package io.epochlog.cli.admin;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.CommandException;
import java.util.List;

/** The names of the fields that precede a printed row's columns. */
record PositionFields(String epoch, String vnode, String sequence, String operation) {
  static final String PREFIX_OPTION = "--position-prefix";
  static final String DEFAULT_PREFIX = "_";
  static final String PREFIX_DESCRIPTION =
      "Precedes the field names epoch, vnode, seq and operation. Default: " + DEFAULT_PREFIX;

  /** Returns the names with {@code prefix}, or throws if a column of {@code schema} has one. */
  static PositionFields create(String prefix, Schema schema) {
    PositionFields fields =
        new PositionFields(
            prefix + "epoch", prefix + "vnode", prefix + "seq", prefix + "operation");
    List<String> names = List.of(fields.epoch, fields.vnode, fields.sequence, fields.operation);
    for (Column column : schema.columns()) {
      if (names.contains(column.name())) {
        throw new CommandException(
            "the column %s has the name of a position field; rename those fields with %s, such as %2$s=log%s"
                .formatted(column.name(), PREFIX_OPTION, prefix));
      }
    }
    return fields;
  }
}
