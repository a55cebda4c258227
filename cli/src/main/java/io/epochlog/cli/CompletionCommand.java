package io.epochlog.cli;

import io.epochlog.cli.common.BaseCommand;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** {@code epochlog completion}. */
@Command(
    name = "completion",
    description = "Print a completion script for bash and zsh: source <(epochlog completion)")
final class CompletionCommand extends BaseCommand implements Runnable {
  @Override
  public void run() {
    printText(AutoComplete.bash("epochlog", Main.createCommandLine()));
  }
}
