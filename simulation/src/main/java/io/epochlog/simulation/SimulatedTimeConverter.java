package io.epochlog.simulation;

import ch.qos.logback.classic.pattern.ClassicConverter;
import ch.qos.logback.classic.spi.ILoggingEvent;
import io.epochlog.fake.FakeCluster;
import java.util.Locale;

/** Stamps log lines with the simulated time in milliseconds. */
public final class SimulatedTimeConverter extends ClassicConverter {
  @Override
  public String convert(ILoggingEvent event) {
    FakeCluster clock = Simulation.CURRENT_CLOCK.get();
    return clock == null ? "" : String.format(Locale.ROOT, "%.3f", clock.getNanoTime() / 1e6);
  }
}
