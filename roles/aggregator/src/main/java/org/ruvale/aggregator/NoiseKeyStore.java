package org.ruvale.aggregator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.hash.Hashing;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.subtle.Bytes;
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
import org.ruvale.config.AggregatorOperators;
import org.ruvale.config.Committee;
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
 * in a register of control. Two operators with one share index each get a XOR part of the key that
 * they lack, so that it outlives its last holder. A file restores the register after a restore of
 * control. See docs/design/committees.md.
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
  private final Map<String, byte[]> secretsByName = new ConcurrentHashMap<>();
  private int storedCount;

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
      secretsByName.put(
          getKeyName(shareIndex),
          organizationKeys
              .deriveKey("operator noise key")
              .toByteArray(InsecureSecretKeyAccess.get()));
    }
    try {
      if (Files.exists(file)) {
        unwrapSecrets(AggregatorNoiseKeys.parseFrom(Files.readAllBytes(file)));
      }
    } catch (IOException | ConfigException e) {
      LOGGER.warn("replacing the unreadable file {}: {}", file, e.getMessage());
    }
  }

  /** Returns both keys, or none until they have been wrapped to this operator. */
  Optional<PairKeys> findKeys() {
    byte[] own = secretsByName.get(getKeyName(shareIndex));
    byte[] previous = secretsByName.get(getKeyName(Peer.PREVIOUS.getIndex(shareIndex)));
    return own == null || previous == null
        ? Optional.empty()
        : Optional.of(new PairKeys(own, previous));
  }

  /**
   * Takes this operator's secrets from {@code register}, and returns it with what it should add.
   */
  synchronized AggregatorNoiseKeys exchangeKeys(AggregatorNoiseKeys register) {
    unwrapSecrets(register);
    NetworkConfig config = network.get();
    AggregatorOperators operators = config.getOperators();
    Multimap<String, String> recipientsByName = LinkedHashMultimap.create();
    for (int keyIndex = 0; keyIndex < Committee.SIZE; keyIndex++) {
      List<String> others = operators.listActive(Peer.PREVIOUS.getIndex(keyIndex));
      List<String> holders =
          operators.listActive().stream().filter(x -> !others.contains(x)).toList();
      String keyName = getKeyName(keyIndex);
      recipientsByName.putAll(keyName, holders);
      if (others.size() == 2) {
        List<String> partNames =
            Lists.transform(others, x -> "part %s of %s for %s".formatted(x, keyName, others));
        completeParts(keyName, partNames.getFirst(), partNames.getLast());
        for (int part = 0; part < others.size(); part++) {
          recipientsByName.put(partNames.get(part), others.get(part));
          recipientsByName.putAll(partNames.get(part), holders);
        }
      }
    }
    register
        .getKeysList()
        .forEach(key -> recipientsByName.remove(key.getName(), key.getOperator()));
    AggregatorNoiseKeys.Builder next = register.toBuilder().setFormatVersion(FORMAT_VERSION);
    recipientsByName.forEach((name, recipient) -> {
      byte[] secret = secretsByName.get(name);
      if (secret != null) {
        byte[] wrapped =
            OrganizationKeys.wrapKey(
                config.getOrganization(recipient),
                SecretBytes.copyFrom(secret, InsecureSecretKeyAccess.get()),
                name);
        next.addKeysBuilder()
            .setOperator(recipient)
            .setName(name)
            .setCiphertext(ByteString.copyFrom(wrapped));
      }
    });
    storeNewSecrets(next.build());
    return next.build();
  }

  /**
   * Derives the two parts from their key, or the key from them. Every holder gets the same parts.
   */
  private void completeParts(String keyName, String firstName, String secondName) {
    byte[] key = secretsByName.get(keyName);
    if (key != null) {
      byte[] first =
          secretsByName.computeIfAbsent(
              firstName, _ -> Hashing.hmacSha256(key).hashString(firstName, UTF_8).asBytes());
      secretsByName.computeIfAbsent(secondName, _ -> Bytes.xor(key, first));
    } else if (secretsByName.containsKey(firstName) && secretsByName.containsKey(secondName)) {
      secretsByName.put(
          keyName, Bytes.xor(secretsByName.get(firstName), secretsByName.get(secondName)));
    }
  }

  private void unwrapSecrets(AggregatorNoiseKeys register) {
    if (register.getFormatVersion() > FORMAT_VERSION) {
      throw new ConfigException(
          "the noise keys have the unknown format_version " + register.getFormatVersion());
    }
    for (WrappedKey key : register.getKeysList()) {
      if (key.getOperator().equals(operator)) {
        secretsByName.computeIfAbsent(
            key.getName(),
            name ->
                organizationKeys
                    .unwrapKey(key.getCiphertext().toByteArray(), name)
                    .toByteArray(InsecureSecretKeyAccess.get()));
      }
    }
  }

  private void storeNewSecrets(AggregatorNoiseKeys register) {
    try {
      if (storedCount < secretsByName.size()) {
        AtomicFiles.write(file, register.toByteArray());
        storedCount = secretsByName.size();
      }
    } catch (IOException e) {
      LOGGER.debug("cannot write {} yet: {}", file, e.toString());
    }
  }

  private static String getKeyName(int keyIndex) {
    return "noise key " + keyIndex;
  }
}
