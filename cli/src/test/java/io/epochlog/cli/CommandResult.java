package io.epochlog.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of a command that ran in this JVM. */
public record CommandResult(int exitCode, String output, String errors) {
  /** Runs {@code epochlog} with the text forms of {@code arguments}. */
  public static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.runCommand(
            new PrintWriter(output),
            new PrintWriter(errors),
            Stream.of(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }
}
