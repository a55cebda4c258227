package io.epochlog.coordinator.consensus.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link RatisTransport}. It is public because Ratis instantiates it by its class name. */
public final class RatisRpcType implements RpcType {
  private static final String TRANSPORT_KEY = "transport";

  static Parameters createParameters(RatisTransport transport) {
    Parameters parameters = new Parameters();
    parameters.put(TRANSPORT_KEY, transport, RatisTransport.class);
    return parameters;
  }

  @Override
  public String name() {
    return RatisRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(TRANSPORT_KEY, RatisTransport.class);
  }
}
