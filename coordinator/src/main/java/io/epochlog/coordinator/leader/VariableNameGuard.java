package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.rpc.VariableOption;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.tls.Role;
import java.util.stream.Stream;

/** Keeps a secret that was typed in place of a variable's name out of the replicated log. */
record VariableNameGuard(Term term, WorkerRegistry workers) {
  /** Refuses {@code request} if it names an environment variable that is not known to exist. */
  void checkRequest(Request request) {
    if (!Role.ADMINISTRATOR.maySend(request.getBodyCase())) {
      return;
    }
    for (VariableOption option : VariableOption.listOptions(request)) {
      String name = option.variableName();
      if (request.getSenderVariableNamesList().contains(name)
          || workers.hasVariable(name)
          || isNameStored(name)) {
        continue;
      }
      // The client retries this error.
      require(
          workers.hasVariableNamesOfLiveWorkers(),
          ErrorCode.OVERLOADED,
          "the new leader is waiting for the workers' heartbeats");
      throw createError(
          ErrorCode.INVALID_ARGUMENT,
          "%s names an environment variable that is set neither on a running worker nor in this"
              + " process. Give the variable's name, and not its value. Then start the workers"
              + " with the variable, or set it here to any value to confirm the name",
          option);
    }
  }

  /** Other options of a job stay changeable while its workers are down. */
  private boolean isNameStored(String name) {
    return term.getState().getLogs().stream()
        .flatMap(
            log ->
                Stream.concat(
                    Stream.of(log.getSpec()), log.getSinks().stream().map(SinkState::getSpec)))
        .flatMap(spec -> VariableOption.listOptions(spec).stream())
        .anyMatch(option -> option.variableName().equals(name));
  }
}
