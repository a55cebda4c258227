package io.epochlog.system.query;

import io.epochlog.core.row.Operation;
import io.epochlog.system.query.QueryOracle.LogRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes random rows of {@link EventColumn#SCHEMA}, and keeps them for {@link QueryOracle}. */
final class RandomEventLog {
  static final int ROWS_PER_EPOCH = 300;

  private final List<LogRow> rows = new ArrayList<>();
  private final List<Integer> liveIndexes = new ArrayList<>();
  private final Random random;
  private final Supplier<List<@Nullable String>> rowCreator;

  RandomEventLog(Random random) {
    this(random, () -> EventColumn.createRow(random));
  }

  RandomEventLog(Random random, Supplier<List<@Nullable String>> rowCreator) {
    this.random = random;
    this.rowCreator = rowCreator;
  }

  List<LogRow> getRows() {
    return rows;
  }

  void writeEpochs(EventWriter writer, boolean retracts) {
    for (int epoch = 0; epoch < 3; epoch++) {
      writer.writeEpoch(addEpoch(retracts));
    }
  }

  /** Returns the rows of one more epoch. */
  List<LogRow> addEpoch(boolean retracts) {
    int firstIndex = rows.size();
    // Epochs that mostly retract leave groups with no row, or with only nulls.
    int retractedPercent = retracts ? random.nextInt(100) : 0;
    while (rows.size() < firstIndex + ROWS_PER_EPOCH) {
      if (liveIndexes.isEmpty() || random.nextInt(100) >= retractedPercent) {
        addRow(Operation.INSERT);
      } else if (random.nextInt(4) > 0) {
        retractRow(Operation.DELETE);
      } else {
        String card = retractRow(Operation.UPDATE_BEFORE).getFirst();
        addRow(Operation.UPDATE_AFTER).set(0, card);
      }
    }
    return List.copyOf(rows.subList(firstIndex, rows.size()));
  }

  private List<@Nullable String> addRow(Operation operation) {
    liveIndexes.add(rows.size());
    rows.add(new LogRow(operation, true, rowCreator.get()));
    return rows.getLast().values();
  }

  private List<@Nullable String> retractRow(Operation operation) {
    int index = liveIndexes.remove(/* index */ random.nextInt(liveIndexes.size()));
    LogRow row = rows.get(index);
    rows.set(index, new LogRow(row.operation(), false, row.values()));
    rows.add(new LogRow(operation, false, row.values()));
    return row.values();
  }
}
