package io.epochlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.cli.admin.ConsumeCommand;
import io.epochlog.cli.admin.JobCommand;
import io.epochlog.cli.admin.LogCommand;
import io.epochlog.cli.admin.NodeCommand;
import io.epochlog.cli.admin.SinkCommand;
import io.epochlog.cli.bench.BenchCommand;
import io.epochlog.cli.cluster.ClusterCommand;
import io.epochlog.cli.cluster.ServerCommand;
import io.epochlog.cli.common.ClientWarmUp;
import io.epochlog.cli.common.Logging;
import io.epochlog.cli.common.StandardOutput;
import io.epochlog.cli.dashboard.DashboardCommand;
import io.epochlog.cli.demo.DemoCommand;
import io.epochlog.cli.report.RecordCommand;
import io.epochlog.cli.report.ReportCommand;
import io.epochlog.cli.status.StatusCommand;
import io.epochlog.cli.verify.VerifyCommand;
import io.epochlog.core.text.Quantities;
import io.epochlog.jobs.common.ErrorMessages;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code epochlog} command. It exits with 1 for a failure and 2 for wrong usage. */
@Command(
    name = "epochlog",
    description = "A replicated log between a streaming job and its sinks.",
    versionProvider = Main.class)
public final class Main implements IVersionProvider {

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          JobCommand.class,
          SinkCommand.class,
          NodeCommand.class,
          LogCommand.class,
          ConsumeCommand.class,
          StatusCommand.class,
          DashboardCommand.class,
          ServerCommand.Coordinator.class,
          ServerCommand.Blob.class,
          ServerCommand.Worker.class,
          BenchCommand.class,
          RecordCommand.class,
          ReportCommand.class,
          VerifyCommand.class,
          CompletionCommand.class);

  // picocli reads these three options; commands get --config through BaseCommand.
  @Option(
      names = "--config",
      paramLabel = "FILE",
      scope = ScopeType.INHERIT,
      description = "client.yaml (default: EPOCHLOG_CONFIG), or node.yaml to run a node.")
  @Nullable Path configFile;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  /** Runs a command and exits. */
  public static void main(String[] arguments) {
    // A restarted node may have a new IP address. The JVM's defaults cache the old one for 30 s,
    // and a failed lookup for 10 s. It reads these properties once, at its first lookup.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    if (arguments.length > 0
        && List.of("status", "worker").contains(arguments[0])
        && Runtime.getRuntime().availableProcessors() > 1) {
      ClientWarmUp.startThreads();
    }
    executeAndExit(createCommandLine(arguments), arguments);
  }

  /** Runs any picocli command with this command's value syntax, messages and exit codes. */
  public static void executeAndExit(CommandLine command, String... arguments) {
    // SQL text and file names contain formatted numbers, whose digits depend on the locale.
    Locale.setDefault(Locale.ROOT);
    int exitCode =
        executeCommand(
            command,
            new PrintWriter(System.out, true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            arguments);
    // A write to a pipe fails only if its reader, such as head, needs no more output.
    if (exitCode == ExitCode.OK && System.out.checkError() && !StandardOutput.isPiped()) {
      System.err.println(
          "epochlog: the output is incomplete, because a write to standard output has failed; check the free space of its disk");
      exitCode = ExitCode.SOFTWARE;
    }
    System.exit(exitCode);
  }

  /** Runs a command in this JVM and returns its exit code. */
  public static int runCommand(PrintWriter output, PrintWriter errors, String... arguments) {
    return executeCommand(createCommandLine(arguments), output, errors, arguments);
  }

  private static int executeCommand(
      CommandLine command, PrintWriter output, PrintWriter errors, String... arguments) {
    Logging.disableDriverLog();
    return command
        .setOut(output)
        .setErr(errors)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Duration.class, Main::convertDuration)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure, errors))
        .setExecutionExceptionHandler((failure, _, _) -> reportFailure(failure, errors))
        .execute(arguments);
  }

  /** Builds the model of the named subcommand only, if there is one: reflection is slow. */
  static CommandLine createCommandLine(String... arguments) {
    String firstArgument = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(firstArgument))
            .toList();
    CommandLine commandLine = new CommandLine(new Main());
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(commandLine::addSubcommand);
    return commandLine;
  }

  @Override
  public String[] getVersion() {
    return new String[] {"epochlog " + NodeVersions.CURRENT.getRelease()};
  }

  private static Duration convertDuration(String text) {
    try {
      return Quantities.parseDuration(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static int reportUsageError(ParameterException failure, PrintWriter errors) {
    CommandLine command = failure.getCommandLine();
    errors.println("epochlog: " + failure.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(failure, errors)) {
      command.usage(errors);
    }
    errors.flush();
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure, PrintWriter errors) {
    LoggerFactory.getLogger(Main.class).debug("The command failed", failure);
    boolean needsAdvice =
        failure instanceof RpcException e
            && e.getCode() == ErrorCode.TIMEOUT
            && e.getError().getWaitReason().isEmpty();
    errors.println(
        "epochlog: "
            + ErrorMessages.describeFailure(failure)
            + (needsAdvice ? "; check that a majority of the coordinators is running" : ""));
    return ExitCode.SOFTWARE;
  }
}
