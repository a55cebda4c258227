package io.epochlog.cli.bench;

import java.util.Locale;

/** A part of the measured window. */
public enum Phase {
  HEALTHY,
  OUTAGE,
  CATCH_UP;

  /** Returns the name in reports. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
