package io.epochlog.cli.admin;

import io.epochlog.core.row.RowBatch;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;

/** Formats rows as JSON Lines, with their position in the log before the columns. */
final class RowJson {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .rootValueSeparator("")
          .build();

  private RowJson() {}

  /** Returns a line for each of the first {@code rowCount} rows. */
  static String formatRows(RowBatch rows, int rowCount, boolean hasSequences) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      for (int row = 0; row < rowCount; row++) {
        json.writeStartObject();
        json.writeNumberProperty("_epoch", rows.getEpoch().value());
        json.writeNumberProperty("_vnode", rows.getVnode(row));
        if (hasSequences) {
          json.writeNumberProperty("_seq", rows.getSequence(row));
        }
        json.writeStringProperty(
            "_operation", rows.getOperation(row).name().toLowerCase(Locale.ROOT));
        for (int column = 0; column < rows.getSchema().getColumnCount(); column++) {
          json.writeName(rows.getSchema().getColumn(column).name());
          writeValue(json, rows.getColumn(column).getObject(row));
        }
        json.writeEndObject();
        json.writeRaw('\n');
      }
    }
    return text.toString();
  }

  /** A {@code json} value is written as a string, because its text may contain line ends. */
  private static void writeValue(JsonGenerator json, @Nullable Object value) {
    switch (value) {
      case null -> json.writeNull();
      case Boolean flag -> json.writeBoolean(flag);
      case Long number -> json.writeNumber(number);
      case Float number -> json.writeNumber(number);
      case Double number -> json.writeNumber(number);
      case BigDecimal number -> json.writeNumber(number);
      case byte[] bytes -> json.writeBinary(bytes);
      default -> json.writeString(value.toString());
    }
  }
}
