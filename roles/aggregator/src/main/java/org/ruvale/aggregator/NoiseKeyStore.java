package org.ruvale.aggregator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Table;
import com.google.common.hash.Hashing;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.subtle.Bytes;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
import org.ruvale.wire.NetworkOrder;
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
  private final boolean isFounder;
  private final ChecksummedSecrets secrets;

  /** By recipient and name, each entry that the register has had, also before a restore. */
  private final Table<String, String, WrappedKey> knownEntries = HashBasedTable.create();

  private final Set<String> refusedRecipients = new HashSet<>();
  private int storedCount;
  private boolean hasLoggedWriteFailure;

  NoiseKeyStore(
      String operator,
      OrganizationKeys organizationKeys,
      Supplier<NetworkConfig> network,
      Path dataDirectory) {
    this(operator, organizationKeys, network, dataDirectory, new ChecksummedSecrets());
  }

  @VisibleForTesting
  NoiseKeyStore(
      String operator,
      OrganizationKeys organizationKeys,
      Supplier<NetworkConfig> network,
      Path dataDirectory,
      ChecksummedSecrets secrets) {
    this.operator = operator;
    this.organizationKeys = organizationKeys;
    this.network = network;
    this.secrets = secrets;
    file = dataDirectory.resolve(FILE_NAME);
    shareIndex = network.get().getOperators().getShareIndex(operator);
    isFounder = network.get().aggregatorOperators().indexOf(operator) == shareIndex;
    deriveFounderKey();
    try {
      if (Files.exists(file)) {
        readEntries(AggregatorNoiseKeys.parseFrom(Files.readAllBytes(file)));
      }
    } catch (IOException | ConfigException e) {
      LOGGER.warn("replacing the unreadable file {}: {}", file, e.getMessage());
    }
  }

  /**
   * Returns both keys, or none until they have been wrapped to this operator. A key with a wrong
   * checksum is absent until the next {@link #exchangeKeys}.
   */
  Optional<PairKeys> findKeys() {
    byte[] own = secrets.findSecret(getKeyName(shareIndex));
    byte[] previous = secrets.findSecret(getKeyName(Peer.PREVIOUS.getIndex(shareIndex)));
    return own == null || previous == null
        ? Optional.empty()
        : Optional.of(new PairKeys(own, previous));
  }

  /**
   * Takes this operator's secrets from {@code register}, and returns it with what it should add. It
   * adds nothing while the file cannot be written, since {@link #hasThirdKey} needs every entry
   * after a restore of control.
   *
   * @param order from the same state of control as {@code register}
   */
  synchronized AggregatorNoiseKeys exchangeKeys(AggregatorNoiseKeys register, NetworkOrder order) {
    deriveFounderKey();
    readEntries(register);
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
            Lists.transform(others, x -> getPartPrefix(x) + keyName + " for " + others);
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
    var recorded =
        new AggregatorOperators(
            order.getAggregatorOperatorsList(), order.getAggregatorShareIndexesMap(), List.of());
    recipientsByName
        .values()
        .removeIf(recipient ->
            recorded.getShareIndex(operator) != shareIndex
                || recorded.getShareIndex(recipient) != operators.getShareIndex(recipient)
                || hasThirdKey(recipient, recorded.getShareIndex(recipient)));
    AggregatorNoiseKeys.Builder next = register.toBuilder().setFormatVersion(FORMAT_VERSION);
    recipientsByName.forEach((name, recipient) -> {
      byte[] secret = secrets.findSecret(name);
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
    readEntries(next.build());
    return storeNewEntries() ? next.build() : register;
  }

  /**
   * Returns whether {@code recipient} has got, under another share index, the key that {@code
   * recipientIndex} lacks, or a part of it other than its own.
   */
  private boolean hasThirdKey(String recipient, int recipientIndex) {
    String keyName = getKeyName(Peer.NEXT.getIndex(recipientIndex));
    boolean hasKey =
        knownEntries.row(recipient).keySet().stream()
            .anyMatch(name -> name.contains(keyName) && !name.startsWith(getPartPrefix(recipient)));
    if (hasKey && refusedRecipients.add(recipient)) {
      LOGGER.error(
          "wrapping no key to {}: it has received {}, which its share index {} must lack",
          recipient,
          keyName,
          recipientIndex);
    }
    return hasKey;
  }

  private void deriveFounderKey() {
    if (isFounder) {
      secrets.addIfAbsent(
          getKeyName(shareIndex),
          () ->
              organizationKeys
                  .deriveKey("operator noise key")
                  .toByteArray(InsecureSecretKeyAccess.get()));
    }
  }

  /**
   * Derives the two parts from their key, or the key from them. Every holder gets the same parts.
   */
  private void completeParts(String keyName, String firstName, String secondName) {
    byte[] key = secrets.findSecret(keyName);
    if (key != null) {
      byte[] first = Hashing.hmacSha256(key).hashString(firstName, UTF_8).asBytes();
      secrets.addIfAbsent(secondName, () -> Bytes.xor(key, first));
      secrets.addIfAbsent(firstName, () -> first);
      return;
    }
    byte[] first = secrets.findSecret(firstName);
    byte[] second = secrets.findSecret(secondName);
    if (first != null && second != null) {
      secrets.addIfAbsent(keyName, () -> Bytes.xor(first, second));
    }
  }

  /** Unwraps this operator's secrets, and then records all entries of {@code register}. */
  private void readEntries(AggregatorNoiseKeys register) {
    if (register.getFormatVersion() > FORMAT_VERSION) {
      throw new ConfigException(
          "the noise keys have the unknown format_version " + register.getFormatVersion());
    }
    for (WrappedKey key : register.getKeysList()) {
      if (key.getOperator().equals(operator)) {
        secrets.addIfAbsent(
            key.getName(),
            () ->
                organizationKeys
                    .unwrapKey(key.getCiphertext().toByteArray(), key.getName())
                    .toByteArray(InsecureSecretKeyAccess.get()));
      }
    }
    for (WrappedKey key : register.getKeysList()) {
      knownEntries.row(key.getOperator()).putIfAbsent(key.getName(), key);
    }
  }

  /** Returns whether the file has all known entries. */
  private boolean storeNewEntries() {
    try {
      if (storedCount < knownEntries.size()) {
        var entries =
            AggregatorNoiseKeys.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addAllKeys(knownEntries.values());
        AtomicFiles.write(file, entries.build().toByteArray());
        storedCount = knownEntries.size();
      }
      hasLoggedWriteFailure = false;
      return true;
    } catch (IOException e) {
      if (!hasLoggedWriteFailure) {
        LOGGER.warn("publishing no noise key until {} can be written: {}", file, e.toString());
      }
      hasLoggedWriteFailure = true;
      return false;
    }
  }

  private static String getPartPrefix(String owner) {
    return "part " + owner + " of ";
  }

  private static String getKeyName(int keyIndex) {
    return "noise key " + keyIndex;
  }
}
