package io.epochlog.cli.verify;

import io.epochlog.core.row.RowBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;

/** The aggregates of one card's events. */
public record CardFeatures(long eventCount, long amountCents, long eventMicros) {
  /** Returns the aggregates of these events and the later ones. */
  public CardFeatures addLater(CardFeatures later) {
    return new CardFeatures(
        eventCount + later.eventCount, amountCents + later.amountCents, later.eventMicros);
  }

  /**
   * Aggregates rows {@code [start, end)} of {@code split} whose amount is at least {@code
   * minAmountCents}, and passes each card's result to {@code output}.
   */
  public static void aggregateRows(
      InputRows input,
      int split,
      long start,
      long end,
      long minAmountCents,
      BinaryOperator<CardFeatures> merger,
      BiConsumer<UUID, CardFeatures> output) {
    RowBatch buffer = new RowBatch(input.generator().getSchema());
    int amountColumn = buffer.getSchema().findColumnIndex("amount_cents");
    int timeColumn = buffer.getSchema().findColumnIndex("event_time");
    Map<UUID, CardFeatures> cards = new HashMap<>();
    // Adjusting a token costs more than generating a row, so it is done once for each card.
    InputRows.ofGenerator(input.generator())
        .generateBatches(
            buffer,
            split,
            start,
            end,
            rows -> {
              long[] amounts = rows.getColumn(amountColumn).getLongVector(0);
              long[] times = rows.getColumn(timeColumn).getLongVector(0);
              for (int row = 0; row < rows.getRowCount(); row++) {
                if (amounts[row] >= minAmountCents) {
                  cards.merge(
                      InputRows.getToken(rows, row),
                      new CardFeatures(1, amounts[row], times[row]),
                      merger);
                }
              }
            });
    cards.forEach((token, features) -> output.accept(input.adjustToken(token, split), features));
  }
}
