package org.ruvale.site.linkage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.encoding.Encoder;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameCounts;
import org.ruvale.encoding.NameTable;
import org.ruvale.storage.FileStore;

class NameCountStoreTest {
  private static final SecretBytes LINKAGE_KEY =
      SecretBytes.copyFrom(new byte[32], InsecureSecretKeyAccess.get());
  private final List<Long> countedHorizons = new ArrayList<>();

  @Test
  void countsAgainOnlyForAnotherHorizonOrACorruptFile(@TempDir Path directory) throws IOException {
    FileStore files = FileStore.open(directory);
    NameCountStore store = new NameCountStore(files);
    byte[] expected = encodeIdentity(store.getCounts(80, this::countNames));
    assertThat(expected).isNotEqualTo(encodeIdentity(NameCounts.EMPTY));

    store.getCounts(64, this::countNames);
    assertThat(encodeIdentity(store.getCounts(80, this::countNames))).isEqualTo(expected);
    assertThat(countedHorizons).containsExactly(80L, 64L);

    Files.writeString(files.getPath(files.listNames().getFirst()), "corrupt");
    assertThat(encodeIdentity(store.getCounts(80, this::countNames))).isEqualTo(expected);
    store.getCounts(96, this::countNames);
    assertThat(countedHorizons).containsExactly(80L, 64L, 80L, 96L);
    assertThat(files.listNames()).hasSize(1);
  }

  private NameCounts countNames(long horizon) {
    countedHorizons.add(horizon);
    NameCounts.Builder builder = NameCounts.builder(horizon);
    for (int row = 0; row < horizon; row++) {
      builder.add(createIdentity(row));
    }
    return builder.build();
  }

  private static byte[] encodeIdentity(NameCounts counts) {
    var settings = new EncodingSettings(1_000_000, List.of(), NameTable.getBuiltIn());
    byte[] encoding = new byte[settings.getEncodingBytes()];
    new Encoder(LINKAGE_KEY, "site", settings, counts).encode(createIdentity(0), encoding, 0);
    return encoding;
  }

  private static Identity createIdentity(int row) {
    String birthDate = (1920 + row) + "-03-04";
    return Identities.createIdentity(
        "r" + row,
        List.of("p" + row, "Ada", "Quorvane", birthDate, "F", "1 Elm St", "Ely", "1234"));
  }
}
