package io.epochlog.benchmarks.kafka;

import io.epochlog.cli.bench.ProcessMeter;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.testing.KafkaCluster;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The benchmark's side of the client processes. They end with the cluster. */
final class ClientGroup {
  private static final int MAX_LOG_CHARACTERS = 4000;

  private final KafkaCluster cluster;
  private final List<ProcessMeter.MeteredProcess> processes = new ArrayList<>();
  private final List<ObjectOutputStream> inputs = new ArrayList<>();
  private final AtomicInteger readyCount = new AtomicInteger();
  private volatile Consumer<ClientEvent> listener = _ -> readyCount.incrementAndGet();

  ClientGroup(KafkaCluster cluster, int processCount, List<String> jvmOptions) throws IOException {
    this.cluster = cluster;
    for (int index = 0; index < processCount; index++) {
      String name = "client-" + index;
      Process process =
          cluster.startJvm(
              name,
              jvmOptions,
              List.of(
                  ClientProcess.class.getName(),
                  Integer.toString(index),
                  Integer.toString(processCount)));
      processes.add(new ProcessMeter.MeteredProcess(name, "client", process.toHandle()));
      inputs.add(new ObjectOutputStream(process.getOutputStream()));
      Thread.ofPlatform().daemon().start(() -> readEvents(process));
    }
  }

  List<ProcessMeter.MeteredProcess> getProcesses() {
    return processes;
  }

  boolean isReady() {
    return readyCount.get() == processes.size();
  }

  /** Sets who receives the events that follow {@link ClientEvent.Ready}. */
  void setListener(Consumer<ClientEvent> newListener) {
    listener = newListener;
  }

  void sendToAll(Serializable message) throws IOException {
    for (ObjectOutputStream input : inputs) {
      input.writeObject(message);
      input.flush();
    }
  }

  /** Throws, with the end of its log, if one of {@code candidates} has exited. */
  void checkAlive(List<ProcessMeter.MeteredProcess> candidates) throws IOException {
    for (ProcessMeter.MeteredProcess process : candidates) {
      if (!process.handle().isAlive()) {
        String log = cluster.readLog(process.name());
        throw new CommandException(
            "%s exited during the run; its log ends with:%n%s"
                .formatted(
                    process.name(), log.substring(Math.max(0, log.length() - MAX_LOG_CHARACTERS))));
      }
    }
  }

  private void readEvents(Process process) {
    try (ObjectInputStream events = new ObjectInputStream(process.getInputStream())) {
      while (true) {
        ClientEvent event = (ClientEvent) events.readObject();
        listener.accept(event);
      }
    } catch (IOException | ClassNotFoundException _) {
      // checkAlive reports it, unless the run has ended.
      process.destroyForcibly();
    }
  }
}
