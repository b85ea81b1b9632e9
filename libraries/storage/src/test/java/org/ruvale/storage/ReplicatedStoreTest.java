package org.ruvale.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicatedStoreTest {
  private static final FileFormat FORMAT = new FileFormat("test", 1);
  private static final byte[] PAYLOAD = createPayload();

  @TempDir Path directory;
  private final Map<String, Server> servers = new HashMap<>();
  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();

  @AfterEach
  void stopNodes() {
    servers.values().forEach(Server::shutdownNow);
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  @Test
  void copiesToLivePeerWhileAnotherIsDown() throws Exception {
    ReplicatedStore source = startNode("a", 0);
    startNode("b", 0);
    ReplicatedStore target = startNode("c", 0);
    servers.get("b").shutdownNow();

    source.replicate(source.getLocalStore().write("file", FORMAT, PAYLOAD));
    assertThat(target.getLocalStore().read("file", FORMAT)).isEqualTo(PAYLOAD);
  }

  @Test
  void reportsFullDiskOfPeer() throws Exception {
    ReplicatedStore source = startNode("a", 0);
    startNode("b", Long.MAX_VALUE);
    StoredFile file = source.getLocalStore().write("file", FORMAT, PAYLOAD);

    assertThatThrownBy(() -> source.replicate(file)).matches(ReplicatedStore::isPeerDiskFull);
  }

  @Test
  void transportLimitIsNotAFullDisk() {
    var failure = new IOException(Status.RESOURCE_EXHAUSTED.asRuntimeException(new Metadata()));
    assertThat(ReplicatedStore.isPeerDiskFull(failure)).isFalse();
  }

  @Test
  void repairsMissingTruncatedAndOutdatedFiles() throws Exception {
    ReplicatedStore intact = startNode("a", 0);
    ReplicatedStore damaged = startNode("b", 0);
    StoredFile file = intact.getLocalStore().write("file", FORMAT, PAYLOAD);

    assertThat(damaged.repair("file", file.digest())).isEqualTo(file);
    Files.write(damaged.getLocalStore().getPath("file"), new byte[100]);
    assertThat(damaged.repair("file", file.digest())).isEqualTo(file);
    damaged.getLocalStore().write("file", FORMAT, new byte[1]);
    try (MappedFile mapped = damaged.map("file", file.digest(), FORMAT)) {
      assertThat(mapped.toByteArray()).isEqualTo(PAYLOAD);
    }
    assertThat(damaged.getLocalStore().verify("file")).isEqualTo(file);
  }

  @Test
  void storesNoCorruptCopyFromPeer() throws Exception {
    ReplicatedStore source = startNode("a", 0);
    ReplicatedStore target = startNode("b", 0);
    StoredFile file = source.getLocalStore().write("file", FORMAT, PAYLOAD);
    Files.write(source.getLocalStore().getPath("file"), PAYLOAD);

    assertThatThrownBy(() -> target.repair("file", file.digest()))
        .hasMessageContaining("No peer supplied an intact copy");
    assertThat(directory.resolve("b")).isEmptyDirectory();
  }

  private ReplicatedStore startNode(String name, long reservedBytes) throws IOException {
    var store =
        new ReplicatedStore(
            FileStore.open(directory.resolve(name), reservedBytes),
            name,
            () ->
                Map.<String, Channel>copyOf(Maps.filterKeys(channels, peer -> !peer.equals(name))));
    String address = InProcessServerBuilder.generateName();
    servers.put(
        name,
        InProcessServerBuilder.forName(address).addService(store.createService()).build().start());
    channels.put(name, InProcessChannelBuilder.forName(address).build());
    return store;
  }

  /** Returns a payload that takes several reads. */
  private static byte[] createPayload() {
    byte[] payload = new byte[5_000_000];
    new Random(1).nextBytes(payload);
    return payload;
  }
}
