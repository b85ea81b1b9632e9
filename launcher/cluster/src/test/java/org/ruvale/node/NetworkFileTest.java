package org.ruvale.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.cluster.ClusterOptions;
import org.ruvale.cluster.LocalCluster;
import org.ruvale.cluster.provision.NetworkEditor;
import org.ruvale.config.ConfigFiles;
import org.ruvale.config.NetworkConfig;
import tools.jackson.databind.node.ObjectNode;

class NetworkFileTest {
  private Path file;
  private NetworkFile network;
  private NetworkConfig initial;
  private int writeCount;

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws IOException {
    initial =
        LocalCluster.initialize(directory, new ClusterOptions().setSites(List.of("a")))
            .getNetwork();
    file = directory.resolve("network.yaml");
    network = new NetworkFile(file);
  }

  @Test
  void editedColumnWaitsForARestartAndDoesNotHoldBackARemoval() throws IOException {
    NetworkEditor editor = new NetworkEditor(initial);
    editor.removeNode("gateway-2");
    ObjectNode edited = ConfigFiles.convertToTree(editor.build()).asObject();
    edited
        .withObject("/dictionary/columns/0")
        .putArray("levels")
        .add("male")
        .add("female")
        .add("other");

    installDescription(edited);

    assertThat(network.get().findNode("gateway-2")).isEmpty();
    assertThat(network.get().dictionary()).isEqualTo(initial.dictionary());
    assertThat(network.needsRestart()).isTrue();
    assertThat(network.isRefused()).isFalse();
  }

  @Test
  void addedColumnLevelAndCodeListNeedNoRestartButAnEditedListDoes() throws IOException {
    ObjectNode edited = ConfigFiles.convertToTree(initial).asObject();
    edited
        .withArray("/dictionary/columns")
        .addObject()
        .put("name", "stage")
        .put("kind", "category")
        .putArray("levels")
        .add("I");
    edited.withObject("/dictionary/code_lists").putArray("heart_failure").add("I50");
    installDescription(edited.put("version", initial.version() + 1));
    edited
        .withArray("/dictionary/columns/" + initial.dictionary().columns().size() + "/levels")
        .add("II");
    installDescription(edited.put("version", initial.version() + 2));

    assertThat(network.get().dictionary().columns().getLast().levels()).containsExactly("I", "II");
    assertThat(network.needsRestart()).isFalse();

    edited.withArray("/dictionary/code_lists/heart_failure").add("I11");
    installDescription(edited.put("version", initial.version() + 3));

    assertThat(network.get().dictionary().codeLists().get("heart_failure")).containsExactly("I50");
    assertThat(network.needsRestart()).isTrue();
  }

  @Test
  void reportsARefusedDescriptionUntilAValidOneIsInstalled() throws IOException {
    installDescription(ConfigFiles.convertToTree(initial).asObject().put("unknown_field", 1));
    assertThat(network.isRefused()).isTrue();

    installDescription(initial);

    assertThat(network.isRefused()).isFalse();
    assertThat(network.needsRestart()).isFalse();
  }

  @Test
  void refusesADescriptionThatDropsARevocation() throws IOException {
    var description = ConfigFiles.convertToTree(initial).asObject();
    description.putArray("revoked_certificates").add("ab");
    installDescription(description.put("version", initial.version() + 1));
    assertThat(network.isRefused()).isFalse();

    description.putArray("revoked_certificates");
    installDescription(description.put("version", initial.version() + 2));

    assertThat(network.isRefused()).isTrue();
  }

  private void installDescription(Object description) throws IOException {
    ConfigFiles.write(file, description);
    Files.setLastModifiedTime(file, FileTime.fromMillis(++writeCount));
    network.reload(_ -> {});
  }
}
