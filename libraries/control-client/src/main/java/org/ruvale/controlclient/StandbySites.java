package org.ruvale.controlclient;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.StandbyState;

/** Which sites keep standby shares at the aggregators, and of which batches. */
public final class StandbySites {
  private StandbySites() {}

  public static String getRegisterKey(String site) {
    return "site/" + site + "/public/standby";
  }

  /** Returns the state of a site that has opted in. */
  public static Optional<StandbyState> findState(NetworkState state, String site) {
    return state.findRegister(getRegisterKey(site)).map(StandbySites::parseState);
  }

  /** Parses a register; an absent one has no columns. */
  public static StandbyState parseState(ControlRegister register) {
    try {
      return StandbyState.parseFrom(register.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The register " + register.getKey() + " is malformed", e);
    }
  }

  /** Returns the sharing that has the durable batches: the previous one, until it is replaced. */
  public static StandbyState getServingState(StandbyState state) {
    return state.hasPrevious() ? state.getPrevious() : state;
  }

  /**
   * Returns the last watermark that a new epoch may have for {@code site}: its log's end, or as
   * much of it as has durable standby shares.
   */
  public static ControlWatermark getPublishableHead(NetworkState state, String site) {
    ControlWatermark published = NetworkState.getWatermark(state.latestEpoch(), site);
    return findState(state, site)
        .map(standby -> getServingState(standby).getDurable())
        .map(durable -> durable.getBatchCount() > published.getBatchCount() ? durable : published)
        .orElseGet(() -> state.getHead(site));
  }
}
