package io.epochlog.testing;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import java.util.List;
import java.util.UUID;

/**
 * The sink and the store on which the contracts of single capabilities run. The store is empty at
 * the start of each test. A test class implements the contract of each capability of its sink.
 */
public interface SinkFixture {
  /** The id of the sink under test. */
  SinkId SINK_ID = new SinkId(new UUID(0, 1));

  /** The vnodes of every claim. */
  VnodeRange VNODES = new VnodeRange(0, 2);

  /** Creates a sink of {@link SinkContract#SCHEMA}, in a mode that combines rows if it has one. */
  Sink createFixtureSink();

  /** Asserts that the store holds one row for each of the ascending {@code ids}, and no other. */
  void assertIds(List<Long> ids) throws Exception;

  /** Opens a connection, which the caller closes. */
  default SinkDriver claimVnodes(SinkId sinkId, long generation, PredecessorSink... predecessors)
      throws SinkException {
    SinkClaim claim =
        new SinkClaim(sinkId, new Generation(generation), 0, VNODES, List.of(predecessors));
    SinkDriver driver = new SinkDriver(createFixtureSink(), SinkContract.SCHEMA, claim);
    driver.claimVnodes();
    return driver;
  }

  /** Commits a row in vnode 0 through a connection of its own, and returns the store's identity. */
  default StoreIdentity commitRow(long generation, long id) throws SinkException {
    try (SinkDriver driver = claimVnodes(SINK_ID, generation)) {
      driver.addRow(0, id, "a").commitRows();
      return driver.getConnection().identifyStore();
    }
  }
}
