package io.epochlog.connector.file;

import io.epochlog.connector.file.RecordParser.Result;
import io.epochlog.connector.text.Conventions;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.io.IOException;

/** Parses one JSON object per line. */
final class JsonLinesParser implements RecordParser {
  private final LineReader lines;
  private final JsonObjectParser objects;

  JsonLinesParser(LineReader lines, Schema schema, FileOptions options, Conventions conventions) {
    this.lines = lines;
    objects =
        new JsonObjectParser(
            schema,
            options.mapping().createTarget(schema, FieldPath.VALUE_ROOT),
            options.mapping().times(),
            conventions,
            "JSON Lines has one whole object on each line");
  }

  @Override
  public Result parseRecord(RowBuilder row) throws IOException {
    if (!lines.readLine()) {
      return Result.END_OF_FILE;
    }
    try {
      return objects.parseObject(row, lines.getBuffer(), lines.getLineStart(), lines.getLineEnd())
          ? Result.ROW
          : Result.BLANK;
    } catch (InputException e) {
      // A wrong encoding is the likelier cause, and has its own advice.
      lines.validateLine();
      throw e;
    }
  }
}
