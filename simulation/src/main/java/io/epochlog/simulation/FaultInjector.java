package io.epochlog.simulation;

import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNetwork;
import io.epochlog.rpc.proto.Request;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and ends faults at random times. Each seed enables a random subset of the kinds, so that
 * some seeds repeat a few faults often. Half of the faults wait for a message of the protocol,
 * because the windows of most races last only milliseconds.
 */
final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final List<Request.BodyCase> TRIGGERS =
      List.of(
          Request.BodyCase.REPORT_PHASE,
          Request.BodyCase.APPEND_BLOB,
          Request.BodyCase.ALLOCATE_BLOBS,
          Request.BodyCase.READ_BLOB);

  private final FakeCluster cluster;
  private final Draws draws;
  private final List<Fault> faults = new ArrayList<>();
  private final List<Runnable> activeFaultEnds = new ArrayList<>();
  private final int meanGapMillis;
  private Request.BodyCase trigger = Request.BodyCase.BODY_NOT_SET;
  private boolean stopped;

  FaultInjector(World world, List<Fault> candidates) {
    cluster = world.getCluster();
    draws = world.getDraws();
    double share = draws.drawElement(List.of(0.1, 0.25, 0.6));
    candidates.stream().filter(_ -> draws.drawChance(share)).forEach(faults::add);
    faults.add(draws.drawElement(candidates));
    meanGapMillis = draws.drawMagnitude(150, 2000);
  }

  void scheduleNextFault() {
    cluster.schedule(
        Duration.ofMillis(draws.drawInt(0, 2 * meanGapMillis)),
        () -> {
          if (stopped) {
            return;
          }
          scheduleNextFault();
          if (trigger == Request.BodyCase.BODY_NOT_SET && draws.drawChance(0.5)) {
            trigger = draws.drawElement(TRIGGERS);
          } else {
            startFault();
          }
        });
  }

  void observeMessage(FakeNetwork.Message message) {
    if (message.hasBody(trigger) && draws.drawChance(0.4)) {
      trigger = Request.BodyCase.BODY_NOT_SET;
      cluster.schedule(draws.drawMillis(1, 100).dividedBy(20), this::startFault);
    }
  }

  /** Ends every active fault, and starts no more. */
  void stopFaults() {
    stopped = true;
    List.copyOf(activeFaultEnds).forEach(Runnable::run);
  }

  private void startFault() {
    if (stopped) {
      return;
    }
    Fault fault = draws.drawElement(faults);
    Duration duration =
        draws.drawChance(0.5) ? draws.drawMillis(5, 1000) : draws.drawMillis(1000, 8000);
    LOG.info("FAULT {}, for {} ms", fault.name(), duration.toMillis());
    Runnable end = fault.start().get();
    Runnable endOnce =
        new Runnable() {
          @Override
          public void run() {
            if (activeFaultEnds.remove(this)) {
              LOG.info("END OF FAULT {}", fault.name());
              end.run();
            }
          }
        };
    activeFaultEnds.add(endOnce);
    cluster.schedule(duration, endOnce);
  }
}
