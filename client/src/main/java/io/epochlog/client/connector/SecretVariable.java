package io.epochlog.client.connector;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An environment variable or a file that holds a secret. A file is read at each use, so a connector
 * that asks for the value at each connection follows a rotation. The variable's name is not
 * exposed, because a user may have typed the secret in its place. Thread-safe.
 */
public final class SecretVariable {
  private final String optionKey;
  private final String name;
  private final @Nullable Path file;

  /** An open connection may still quote it after the file has changed. */
  private volatile @Nullable String lastValue;

  SecretVariable(String optionKey, String name) {
    this.optionKey = optionKey;
    this.name = name;
    file = null;
  }

  SecretVariable(String optionKey, Path file) {
    this.optionKey = optionKey;
    this.file = file;
    name = optionKey;
  }

  /** Returns the secret, if this process has the variable or can read the file. */
  public Optional<String> findValue() {
    if (file == null) {
      return Optional.ofNullable(System.getenv(name));
    }
    try {
      String value = readFile(file);
      lastValue = value;
      return Optional.of(value);
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  /** Returns the error message for a process in which {@link #findValue} is empty. */
  public String describeMissingValue() {
    if (file == null) {
      return "the environment variable that " + optionKey + " names is not set in this process";
    }
    return "%s: %s %s"
        .formatted(
            optionKey,
            file,
            Files.exists(file) ? "is no UTF-8 file that this process may read" : "does not exist");
  }

  /**
   * Replaces the secret in {@code text} with {@code $NAME}, or for a file with the option's key.
   */
  public String redactValue(String text) {
    return Optional.ofNullable(lastValue)
        .or(this::findValue)
        .filter(value -> !value.isEmpty())
        .map(value -> text.replace(value, "$" + name))
        .orElse(text);
  }

  /** A password is the first line. Another secret, such as a key, may have several. */
  private String readFile(Path path) throws IOException {
    String text = Files.readString(path);
    return optionKey.equals("password_file")
        ? text.lines().findFirst().orElse("")
        : text.replaceFirst("\\r?\\n\\z", "");
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SecretVariable variable
        && optionKey.equals(variable.optionKey)
        && name.equals(variable.name)
        && Objects.equals(file, variable.file);
  }

  @Override
  public int hashCode() {
    return Objects.hash(optionKey, name, file);
  }

  @Override
  public String toString() {
    return (file == null ? "the variable of " : "the file of ") + optionKey;
  }
}
