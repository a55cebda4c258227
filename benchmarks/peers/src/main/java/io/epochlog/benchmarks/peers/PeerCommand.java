package io.epochlog.benchmarks.peers;

import io.epochlog.core.text.Quantities;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The main class of {@code benchmarks/run-peer}. */
@Command(
    name = "run-peer",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {FlinkSqlCommand.class, FlussCommand.class, LogWriterCommand.class})
public final class PeerCommand {
  private PeerCommand() {}

  /** Runs a subcommand, and exits with its status. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new PeerCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, Quantities::parseDuration)
            .execute(arguments));
  }

  static void printNotice(String line) {
    System.err.println(line);
  }

  /** Starts a JVM that writes to {@code logFile}, and that is killed when this one exits. */
  static Process startJvm(Path logFile, String classPath, List<String> arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.io.tmpdir=" + logFile.getParent(),
                "-cp",
                classPath));
    command.addAll(arguments);
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    return process;
  }

  /** Returns this module's directory {@code target}. */
  static Path getBuildDirectory() {
    URL classes = PeerCommand.class.getProtectionDomain().getCodeSource().getLocation();
    return Path.of(URI.create(classes.toString())).resolve("..").normalize();
  }
}
