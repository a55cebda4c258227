package io.epochlog.cli.common;

import com.google.common.base.Strings;
import io.epochlog.jobs.common.Formats;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Left-aligned columns, each as wide as its widest cell. */
public final class TextTable {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();

  /** Appends a row; the first one is usually the header. */
  public TextTable addRow(Object... cells) {
    rows.add(Stream.of(cells).map(cell -> Formats.formatSingleLine(cell.toString())).toList());
    return this;
  }

  /** Returns the rows, each starting with {@code indent} and ending with a line feed. */
  public String formatRows(String indent) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int index = 0; index < row.size(); index++) {
        widths[index] = Math.max(widths[index], row.get(index).length());
      }
    }
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder(indent);
      for (int index = 0; index < row.size(); index++) {
        line.append(Strings.padEnd(row.get(index), widths[index] + COLUMN_GAP, ' '));
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
