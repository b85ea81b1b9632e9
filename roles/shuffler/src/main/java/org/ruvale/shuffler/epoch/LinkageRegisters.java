package org.ruvale.shuffler.epoch;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.Optional;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.Restores;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ShufflerPlan;
import org.ruvale.wire.ShufflerRestoreFloor;
import org.ruvale.wire.ShufflerState;

/** The registers in which the lease holder keeps what a successor needs. */
public final class LinkageRegisters {
  public static final int FORMAT_VERSION = 5;
  static final String STATE_KEY = "linkage/state";
  static final String PLAN_KEY = "linkage/plan";
  static final String RESTORE_FLOOR_KEY = "linkage/restore-floor";

  private LinkageRegisters() {}

  public static ShufflerState parseState(NetworkState network) throws IOException {
    ShufflerState state = ShufflerState.parseFrom(getValue(network, STATE_KEY));
    if (state.getFormatVersion() > FORMAT_VERSION) {
      throw new IOException(STATE_KEY + " has the later format " + state.getFormatVersion());
    }
    return state;
  }

  public static ShufflerPlan parsePlan(NetworkState network) throws IOException {
    return ShufflerPlan.parseFrom(getValue(network, PLAN_KEY));
  }

  static ShufflerRestoreFloor parseRestoreFloor(NetworkState network) {
    return network.parseRegister(RESTORE_FLOOR_KEY, ShufflerRestoreFloor.parser());
  }

  /** Returns the write of the floor, if neither a floor nor an epoch has followed a restore. */
  static Optional<ControlRegister> createRestoreFloorWrite(NetworkState network) {
    long beginIndex = Restores.getRestore(network).getBeginIndex();
    if (beginIndex <= getVersion(network, STATE_KEY)
        || beginIndex == parseRestoreFloor(network).getBeginIndex()) {
      return Optional.empty();
    }
    var floor =
        ShufflerRestoreFloor.newBuilder()
            .setBeginIndex(beginIndex)
            .addAllWatermarks(network.heads().values());
    return Optional.of(createWrite(network, RESTORE_FLOOR_KEY, floor.build()));
  }

  /** Returns a write that succeeds only if the register is still as in {@code network}. */
  static ControlRegister createWrite(NetworkState network, String key, Message value) {
    return ControlRegister.newBuilder()
        .setKey(key)
        .setVersion(getVersion(network, key))
        .setValue(value.toByteString())
        .build();
  }

  /** Returns the log index of the register's last write, or 0. */
  private static long getVersion(NetworkState network, String key) {
    return network.findRegister(key).map(ControlRegister::getVersion).orElse(0L);
  }

  private static ByteString getValue(NetworkState network, String key) {
    return network.findRegister(key).map(ControlRegister::getValue).orElse(ByteString.EMPTY);
  }
}
