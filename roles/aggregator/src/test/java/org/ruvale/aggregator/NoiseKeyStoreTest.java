package org.ruvale.aggregator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.BaseEncoding;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.config.LinkageSettings;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Organization;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.config.Role;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Peer;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.wire.AggregatorNoiseKeys;
import org.ruvale.wire.AggregatorNoiseKeys.WrappedKey;
import org.ruvale.wire.NetworkOrder;

class NoiseKeyStoreTest {
  private static final List<String> FOUNDERS = List.of("a", "b", "c");

  @TempDir Path directory;
  private final Map<String, OrganizationKeys> keysByOperator = new LinkedHashMap<>();
  private final Map<String, Integer> shareIndexes = new HashMap<>();
  private final List<String> active = new ArrayList<>();
  private final Map<String, NoiseKeyStore> stores = new HashMap<>();
  private AggregatorNoiseKeys register = AggregatorNoiseKeys.getDefaultInstance();

  @BeforeEach
  void admitFounders() throws IOException {
    for (String operator : FOUNDERS) {
      admitOperator(operator);
    }
  }

  @Test
  void keysStayThoseOfTheFoundersAndNoOperatorEverGetsAllThree() throws IOException {
    exchangeKeys(active);
    Random random = new Random(41);
    for (int replacement = 0; replacement < 12; replacement++) {
      admitOperator("operator-" + replacement);
      String failed = active.get(random.nextInt(3));
      exchangeKeys(active.stream().filter(operator -> !operator.equals(failed)).toList());
      active.forEach(this::assertKeys);
      assertThat(createNetwork().getOperators().listCommittees()).hasSize(4);
      active.remove(failed);
    }
    assertThat(active).doesNotContainAnyElementsOf(FOUNDERS);
    for (String operator : keysByOperator.keySet()) {
      String lackedKey =
          "noise key " + (createNetwork().getOperators().getShareIndex(operator) + 1) % 3;
      assertThat(register.getKeysList())
          .filteredOn(
              key -> key.getOperator().equals(operator) && key.getName().contains(lackedKey))
          .allMatch(key -> key.getName().startsWith("part " + operator + " of"));
    }
  }

  @Test
  void hasNoKeysBeforeAHolderOfEachHasWrappedIt() {
    exchangeKeys(List.of("a", "b"));
    assertThat(stores.get("a").findKeys()).isEmpty();
    assertKeys("b");
  }

  @Test
  void filesRestoreALostRegisterAndTheRegisterACorruptFile() throws IOException {
    exchangeKeys(active);
    admitOperator("d");
    exchangeKeys(active);
    active.remove("a");
    register = AggregatorNoiseKeys.getDefaultInstance();
    Files.writeString(directory.resolve("d").resolve(NoiseKeyStore.FILE_NAME), "corrupt");
    for (String operator : active) {
      startWorker(operator);
    }
    assertThat(stores.get("d").findKeys()).isEmpty();
    exchangeKeys(active);
    active.forEach(this::assertKeys);
    startWorker("d");
    assertKeys("d");
  }

  @Test
  void publishesNothingUntilItsFileCanBeWritten() throws IOException {
    Files.delete(directory.resolve("a"));
    exchangeKeys(List.of("a"));
    assertThat(register).isEqualTo(AggregatorNoiseKeys.getDefaultInstance());

    Files.createDirectory(directory.resolve("a"));
    exchangeKeys(active);
    active.forEach(this::assertKeys);
  }

  @Test
  void wrapsNothingToAnOperatorUntilControlRecordsItsShareIndex() throws IOException {
    exchangeKeys(active);
    NetworkOrder withoutD = createOrder();
    admitOperator("d");
    exchangeKeys(active, withoutD);
    exchangeKeys(active, createOrder().toBuilder().putAggregatorShareIndexes("d", 0).build());
    assertThat(listSecretNames("d")).isEmpty();

    exchangeKeys(active);
    assertKeys("d");
  }

  @Test
  void founderWithAnotherIndexThanControlsWrapsNothing() {
    var swapped = NetworkOrder.newBuilder().addAllAggregatorOperators(List.of("c", "b", "a"));
    exchangeKeys(List.of("a"), swapped.build());
    assertThat(register.getKeysList()).isEmpty();
  }

