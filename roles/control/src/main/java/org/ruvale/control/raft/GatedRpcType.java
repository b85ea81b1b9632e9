package org.ruvale.control.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** The Ratis transport that passes through a {@link RaftGate}. Ratis instantiates it by name. */
public final class GatedRpcType implements RpcType {
  static final String GATE_PARAMETER = "ruvale.gate";

  @Override
  public String name() {
    return GatedRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(GATE_PARAMETER, RaftGate.class).createTransport(parameters);
  }
}
