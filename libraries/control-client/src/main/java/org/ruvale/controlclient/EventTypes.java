package org.ruvale.controlclient;

import com.google.protobuf.ByteString;
import org.ruvale.config.NetworkConfig;
import org.ruvale.error.ErrorCode;
import org.ruvale.query.schema.DataDictionary;

/**
 * The register that says that some site has stored one of {@link DataDictionary#EVENT_TYPES}. It
 * does not name that site.
 */
public final class EventTypes {
  public static final String REGISTER_KEY = "sites/event-types";

  private EventTypes() {}

  public static boolean areUsed(NetworkState state) {
    return state.findRegister(REGISTER_KEY).isPresent();
  }

  /** Returns the dictionary under which new queries are compiled. */
  public static DataDictionary getDictionary(NetworkConfig network, NetworkState state) {
    return areUsed(state) ? network.dictionary().withEventTypes() : network.dictionary();
  }

  public static void markUsed(ControlClient control) {
    if (!areUsed(control.getState())) {
      try {
        control.writeRegister(REGISTER_KEY, 0, ByteString.copyFromUtf8("used"));
      } catch (ControlException e) {
        // After a conflict, another replica has written the same value.
        if (!e.hasCode(ErrorCode.CONFLICT)) {
          throw e;
        }
      }
    }
  }
}
