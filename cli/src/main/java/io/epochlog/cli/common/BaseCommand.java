package io.epochlog.cli.common;

import io.epochlog.jobs.common.CommandException;
import java.io.Console;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Gives a command its output streams and the options that it inherits. */
public abstract class BaseCommand {
  // Injected by picocli.
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  /** Returns the value of {@code --config}, at whichever level of the command it was given. */
  protected final Optional<Path> findConfigOption() {
    return Optional.ofNullable(spec.root().findOption("--config").getValue());
  }

  /** Prints a line to standard output. */
  protected final void printLine(String line) {
    spec.commandLine().getOut().println(line);
  }

  /** Prints text that has its own line ends to standard output. */
  protected final void printText(String text) {
    PrintWriter output = spec.commandLine().getOut();
    output.print(text);
    output.flush();
  }

  /** Returns whether a write to standard output has failed. */
  protected final boolean hasOutputFailed() {
    return spec.commandLine().getOut().checkError();
  }

  /** Prints a line that is not part of the result to standard error. */
  protected final void printNotice(String line) {
    spec.commandLine().getErr().println(line);
  }

  /** Returns whether a person is likely to be watching standard output. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  protected static boolean isInteractive() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** Parses an option's value with a parser that throws {@link IllegalArgumentException}. */
  protected static <T> T parseOption(String optionName, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new CommandException(optionName + ": " + e.getMessage(), e);
    }
  }
}
