package io.epochlog.connector.flink;

import org.apache.flink.table.functions.ScalarFunction;

/** A SQL function whose time advances after the second row. */
public final class FakeClock extends ScalarFunction {
  private static final long serialVersionUID = 1L;

  private int callCount;

  public long eval(Long unusedRank) {
    return ++callCount <= 2 ? 0 : 1;
  }

  @Override
  public boolean isDeterministic() {
    return false;
  }
}
