package org.ruvale.control.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/**
 * The Ratis transport that passes through a {@link RaftMessageFilter}. Ratis instantiates it by
 * name.
 */
public final class FilteredRpcType implements RpcType {
  static final String MESSAGE_FILTER_PARAMETER = "ruvale.message_filter";

  @Override
  public String name() {
    return FilteredRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters
        .getNonNull(MESSAGE_FILTER_PARAMETER, RaftMessageFilter.class)
        .createTransport(parameters);
  }
}
