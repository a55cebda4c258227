package io.epochlog.simulation.invariant;

import com.google.errorprone.annotations.FormatMethod;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.World;
import org.jspecify.annotations.Nullable;

/** A property that must hold throughout a simulation. A violation carries the class's name. */
public abstract class Invariant implements Observer {
  final World world;

  Invariant(World world) {
    this.world = world;
  }

  @FormatMethod
  final void require(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      world.recordViolation(getClass().getSimpleName() + ": " + String.format(format, arguments));
    }
  }
}
