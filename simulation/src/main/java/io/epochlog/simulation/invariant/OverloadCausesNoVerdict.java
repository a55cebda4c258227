package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.ClusterEvent;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.World;
import java.util.regex.Pattern;

/**
 * While only the coordinators are slow, no node is down, degraded or excluded, and no writer or
 * sink task is replaced.
 */
public final class OverloadCausesNoVerdict extends Invariant {
  private static final Pattern VERDICT =
      Pattern.compile(" is (down|degraded|excluded)|recovering from");

  private boolean isEnabled = true;

  /** Creates the invariant for a cluster whose job is running, and has had no fault. */
  public OverloadCausesNoVerdict(World world) {
    super(world);
  }

  /** Ends the checks, because another node is about to fail. */
  public void disableChecks() {
    isEnabled = false;
  }

  @Override
  public void observeAppliedCommand(Command command) {
    require(
        !isEnabled
            || !command.hasStartGeneration()
            || !command.getStartGeneration().getSinkId().isEmpty(),
        "the writers have a new generation");
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    for (ClusterEvent event : response.getGetStatus().getEventsList()) {
      require(!isEnabled || !VERDICT.matcher(event.getMessage()).find(), "%s", event.getMessage());
    }
  }
}
