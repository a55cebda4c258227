package io.epochlog.system.faults;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code system-tests/fault-test}. */
@Command(
    name = "fault-test",
    mixinStandardHelpOptions = true,
    subcommands = {
      RunCommand.class,
      ObserveCommand.class,
      FailoverCommand.class,
      DegradedCommand.class
    })
public final class FaultTestMain {
  private FaultTestMain() {}

  /** Exits with 0 if every check passes. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultTestMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
