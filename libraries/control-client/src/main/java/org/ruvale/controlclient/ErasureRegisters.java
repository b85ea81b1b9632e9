package org.ruvale.controlclient;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;

/**
 * The registers by which a site has the linkers compact their shards after an erasure. Both hold
 * the time of an erasure, and nothing about its records.
 */
public final class ErasureRegisters {
  private ErasureRegisters() {}

  /** Returns the register of the site's latest erasure whose withdrawals are published. */
  public static String getRequestKey(String site) {
    return "site/" + site + "/public/erasure";
  }

  /** Returns the register of the latest request after which all linkers have compacted. */
  public static String getCompletionKey(String site) {
    return "linkage/erasures/" + site;
  }

  /** Returns 0 for an absent register. */
  public static long getTimeMillis(NetworkState state, String key) {
    return state.parseRegister(key, Int64Value.parser()).getValue();
  }

  public static ByteString formatTime(long timeMillis) {
    return Int64Value.of(timeMillis).toByteString();
  }
}
