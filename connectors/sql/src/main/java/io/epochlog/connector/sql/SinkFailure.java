package io.epochlog.connector.sql;

import io.epochlog.client.connector.SinkException;
import java.sql.SQLException;

/** Carries a {@link SinkException} out of a {@code RowWriter}. It is never a row's error. */
public final class SinkFailure extends SQLException {
  private static final long serialVersionUID = 1L;

  private final SinkException failure;

  public SinkFailure(SinkException failure) {
    super(failure);
    this.failure = failure;
  }

  public SinkException getFailure() {
    return failure;
  }
}
