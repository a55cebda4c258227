package io.epochlog.cli.cluster;

import io.epochlog.jobs.common.CommandException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Turns SIGTERM and SIGINT into a request, so that a clean stop has exit code 0 and not 143. */
final class StopSignals {
  private StopSignals() {}

  /** Replaces the JVM's handlers, and returns a future that completes at the first signal. */
  static CompletableFuture<Object> installHandlers() {
    CompletableFuture<Object> signal = new CompletableFuture<>();
    // jdk.unsupported exports sun.misc.Signal, but javac has no way to suppress its warning.
    try {
      Class<?> signalType = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      MethodHandle complete =
          MethodHandles.publicLookup()
              .bind(signal, "complete", MethodType.methodType(boolean.class, Object.class));
      Object handler = MethodHandleProxies.asInterfaceInstance(handlerType, complete);
      for (String name : List.of("TERM", "INT")) {
        signalType
            .getMethod("handle", signalType, handlerType)
            .invoke(null, signalType.getConstructor(String.class).newInstance(name), handler);
      }
    } catch (ReflectiveOperationException e) {
      throw new CommandException(
          "cannot handle SIGTERM; a node needs the module jdk.unsupported, and no -Xrs option", e);
    }
    return signal;
  }
}
