package io.epochlog.simulation.model;

import io.epochlog.client.connector.CombiningRule;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.CoordinatedSink;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.core.id.LogId;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The connectors of one run of a worker. */
public final class SimulatedConnectors implements SourceFactory, SinkFactory {
  private final World world;
  private final List<SimulatedConnection> connections = new ArrayList<>();

  private boolean sourcesFail;
  private boolean sinksFail;

  /** Creates connectors for the jobs of {@code world}. */
  public SimulatedConnectors(World world) {
    this.world = world;
  }

  /** Makes this worker's source readers fail until the returned action runs. */
  public Runnable failSources() {
    sourcesFail = true;
    return () -> sourcesFail = false;
  }

  /** Breaks this worker's sink connections, and refuses new ones until the returned action runs. */
  public Runnable failSinks() {
    sinksFail = true;
    connections.forEach(SimulatedConnection::abort);
    return () -> sinksFail = false;
  }

  /** Returns the number of sink connections that the worker has not closed. */
  public long countOpenConnections() {
    return connections.stream().filter(SimulatedConnection::isOpen).count();
  }

  @Override
  public String getType() {
    return SimulatedJob.CONNECTOR_TYPE;
  }

  @Override
  public Source createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    return getJob(options).getSource().createView(() -> sourcesFail);
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    BucketSink bucketSink = getJob(options).findBucketSink();
    if (bucketSink != null) {
      return bucketSink;
    }
    SimulatedSink sink = getJob(options).getSink(options.getString(SimulatedJob.SINK_OPTION));
    if (sink.isCoordinated()) {
      return new CoordinatedSink() {
        @Override
        public int getMaxConnections() {
          return sink.getMaxConnections();
        }

        @Override
        public void checkAccess(int shardIndex) throws SinkException {
          checkSinkAccess(sink);
        }

        @Override
        public CoordinatedConnection createConnection(SinkClaim claim) {
          return new SimulatedTableConnection(world, sink, claim, openConnection(sink, claim));
        }
      };
    }
    return new KeyOrderCheckingSink() {
      @Override
      public SinkConnection createCheckingConnection(
          SinkClaim claim, Supplier<KeyOrderRule> rules) {
        SimulatedConnection connection = openConnection(sink, claim);
        connection.setEpochListener(
            epoch ->
                world.notifyObservers(
                    observer -> observer.observeCheckedWrite(sink, epoch, rules.get())));
        return connection;
      }

      @Override
      public void readMovedKeys(LogId logId, Consumer<String> consumer) {}

      @Override
      public Optional<CombiningRule> getCombiningRule() {
        return sink.combinesRows()
            ? Optional.of(new CombiningRule.Increment(Set.of(SourceRow.AMOUNT_COLUMN)))
            : Optional.empty();
      }

      @Override
      public int getShardCount() {
        return sink.getShardCount();
      }

      @Override
      public int getMaxConnections() {
        return sink.getMaxConnections();
      }

      @Override
      public SinkConnection createConnection(SinkClaim claim) {
        return openConnection(sink, claim);
      }

      @Override
      public void checkAccess(int shardIndex) throws SinkException {
        checkSinkAccess(sink);
      }
    };
  }

  private void checkSinkAccess(SimulatedSink sink) throws SinkException {
    if (sinksFail
        || sink.getMode() == SimulatedSink.Mode.REFUSING
        || sink.getMode() == SimulatedSink.Mode.HANGING) {
      throw new SinkException(SinkException.Kind.RETRYABLE, SimulatedSource.INJECTED_FAULT, null);
    }
  }

  private SimulatedConnection openConnection(SimulatedSink sink, SinkClaim claim) {
    connections.add(new SimulatedConnection(world, sink, claim));
    if (sinksFail) {
      connections.getLast().abort();
    }
    return connections.getLast();
  }

  private SimulatedJob getJob(ConnectorOptions options) {
    return world.getJob(options.getString(SimulatedJob.LOG_OPTION));
  }
}
