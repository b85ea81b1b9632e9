package org.ruvale.aggregator.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.SitePolicy;

class QueryLoaderTest {
  private static final NetworkState ALLOWING = NetworkState.EMPTY;
  private static final NetworkState DECLINING =
      NetworkState.EMPTY.applyUpdate(
          ControlUpdate.newBuilder()
              .addRegisters(
                  ControlRegister.newBuilder()
                      .setKey(SitePolicies.getRegisterKey("clinic"))
                      .setValue(SitePolicy.newBuilder().setRestricted(true).build().toByteString()))
              .build());

  @Test
  void onlyTheCurrentPolicyDeclinesAProject() {
    assertThat(QueryLoader.declinesProject("clinic", "study", () -> DECLINING, () -> ALLOWING))
        .isFalse();
    assertThat(QueryLoader.declinesProject("clinic", "study", () -> DECLINING, () -> DECLINING))
        .isTrue();
  }

  @Test
  void anAllowedProjectNeedsNoRead() {
    assertThat(QueryLoader.declinesProject("clinic", "study", () -> ALLOWING, () -> fail("a read")))
        .isFalse();
  }
}
