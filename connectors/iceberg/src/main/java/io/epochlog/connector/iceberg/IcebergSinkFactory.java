package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.CoordinatedConnection;
import io.epochlog.client.connector.CoordinatedSink;
import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.core.schema.Schema;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Creates sinks of type {@code iceberg}. */
public final class IcebergSinkFactory implements SinkFactory {
  @Override
  public String getType() {
    return "iceberg";
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    TableSchemas.validateColumnNames(schema);
    IcebergOptions parsed = IcebergOptions.parse(options);
    TableSchemas.validatePartitionTerms(parsed.partitionTerms(), schema);
    return new IcebergSink(parsed, schema);
  }

  @Override
  public Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
    return TableTargets.identifyTable(IcebergOptions.parse(options));
  }

  private record IcebergSink(IcebergOptions options, Schema schema) implements CoordinatedSink {
    @Override
    public int getMaxConnections() {
      return options.maxConnections();
    }

    @Override
    public void checkTarget(int shardIndex) throws SinkException {
      new TableInspector(options).checkTable(schema);
    }

    @Override
    public void checkAddedColumn() {
      new TableInspector(options).checkAddedColumn(schema.columns().getLast());
    }

    @Override
    public TargetHistory inspectTarget(List<ConnectorOptions> otherSinks) throws SinkException {
      return new TableInspector(options).fetchHistory();
    }

    @Override
    public boolean canInheritProgress() {
      return true;
    }

    @Override
    public void checkAccess(int shardIndex) throws SinkException {
      new TableInspector(options).checkCatalogAccess();
    }

    @Override
    public boolean canFenceReaders() {
      return true;
    }

    @Override
    public void fenceReaders(PredecessorSink ended, int shardIndex) throws SinkException {
      new TableInspector(options).fenceSink(ended.sinkId());
    }

    @Override
    public boolean isTargetEmpty() {
      return new TableInspector(options).isTableMissing();
    }

    @Override
    public Optional<String> getTableName() {
      return Optional.of(options.table().toString());
    }

    @Override
    public MemoryDemand getMemoryDemand() {
      return WriterMemory.computeDemand(schema.getColumnCount());
    }

    @Override
    public CoordinatedConnection createConnection(SinkClaim claim) {
      return new IcebergConnection(options, schema, claim);
    }
  }
}
