package io.epochlog.connector.text;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the values of one input show about the conventions that no option sets. */
public interface Conventions {
  /** For a stream, whose later records are unknown, so that only an option sets a convention. */
  Conventions NONE =
      new Conventions() {
        @Override
        public boolean isRecorded(Convention convention) {
          return false;
        }

        @Override
        public void recordConvention(Convention convention) {
          throw new InputException(
              "the spelling of the value depends on a locale; " + convention.getOptionAdvice());
        }

        @Override
        public Optional<Convention> resolveAmbiguity(Convention candidate) {
          return Optional.empty();
        }

        @Override
        public boolean isStream() {
          return true;
        }
      };

  /** Returns whether a value has shown {@code convention}. */
  boolean isRecorded(Convention convention);

  /**
   * Records that a value is read by {@code convention}.
   *
   * @throws InputException if the input may not use it
   */
  void recordConvention(Convention convention);

  /** Returns {@code candidate} or its opposite, if the input's other values show one of them. */
  Optional<Convention> resolveAmbiguity(Convention candidate);

  /** Returns whether no value can record a convention, as under {@link #NONE}. */
  default boolean isStream() {
    return false;
  }

  /** Returns whether bytes are hexadecimal and not Base64, or null if a value must not be both. */
  default @Nullable Boolean hasHexBytes() {
    return false;
  }

  /** Adds the option {@code hex_bytes} to the conventions that the values show. */
  record DeclaredConventions(Conventions shown, @Nullable Boolean hasHexBytes)
      implements Conventions {
    @Override
    public boolean isRecorded(Convention convention) {
      return shown.isRecorded(convention);
    }

    @Override
    public void recordConvention(Convention convention) {
      shown.recordConvention(convention);
    }

    @Override
    public Optional<Convention> resolveAmbiguity(Convention candidate) {
      return shown.resolveAmbiguity(candidate);
    }

    @Override
    public boolean isStream() {
      return shown.isStream();
    }
  }
}
