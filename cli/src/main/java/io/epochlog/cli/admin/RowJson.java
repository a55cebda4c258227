package io.epochlog.cli.admin;

import io.epochlog.connector.text.JsonValues;
import io.epochlog.core.row.RowBatch;
import java.io.StringWriter;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/** Formats rows as JSON Lines, with their position in the log before the columns. */
final class RowJson {
  private RowJson() {}

  /** Returns a line for each of the first {@code rowCount} rows. */
  static String formatRows(
      RowBatch rows, int rowCount, boolean hasSequences, PositionFields fields) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json =
        JsonValues.FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      for (int row = 0; row < rowCount; row++) {
        json.writeStartObject();
        json.writeNumberProperty(fields.epoch(), rows.getEpoch().value());
        json.writeNumberProperty(fields.vnode(), rows.getVnode(row));
        if (hasSequences) {
          json.writeNumberProperty(fields.sequence(), rows.getSequence(row));
        }
        json.writeStringProperty(
            fields.operation(), rows.getOperation(row).name().toLowerCase(Locale.ROOT));
        for (int column = 0; column < rows.getSchema().getColumnCount(); column++) {
          json.writeName(rows.getSchema().getColumn(column).name());
          JsonValues.writeValue(json, rows.getColumn(column).getObject(row));
        }
        json.writeEndObject();
        json.writeRaw('\n');
      }
    }
    return text.toString();
  }
}
