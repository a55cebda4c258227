package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.Main;
import java.io.BufferedWriter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs installed programs, and the command in a process of its own. */
public final class Programs {
  /** The root of the checkout. Tests run in their module's directory. */
  public static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

  private Programs() {}

  /** Returns the program called {@code name} on {@code PATH}. */
  public static Path findProgram(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    name + " is not on PATH; .ci/run lists the packages that the tests need"));
  }

  /** Returns a builder that runs the command in a new JVM, with this JVM's class path. */
  public static ProcessBuilder createCommandProcess(String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + CHECKOUT.resolve("cli/src/main/jvm/common.options"),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command);
  }

  /** Runs a process that must succeed, with {@code input} as its standard input. */
  public static void runProcess(ProcessBuilder builder, String input)
      throws IOException, InterruptedException {
    Process process = builder.redirectErrorStream(true).start();
    try (BufferedWriter writer = process.outputWriter()) {
      writer.write(input);
    }
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }
}
