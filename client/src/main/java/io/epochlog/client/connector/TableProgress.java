package io.epochlog.client.connector;

import io.epochlog.core.id.Epoch;
import java.util.Objects;

/**
 * A table holds {@code rowCount} rows of one sink: all its rows up to and including {@code epoch}.
 * The count includes the rows of gaps that an administrator has accepted. It is negative by the
 * number of rows that the table lacks of a replaced sink whose progress this one has not inherited.
 */
public record TableProgress(Epoch epoch, long rowCount) {
  /** The progress of a table to which the sink has committed nothing. */
  public static final TableProgress NONE = new TableProgress(new Epoch(0), 0);

  /** Fails on the sink's thread, and not where the epoch is used. */
  public TableProgress {
    Objects.requireNonNull(epoch, "epoch");
  }
}