  /** One description retires a and gives e index 0. Its fork retires d and gives e index 2. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void forkedDescriptionGivesNoThirdKey(boolean isForkRecorded, boolean isRegisterLost)
      throws IOException {
    admitOperator("d");
    exchangeKeys(active);
    active.remove("a");
    admitOperator("e");
    exchangeKeys(active);
    assertThat(shareIndexes).containsEntry("e", 0);
    assertKeys("e");
    NetworkOrder firstOrder = createOrder();

    active.remove("d");
    active.add("a");
    shareIndexes.put("e", 2);
    if (isRegisterLost) {
      register = AggregatorNoiseKeys.getDefaultInstance();
    }
    List<String> expectedNames = listSecretNames("e");
    for (String operator : FOUNDERS) {
      startWorker(operator);
    }
    exchangeKeys(List.of("b", "c"), isForkRecorded ? createOrder() : firstOrder);

    assertThat(listSecretNames("e")).isEqualTo(expectedNames).doesNotContain("noise key 1");
  }

  @Test
  void operatorWithTheOtherPartOfItsThirdKeyDoesNotGetItsOwnPart() throws IOException {
    admitOperator("d");
    String otherPart = "part c of noise key 0 for [c, d]";
    register =
        register.toBuilder()
            .addKeys(WrappedKey.newBuilder().setOperator("d").setName(otherPart))
            .build();
    exchangeKeys(FOUNDERS);

    assertThat(listSecretNames("c")).contains(otherPart);
    assertThat(listSecretNames("d")).containsExactly(otherPart);
  }

  /** Operator b derives key 1, and unwraps key 0. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keyWithAFlippedBitIsNeitherReturnedNorWrappedAndIsRestored(int keyIndex) throws IOException {
    exchangeKeys(active);
    byte[] storedKey = deriveFounderKey(keyIndex);
    var secrets = new ChecksummedSecrets();
    secrets.addIfAbsent("noise key " + keyIndex, () -> storedKey);
    stores.put(
        "b",
        new NoiseKeyStore(
            "b", keysByOperator.get("b"), this::createNetwork, directory.resolve("b"), secrets));
    assertKeys("b");

    storedKey[3] ^= 1;
    assertThat(stores.get("b").findKeys()).isEmpty();

    byte[] secondStoredKey = deriveFounderKey(keyIndex);
    secrets.addIfAbsent("noise key " + keyIndex, () -> secondStoredKey);
    secondStoredKey[3] ^= 1;
    admitOperator("d");
    exchangeKeys(List.of("b", "c", "d"));
    active.forEach(this::assertKeys);
  }

  private List<String> listSecretNames(String operator) {
    return register.getKeysList().stream()
        .filter(key -> key.getOperator().equals(operator))
        .map(WrappedKey::getName)
        .toList();
  }

  /** Release 0.3.0 derived each founder's key in this way. */
  private byte[] deriveFounderKey(int keyIndex) {
    return keysByOperator
        .get(FOUNDERS.get(keyIndex))
        .deriveKey("operator noise key")
        .toByteArray(InsecureSecretKeyAccess.get());
  }

  private void assertKeys(String operator) {
    int shareIndex = createNetwork().getOperators().getShareIndex(operator);
    List<byte[]> expected =
        Stream.of(shareIndex, (shareIndex + 2) % 3).map(this::deriveFounderKey).toList();
    assertThat(readStreams(stores.get(operator).findKeys().orElseThrow()))
        .isEqualTo(readStreams(new PairKeys(expected.getFirst(), expected.getLast())));
  }

  private static String readStreams(PairKeys keys) {
    byte[] bytes = new byte[32];
    keys.createPrg(Peer.NEXT).fill(bytes, 0, 16);
    keys.createPrg(Peer.PREVIOUS).fill(bytes, 16, 16);
    return BaseEncoding.base16().encode(bytes);
  }

  private NetworkOrder createOrder() {
    return NetworkOrder.newBuilder()
        .addAllAggregatorOperators(keysByOperator.keySet())
        .putAllAggregatorShareIndexes(shareIndexes)
        .build();
  }

  private void exchangeKeys(List<String> operators) {
    exchangeKeys(operators, createOrder());
  }

  private void exchangeKeys(List<String> operators, NetworkOrder order) {
    for (int round = 0; round < 2; round++) {
      operators.forEach(operator -> register = stores.get(operator).exchangeKeys(register, order));
    }
  }

  private void admitOperator(String operator) throws IOException {
    if (keysByOperator.size() >= FOUNDERS.size()) {
      shareIndexes.put(operator, createNetwork().getOperators().chooseShareIndex());
    }
    keysByOperator.put(operator, OrganizationKeys.generate());
    active.add(operator);
    startWorker(operator);
  }

  private void startWorker(String operator) throws IOException {
    Path dataDirectory = Files.createDirectories(directory.resolve(operator));
    stores.put(
        operator,
        new NoiseKeyStore(
            operator, keysByOperator.get(operator), this::createNetwork, dataDirectory));
  }

  private NetworkConfig createNetwork() {
    return new NetworkConfig(
        NetworkConfig.FORMAT_VERSION,
        1,
        "",
        List.of(),
        null,
        active.stream()
            .map(name -> new Organization(name, keysByOperator.get(name).getPublicKey(), null))
            .toList(),
        List.of(),
        List.copyOf(keysByOperator.keySet()),
        shareIndexes,
        null,
        active.stream()
            .map(name -> new NodeDescriptor(name, Role.AGGREGATOR, name, "", 0))
            .toList(),
        DataDictionary.DEFAULT,
        PrivacyLimits.DEFAULT,
        LinkageSettings.DEFAULT,
        Map.of());
  }
}
