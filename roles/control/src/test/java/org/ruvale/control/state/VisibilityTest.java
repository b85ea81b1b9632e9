package org.ruvale.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlUpdate;

class VisibilityTest {
  @Test
  void changesTurnOneStateIntoTheOtherAndHaveNoUnchangedRegister() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      NetworkState before = createState(random);
      NetworkState after = createState(random);
      ControlUpdate changes = Visibility.findChanges(before, after);

      assertThat(before.applyUpdate(changes).registers()).isEqualTo(after.registers());
      assertThat(changes.getRegistersList())
          .doesNotHaveDuplicates()
          .noneMatch(before.registers()::containsValue);
    }
  }

  /** Each of six registers is absent or has one of two values. */
  private static NetworkState createState(Random random) {
    ControlUpdate.Builder update = ControlUpdate.newBuilder();
    for (int index = 0; index < 6; index++) {
      update.addRegisters(
          ControlRegister.newBuilder()
              .setKey("key/" + index)
              .setValue(ByteString.copyFrom(new byte[random.nextInt(3)])));
    }
    return NetworkState.EMPTY.applyUpdate(update.build());
  }
}
