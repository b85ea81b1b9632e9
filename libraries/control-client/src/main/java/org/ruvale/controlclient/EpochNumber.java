package org.ruvale.controlclient;

import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlQuery;

/** Names an epoch. Messages and files hold its {@code value}, which is 1 for the first epoch. */
public record EpochNumber(long value) {
  /** Stands for no epoch, as the value 0 does in messages. */
  public static final EpochNumber NONE = new EpochNumber(0);

  public static EpochNumber fromEpoch(ControlEpoch epoch) {
    return new EpochNumber(epoch.getNumber());
  }

  public static EpochNumber fromQuery(ControlQuery query) {
    return new EpochNumber(query.getEpoch());
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
