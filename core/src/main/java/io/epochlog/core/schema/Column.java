package io.epochlog.core.schema;

/** A named, typed column. Its values may be null unless it is part of the key. */
public record Column(String name, ColumnType type) {
  /** Validates the name. */
  public Column {
    if (name.isBlank()) {
      throw new IllegalArgumentException("column name must not be blank");
    }
  }

  @Override
  public String toString() {
    return name + " " + type;
  }
}
