package org.ruvale.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.crypto.tink.util.SecretBytes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.ruvale.security.SecretKeys;

class SiteSecretsTest {
  @Test
  void reorderedOperatorsGetOtherStandbyMasksButTheSameRecordTokens() {
    SiteSecrets before = SiteSecrets.derive(SiteSecretsTest::deriveKey, List.of("a", "b", "c"));
    SiteSecrets after = SiteSecrets.derive(SiteSecretsTest::deriveKey, List.of("a", "c", "b"));

    assertThat(after.standbyMasks().hashInt(1)).isNotEqualTo(before.standbyMasks().hashInt(1));
    assertThat(after.recordTokens().hashInt(1)).isEqualTo(before.recordTokens().hashInt(1));
  }

  private static SecretBytes deriveKey(String purpose) {
    return SecretKeys.createKey(Hashing.sha256().hashString(purpose, UTF_8));
  }
}
