package org.ruvale.aggregator;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.ruvale.config.ConfigException;
import org.ruvale.config.NetworkConfig;
import org.ruvale.file.AtomicFiles;
import org.ruvale.mpc.party.PairKeys;
import org.ruvale.mpc.party.Peer;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.wire.AggregatorNoiseKeys;
import org.ruvale.wire.AggregatorNoiseKeys.WrappedKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's two of the network's three noise keys. Key i derives from the secret of the i-th
 * admitted operator. Each holder wraps its keys to the other operators that are entitled to them,
 * in a register of control. A file restores that register after a restore of control. See
 * docs/design/committees.md.
 */
final class NoiseKeyStore {
  static final String FILE_NAME = "noise-keys";

  private static final Logger LOGGER = LoggerFactory.getLogger(NoiseKeyStore.class);
  private static final int FORMAT_VERSION = 1;

  private final String operator;
  private final OrganizationKeys organizationKeys;
  private final Supplier<NetworkConfig> network;
  private final Path file;
  private final int shareIndex;
  private final Map<Integer, SecretBytes> keysByIndex = new ConcurrentHashMap<>();
  private boolean isStored;

  NoiseKeyStore(
      String operator,
      OrganizationKeys organizationKeys,
      Supplier<NetworkConfig> network,
      Path dataDirectory) {
    this.operator = operator;
    this.organizationKeys = organizationKeys;
    this.network = network;
    file = dataDirectory.resolve(FILE_NAME);
    shareIndex = network.get().getOperators().getShareIndex(operator);
    if (network.get().aggregatorOperators().indexOf(operator) == shareIndex) {
      keysByIndex.put(shareIndex, organizationKeys.deriveKey("operator noise key"));
    }
    try {
      if (Files.exists(file)) {
        unwrapKeys(AggregatorNoiseKeys.parseFrom(Files.readAllBytes(file)));
        isStored = findKeys().isPresent();
      }
    } catch (IOException | ConfigException e) {
      LOGGER.warn("replacing the unreadable file {}: {}", file, e.getMessage());
    }
  }

  /** Returns both keys, or none until a holder of each has wrapped it to this operator. */
  Optional<PairKeys> findKeys() {
    List<byte[]> keys =
        listKeyIndexes(shareIndex).stream()
            .flatMap(index -> Optional.ofNullable(keysByIndex.get(index)).stream())
            .map(key -> key.toByteArray(InsecureSecretKeyAccess.get()))
            .toList();
    return keys.size() < 2 ? Optional.empty() : Optional.of(new PairKeys(keys.get(0), keys.get(1)));
  }

  /** Takes this operator's keys from {@code register}, and returns it with what it should add. */
  synchronized AggregatorNoiseKeys exchangeKeys(AggregatorNoiseKeys register) {
    unwrapKeys(register);
    NetworkConfig config = network.get();
    var operators = config.getOperators();
    AggregatorNoiseKeys.Builder next = register.toBuilder().setFormatVersion(FORMAT_VERSION);
    for (String recipient : operators.listActive()) {
      for (int index : listKeyIndexes(operators.getShareIndex(recipient))) {
        SecretBytes key = keysByIndex.get(index);
        if (key != null && findWrappedKey(register, recipient, index).isEmpty()) {
          byte[] wrapped =
              OrganizationKeys.wrapKey(config.getOrganization(recipient), key, getPurpose(index));
          next.addKeysBuilder()
              .setOperator(recipient)
              .setKeyIndex(index)
              .setCiphertext(ByteString.copyFrom(wrapped));
        }
      }
    }
    if (!isStored && findKeys().isPresent()) {
      try {
        AtomicFiles.write(file, next.build().toByteArray());
        isStored = true;
      } catch (IOException e) {
        LOGGER.warn("cannot write {}: {}", file, e.toString());
      }
    }
    return next.build();
  }

  private void unwrapKeys(AggregatorNoiseKeys register) {
    for (int index : listKeyIndexes(shareIndex)) {
      findWrappedKey(register, operator, index)
          .ifPresent(wrapped ->
              keysByIndex.computeIfAbsent(
                  index,
                  _ ->
                      organizationKeys.unwrapKey(
                          wrapped.getCiphertext().toByteArray(), getPurpose(index))));
    }
  }

  private static Optional<WrappedKey> findWrappedKey(
      AggregatorNoiseKeys register, String recipient, int keyIndex) {
    return register.getKeysList().stream()
        .filter(key -> key.getOperator().equals(recipient) && key.getKeyIndex() == keyIndex)
        .findFirst();
  }

  private static List<Integer> listKeyIndexes(int shareIndex) {
    return List.of(shareIndex, Peer.PREVIOUS.getIndex(shareIndex));
  }

  private static String getPurpose(int keyIndex) {
    return "noise key " + keyIndex;
  }
}
