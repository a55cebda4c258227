package io.epochlog.jobs.jobfile;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Suggestions;
import io.epochlog.jobs.common.ErrorMessages;
import io.epochlog.jobs.common.YamlValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Parses the {@code schema} section. */
final class SchemaParser {
  private SchemaParser() {}

  static Schema parseSchema(YamlValue section) {
    section.rejectUnknownKeys("key", "columns");
    Map<String, Column> columns = new LinkedHashMap<>();
    for (YamlValue entry : section.getField("columns").getElements()) {
      Column column = parseColumn(entry);
      if (columns.put(column.name(), column) != null) {
        throw entry.createFieldError("name", "duplicate column name \"" + column.name() + "\"");
      }
    }
    List<String> key = new ArrayList<>();
    for (YamlValue entry : section.findField("key").map(YamlValue::getElements).orElse(List.of())) {
      if (!columns.containsKey(entry.getText())) {
        throw entry.createError(
            Suggestions.describeUnknown("column", entry.getText(), columns.keySet()));
      }
      key.add(entry.getText());
    }
    try {
      return new Schema(List.copyOf(columns.values()), key);
    } catch (IllegalArgumentException e) {
      throw section.createError(ErrorMessages.describeFailure(e));
    }
  }

  private static Column parseColumn(YamlValue entry) {
    // YAML splits {name: amount, type: decimal(12,2)} at the comma, which makes "2)" a key.
    Optional<String> scaleKey =
        entry.getFields().keySet().stream().filter(key -> key.matches("\\d+\\s*\\)")).findFirst();
    scaleKey.ifPresentOrElse(
        key -> entry.rejectUnknownKeys("name", "type", key),
        () -> entry.rejectUnknownKeys("name", "type"));
    String typeSuffix = scaleKey.map(key -> "," + key).orElse("");
    ColumnType type = entry.getField("type").parseText(text -> ColumnType.parse(text + typeSuffix));
    return entry.getField("name").parseText(name -> new Column(name, type));
  }
}
