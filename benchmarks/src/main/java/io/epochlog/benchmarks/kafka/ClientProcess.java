package io.epochlog.benchmarks.kafka;

import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.core.schema.Schema;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * The process that stands in for a worker: a thread for each of its producers and consumers. From
 * standard input it reads a {@link Workload} to connect with, the same with its start time, and
 * then each {@link LoadState}. It writes each {@link ClientEvent} to standard output.
 */
public final class ClientProcess {
  private final ObjectOutputStream output;
  private volatile LoadState state = LoadState.RUNNING;
  private volatile boolean draining;

  private ClientProcess() throws IOException {
    output = new ObjectOutputStream(new BufferedOutputStream(System.out));
    output.flush();
  }

  /** Takes this process's index and the number of processes. It exits when its input ends. */
  public static void main(String[] arguments)
      throws IOException, ClassNotFoundException, SQLException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          LoggerFactory.getLogger(ClientProcess.class).error("{} failed", thread, failure);
          Runtime.getRuntime().halt(1);
        });
    new ClientProcess().runClients(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
  }

  private void runClients(int index, int processCount)
      throws IOException, ClassNotFoundException, SQLException {
    ObjectInputStream input = new ObjectInputStream(System.in);
    Workload layout = (Workload) input.readObject();
    List<BarrierProducer> producers =
        Arrays.stream(Workload.listOwnedItems(index, processCount, layout.producerCount()))
            .parallel()
            .mapToObj(producer -> new BarrierProducer(producer, layout))
            .toList();
    Schema schema =
        Workload.createSource(layout.generatorOptions(), layout.vnodeCount())
            .getGenerator()
            .getSchema();
    List<PartitionConsumer> consumers = new ArrayList<>();
    for (int consumer : Workload.listOwnedItems(index, processCount, layout.consumerCount())) {
      consumers.add(new PartitionConsumer(consumer, layout, schema));
    }
    sendEvent(new ClientEvent.Ready());
    Workload workload = (Workload) input.readObject();
    GeneratorSource source =
        Workload.createSource(workload.generatorOptions(), workload.vnodeCount());
    for (BarrierProducer producer : producers) {
      new Thread(() -> producer.produceRows(workload, source, () -> draining, this::sendEvent))
          .start();
    }
    for (PartitionConsumer consumer : consumers) {
      new Thread(() -> consumer.consumeRows(() -> state, this::sendEvent)).start();
    }
    while (true) {
      LoadState next = (LoadState) input.readObject();
      if (next == LoadState.DRAINING) {
        draining = true;
      } else {
        state = next;
      }
    }
  }

  private synchronized void sendEvent(ClientEvent event) {
    try {
      output.writeObject(event);
      output.reset();
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
