package io.epochlog.cli.common;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.epochlog.client.connector.SourceFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Configures Logback in code, which avoids loading an XML parser at every start. The log goes to
 * standard error. A client command logs errors only, unless {@code EPOCHLOG_LOG_LEVEL} is set.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %msg%n";

  /** A strong reference, without which the JDK forgets the level. */
  private static final java.util.logging.Logger DRIVER_LOGGER =
      java.util.logging.Logger.getLogger("org.postgresql");

  /** The PostgreSQL driver logs a malformed URL in full, with any password in it. */
  public static void disableDriverLog() {
    DRIVER_LOGGER.setLevel(java.util.logging.Level.OFF);
  }

  /** Raises the default level to INFO for this project's classes, and to WARN for libraries. */
  public static void enableServerLog() {
    setLevels((LoggerContext) LoggerFactory.getILoggerFactory(), Level.INFO, Level.WARN);
  }

  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(loggers);
    encoder.setPattern(PATTERN);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggers);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    loggers.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    setLevels(loggers, Level.ERROR, Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static void setLevels(LoggerContext loggers, Level projectLevel, Level libraryLevel) {
    if (System.getProperty("logback.configurationFile") == null) {
      loggers.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(libraryLevel);
      loggers.getLogger(SourceFactory.NOTICE_LOGGER).setLevel(Level.INFO);
      loggers
          .getLogger("io.epochlog")
          .setLevel(Level.toLevel(System.getenv("EPOCHLOG_LOG_LEVEL"), projectLevel));
    }
  }
}
