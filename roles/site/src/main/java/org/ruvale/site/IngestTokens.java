package org.ruvale.site;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int32Value;
import com.google.protobuf.InvalidProtocolBufferException;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.wire.ControlRegister;

/**
 * Selects the site's bearer token. A register keeps the highest version that any replica has had in
 * its settings, so that a replica with the default settings does not accept a replaced token.
 */
record IngestTokens(
    String site, int configuredVersion, OrganizationKeys keys, ControlClient control) {
  static String getRegisterKey(String site) {
    return "site/" + site + "/token-version";
  }

  /** Returns the register's value for {@code version}; the first version needs no register. */
  static ByteString formatVersion(int version) {
    return version <= 1 ? ByteString.EMPTY : Int32Value.of(version).toByteString();
  }

  /** Returns 0 for an empty or damaged value. */
  static int parseVersion(ByteString value) {
    try {
      return Int32Value.parseFrom(value).getValue();
    } catch (InvalidProtocolBufferException e) {
      return 0;
    }
  }

  String getToken() {
    ByteString value =
        control
            .getState()
            .findRegister(getRegisterKey(site))
            .map(ControlRegister::getValue)
            .orElse(ByteString.EMPTY);
    return keys.getIngestToken(Math.max(configuredVersion, parseVersion(value)));
  }
}
