package io.epochlog.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.worker.sink.backlog.Combiner;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Shows when sink tasks use pipelined passes, which no request or sink call reveals. */
final class PipelineLog extends UnsynchronizedAppenderBase<ILoggingEvent> {
  /** Each simulation runs on one thread. */
  private static final ThreadLocal<@Nullable BiConsumer<VnodeRange, Boolean>> LISTENER =
      new ThreadLocal<>();

  static {
    PipelineLog appender = new PipelineLog();
    appender.start();
    Logger logger = (Logger) LoggerFactory.getLogger(Combiner.class);
    logger.setAdditive(false);
    logger.addAppender(appender);
    logger.setLevel(Level.DEBUG);
  }

  /** Runs {@code action}, and tells {@code listener} whenever a task's passes start or end. */
  static void runWithListener(BiConsumer<VnodeRange, Boolean> listener, Runnable action) {
    LISTENER.set(listener);
    try {
      action.run();
    } finally {
      LISTENER.remove();
    }
  }

  @Override
  protected void append(ILoggingEvent event) {
    BiConsumer<VnodeRange, Boolean> listener = LISTENER.get();
    if (listener != null
        && event.getArgumentArray()[0] instanceof VnodeRange vnodes
        && event.getArgumentArray()[1] instanceof Boolean isPipelined) {
      listener.accept(vnodes, isPipelined);
    }
  }
}
