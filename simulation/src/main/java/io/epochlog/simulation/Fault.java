package io.epochlog.simulation;

import java.util.function.Supplier;

/**
 * A kind of disturbance.
 *
 * @param start picks a target, disturbs it, and returns the action that ends the disturbance
 */
record Fault(String name, Supplier<Runnable> start) {
  /** Creates a fault that needs no end. */
  static Fault createInstant(String name, Runnable action) {
    return new Fault(
        name,
        () -> {
          action.run();
          return () -> {};
        });
  }
}
