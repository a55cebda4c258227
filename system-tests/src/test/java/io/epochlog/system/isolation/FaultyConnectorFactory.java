package io.epochlog.system.isolation;

import com.google.common.base.Splitter;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.CoordinatedSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.core.schema.Schema;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * The source and sink type {@code faulty}. It wraps the type in the option {@code delegate}, and
 * injects the option {@code faults}, such as {@code writeRows=hang abort=error}, in a worker for as
 * long as the file that {@link #FLAG_PROPERTY} names exists.
 */
public final class FaultyConnectorFactory implements SourceFactory, SinkFactory {
  static final String FLAG_PROPERTY = "epochlog.test.faultFlagFile";

  /** The value that the fault {@code quote} puts in an exception. */
  static final String ROW_VALUE = "4111111111111111";

  private static final List<Class<?>> INTERFACES =
      List.of(
          Source.class,
          SourceReader.class,
          CoordinatedSink.class,
          Sink.class,
          CoordinatedConnection.class,
          SinkConnection.class);

  @Override
  public String getType() {
    return "faulty";
  }

  @Override
  public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    Map<String, String> faults = parseFaults(options);
    injectFault(findFault(faults, "createSource"));
    SourceFactory factory =
        ConnectorRegistry.load().getSourceFactory(options.getString("delegate"));
    return (Source) wrapObject(factory.createSource(options, schema, vnodeCount), faults);
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    Map<String, String> faults = parseFaults(options);
    injectFault(findFault(faults, "createSink"));
    SinkFactory factory = ConnectorRegistry.load().getSinkFactory(options.getString("delegate"));
    return (Sink) wrapObject(factory.createSink(options, schema), faults);
  }

  private static Map<String, String> parseFaults(ConnectorOptions options) {
    return Splitter.on(' ')
        .omitEmptyStrings()
        .withKeyValueSeparator('=')
        .split(options.getString("faults", ""));
  }

  private static Object wrapObject(Object target, Map<String, String> faults) {
    Class<?>[] types =
        INTERFACES.stream().filter(type -> type.isInstance(target)).toArray(Class<?>[]::new);
    if (types.length == 0) {
      return target;
    }
    return Proxy.newProxyInstance(
        Sink.class.getClassLoader(),
        types,
        (_, method, arguments) -> {
          String fault = findFault(faults, method.getName());
          injectFault(fault);
          try {
            return switch (fault) {
              case "null" -> null;
              case "true" -> true;
              default -> wrapObject(method.invoke(target, arguments), faults);
            };
          } catch (InvocationTargetException failure) {
            throw failure.getCause();
          }
        });
  }

  private static String findFault(Map<String, String> faults, String methodName) {
    String flagFile = System.getProperty(FLAG_PROPERTY);
    return flagFile != null && Files.exists(Path.of(flagFile))
        ? faults.getOrDefault(methodName, "")
        : "";
  }

  private static void injectFault(String fault) {
    switch (fault) {
      case "hang" -> new Semaphore(0).acquireUninterruptibly();
      case "exit" -> Runtime.getRuntime().halt(1);
      case "error" -> throw new InternalError("injected");
      case "quote" -> throw new IllegalStateException(new NumberFormatException(ROW_VALUE));
      case "unprintable" -> throw new UnprintableException();
      default -> {}
    }
  }

  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    @Override
    public String getMessage() {
      throw new InternalError("injected");
    }
  }
}
