package org.ruvale.site.optout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.site.SiteDirectory;
import org.ruvale.site.log.BackupFiles;
import org.ruvale.wire.ControlUpdate;
import org.ruvale.wire.SiteOptOutChange;

class OptOutStoreTest {
  private static final HashFunction HASH_FUNCTION = Hashing.sipHash24();

  @Test
  void differentChangesWithOneTimestampEachHaveARegisterAndAFile(@TempDir Path directory)
      throws Exception {
    var files = new BackupFiles(new SiteDirectory(directory));
    // The state has every change, so the store writes nothing to control.
    var store = new OptOutStore("north", null, files, HASH_FUNCTION, InstantSource.system());
    List<SiteOptOutChange> changes = List.of(createExclusion("p1"), createExclusion("p2"));
    NetworkState state = NetworkState.EMPTY;
    for (SiteOptOutChange change : changes) {
      var update = ControlUpdate.newBuilder();
      update.addRegistersBuilder().setKey(store.getKey(change)).setValue(change.toByteString());
      state = state.applyUpdate(update.build());
      store.synchronizeList(state);
    }

    assertThat(List.of("p1", "p2")).allMatch(store.getList()::excludesPatient);
    assertThat(files.readValues("opt-out"))
        .containsExactlyInAnyOrder(changes.get(0).toByteString(), changes.get(1).toByteString());
  }

  private static SiteOptOutChange createExclusion(String patientId) {
    return OptOutChanges.encodeExclusions(
            List.of(PatientKey.hashId(HASH_FUNCTION, patientId)), true)
        .getFirst()
        .setTimeMillis(1000)
        .build();
  }
}
