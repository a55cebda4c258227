package io.epochlog.system.faults;

import io.epochlog.cli.cluster.LocalNode;
import java.time.Duration;
import java.util.List;

/**
 * One planned fault.
 *
 * @param delay from the start of its round
 * @param seed decides its details
 */
record Fault(FaultKind kind, List<LocalNode> nodes, Duration delay, Duration duration, long seed) {
  @Override
  public String toString() {
    return "%s %s for %s ms"
        .formatted(kind, nodes.stream().map(LocalNode::getId).toList(), duration.toMillis());
  }
}
