package org.ruvale.shuffler.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import org.junit.jupiter.api.Test;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.Restores;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlRestore;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.ControlWatermark;
import org.ruvale.wire.ShufflerState;

class LinkageRegistersTest {
  private static final ControlWatermark HEAD =
      ControlWatermark.newBuilder().setSite("a").setBatchCount(3).build();
  private static final ShufflerState STATE = ShufflerState.newBuilder().setNextPersonId(1).build();

  @Test
  void floorIsRecordedOnceAfterARestoreAndNotAfterALaterEpoch() {
    NetworkState backup =
        putRegister(NetworkState.EMPTY, LinkageRegisters.STATE_KEY, 10, STATE)
            .applyUpdate(ControlUpdate.newBuilder().addHeads(HEAD).build());
    assertThat(LinkageRegisters.createRestoreFloorWrite(backup)).isEmpty();

    NetworkState restored =
        putRegister(
            backup,
            Restores.REGISTER_KEY,
            25,
            ControlRestore.newBuilder().setBeginIndex(20).build());
    ControlRegister write = LinkageRegisters.createRestoreFloorWrite(restored).orElseThrow();
    NetworkState recorded =
        restored.applyUpdate(ControlUpdate.newBuilder().addRegisters(write).build());
    assertThat(LinkageRegisters.parseRestoreFloor(recorded).getWatermarksList())
        .containsExactly(HEAD);
    assertThat(LinkageRegisters.createRestoreFloorWrite(recorded)).isEmpty();

    // A restore under release 0.2.0 has left no floor.
    assertThat(
            LinkageRegisters.createRestoreFloorWrite(
                putRegister(restored, LinkageRegisters.STATE_KEY, 30, STATE)))
        .isEmpty();
  }

  private static NetworkState putRegister(
      NetworkState state, String key, long version, Message value) {
    var register =
        ControlRegister.newBuilder().setKey(key).setVersion(version).setValue(value.toByteString());
    return state.applyUpdate(ControlUpdate.newBuilder().addRegisters(register).build());
  }
}
