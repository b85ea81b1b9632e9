package org.ruvale.site.linkage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.wire.SiteKeyRing;

class LinkageKeysTest {
  private final SiteKeyRing.Builder ring = SiteKeyRing.newBuilder();

  @Test
  void keepsThePublishedVersionUntilARelinkReplacesIt() {
    for (int version = 1; version <= 7; version++) {
      addVersion(1);
    }
    assertThat(listLiveVersions()).containsExactly(1, 2, 3, 4, 5, 6, 7);
    addVersion(7);
    assertThat(listLiveVersions()).containsExactly(5, 6, 7, 8);
  }

  @Test
  void refusesMoreRotationsThanTheRegisterHolds() {
    for (int version = 1; version <= 8; version++) {
      addVersion(1);
    }
    assertThatThrownBy(() -> addVersion(1)).hasMessageContaining("key version 8 is not published");
  }

  private void addVersion(int publishedVersion) {
    ring.addVersionsBuilder().putWrappedLinkageKeys("north", ByteString.copyFromUtf8("key"));
    LinkageKeys.retireVersions(ring, publishedVersion);
  }

  private List<Integer> listLiveVersions() {
    return IntStream.rangeClosed(1, ring.getVersionsCount())
        .filter(version -> ring.getVersions(version - 1).getWrappedLinkageKeysCount() > 0)
        .boxed()
        .toList();
  }
}
