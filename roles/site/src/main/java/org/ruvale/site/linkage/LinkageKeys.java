package org.ruvale.site.linkage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.error.ErrorCode;
import org.ruvale.mix.TransportCipher;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.wire.ControlRegister;
import org.ruvale.wire.SiteKeyRing;
import org.ruvale.wire.SiteKeyVersion;

/**
 * The network's linkage and transport keys. Whichever site comes first generates a version, and
 * control stores it only wrapped to public keys: the linkage key to sites, the transport key to
 * sites and linker operators. Any site that holds a version wraps it for organizations added later.
 *
 * <p>Each version records the id of its encoder. A site with another encoder refuses to use that
 * version, so linkers never compare incompatible encodings.
 */
public final class LinkageKeys {
  private static final String REGISTER = "sites/keys";

  // The newest versions are kept even if unused, so that a retried rotation is recognized.
  private static final int RETAINED_VERSION_COUNT = 4;
  // Keeps the register below its size limit, with 100 sites too.
  private static final int MAX_LIVE_VERSION_COUNT = 8;

  private final String site;
  private final String encoderId;
  private final OrganizationKeys organizationKeys;
  private final Supplier<NetworkConfig> network;
  private final ControlClient control;

  /** Each mix asks for keys, and unwrapping them takes as long as encoding 100 rows. */
  private volatile @Nullable UnwrappedKeys recentKeys;

  private record UnwrappedKeys(ByteString ring, int version, Optional<Keys> keys) {}

  /** The unwrapped keys of one version. */
  record Keys(SecretBytes linkageKey, SecretBytes transportKey) {}

  public LinkageKeys(
      String site,
      String encoderId,
      OrganizationKeys organizationKeys,
      Supplier<NetworkConfig> network,
      ControlClient control) {
    this.site = site;
    this.encoderId = encoderId;
    this.organizationKeys = organizationKeys;
    this.network = network;
    this.control = control;
  }

  /**
   * Generates the first version if there is none, and wraps each version for new members.
   *
   * @throws StatusRuntimeException afterwards, if the newest version has another encoder
   */
  public void distributeKeys() {
    ControlRegister register =
        control.getState().findRegister(REGISTER).orElse(ControlRegister.getDefaultInstance());
    SiteKeyRing.Builder ring = parseRing(register).toBuilder();
    if (ring.getVersionsCount() == 0) {
      addVersion(ring);
    }
    for (int version = 1; version <= ring.getVersionsCount(); version++) {
      SiteKeyVersion.Builder wrapped = ring.getVersionsBuilder(version - 1);
      if (!listTransportRecipients().stream().allMatch(wrapped::containsWrappedTransportKeys)) {
        Optional<Keys> keys = unwrapKeys(wrapped.build(), version);
        if (keys.isPresent()) {
          wrapKeys(keys.get(), version, wrapped);
        }
      }
    }
    if (!ring.build().equals(parseRing(register))) {
      writeRing(register, ring);
    }
    checkEncoder(ring.getVersions(ring.getVersionsCount() - 1), ring.getVersionsCount());
  }

  /**
   * Adds a version, under which the shuffler relinks all records, unless this site has added a
   * retained one with {@code idempotencyKey}. Returns its number.
   */
  public int rotateKeys(String idempotencyKey) {
    ByteString rotationId =
        ByteString.copyFrom(
            Hashing.sha256().hashString(site + " " + idempotencyKey, UTF_8).asBytes());
    while (true) {
      ControlRegister register = control.readRegister(REGISTER);
      SiteKeyRing.Builder ring = parseRing(register).toBuilder();
      int addedIndex =
          Iterables.indexOf(
              ring.getVersionsList(), version -> version.getRotationId().equals(rotationId));
      if (addedIndex >= 0) {
        return addedIndex + 1;
      }
      addVersion(ring);
      ring.getVersionsBuilder(ring.getVersionsCount() - 1).setRotationId(rotationId);
      retireVersions(ring, control.readState().latestEpoch().getKeyVersion());
      if (writeRing(register, ring)) {
        return ring.getVersionsCount();
      }
    }
  }

  /**
   * Erases old versions, but never {@code publishedVersion} or a later one: new batches are encoded
   * under it until a relink, which needs every site, is published.
   */
  static void retireVersions(SiteKeyRing.Builder ring, int publishedVersion) {
    int retiredCount =
        Math.min(ring.getVersionsCount() - RETAINED_VERSION_COUNT, publishedVersion - 1);
    for (int index = 0; index < retiredCount; index++) {
      ring.getVersionsBuilder(index).clear();
    }
    if (ring.getVersionsList().stream()
            .filter(version -> version.getWrappedLinkageKeysCount() > 0)
            .count()
        > MAX_LIVE_VERSION_COUNT) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST,
          "The relink under key version %d is not published yet. Rotate again once it is"
              .formatted(ring.getVersionsCount() - 1));
    }
  }

  /** Returns the newest version number that this replica has seen; 0 for none. */
  public int getLatestVersion() {
    return control
        .findState()
        .flatMap(state -> state.findRegister(REGISTER))
        .map(register -> parseRing(register).getVersionsCount())
        .orElse(0);
  }

  /**
   * Returns a version's keys, unless it is unknown, retired or not yet wrapped for this site.
   *
   * @throws StatusRuntimeException if the version has another encoder
   */
  Optional<Keys> findKeys(int version) {
    ControlRegister register =
        control.getState().findRegister(REGISTER).orElse(ControlRegister.getDefaultInstance());
    UnwrappedKeys recent = recentKeys;
    if (recent == null
        || recent.version() != version
        || !recent.ring().equals(register.getValue())) {
      recent = new UnwrappedKeys(register.getValue(), version, unwrapVersion(register, version));
      recentKeys = recent;
    }
    return recent.keys();
  }

  private Optional<Keys> unwrapVersion(ControlRegister register, int version) {
    return Optional.of(parseRing(register))
        .filter(ring -> version >= 1 && version <= ring.getVersionsCount())
        .map(ring -> ring.getVersions(version - 1))
        .flatMap(wrapped -> {
          checkEncoder(wrapped, version);
          return unwrapKeys(wrapped, version);
        });
  }

  private void checkEncoder(SiteKeyVersion wrapped, int version) {
    if (!encoderId.equals(wrapped.getEncoderId())) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              ("Key version %d has the encoder '%s', but this replica has '%s': its release, linkage"
                      + " settings or name table differ. Undo that change, or make it at all sites"
                      + " and run 'ruvale site rotate-key'")
                  .formatted(version, wrapped.getEncoderId(), encoderId))
          .asRuntimeException();
    }
  }

  private void addVersion(SiteKeyRing.Builder ring) {
    Keys keys =
        new Keys(
            SecretBytes.randomBytes(TransportCipher.KEY_BYTES),
            SecretBytes.randomBytes(TransportCipher.KEY_BYTES));
    SiteKeyVersion.Builder wrapped = ring.addVersionsBuilder().setEncoderId(encoderId);
    wrapKeys(keys, ring.getVersionsCount(), wrapped);
  }

  private void wrapKeys(Keys keys, int version, SiteKeyVersion.Builder wrapped) {
    for (String recipient : listTransportRecipients()) {
      if (!wrapped.containsWrappedTransportKeys(recipient)) {
        wrapped.putWrappedTransportKeys(
            recipient,
            wrapKey(recipient, keys.transportKey(), TransportCipher.getWrappingContext(version)));
        if (network.get().sites().contains(recipient)) {
          wrapped.putWrappedLinkageKeys(
              recipient, wrapKey(recipient, keys.linkageKey(), getLinkageContext(version)));
        }
      }
    }
  }

  private ByteString wrapKey(String organization, SecretBytes key, String context) {
    return ByteString.copyFrom(
        OrganizationKeys.wrapKey(network.get().getOrganization(organization), key, context));
  }

  private Optional<Keys> unwrapKeys(SiteKeyVersion wrapped, int version) {
    if (!wrapped.containsWrappedLinkageKeys(site)) {
      return Optional.empty();
    }
    return Optional.of(
        new Keys(
            organizationKeys.unwrapKey(
                wrapped.getWrappedLinkageKeysOrThrow(site).toByteArray(),
                getLinkageContext(version)),
            organizationKeys.unwrapKey(
                wrapped.getWrappedTransportKeysOrThrow(site).toByteArray(),
                TransportCipher.getWrappingContext(version))));
  }

  private List<String> listTransportRecipients() {
    NetworkConfig config = network.get();
    return Stream.concat(
            config.sites().stream(),
            config.getNodes(Role.LINKER).stream().map(NodeDescriptor::organization))
        .toList();
  }

  /** Returns false if another replica changed the register first. */
  private boolean writeRing(ControlRegister previous, SiteKeyRing.Builder ring) {
    try {
      control.writeRegister(REGISTER, previous.getVersion(), ring.build().toByteString());
      return true;
    } catch (ControlException e) {
      if (e.hasCode(ErrorCode.CONFLICT)) {
        return false;
      }
      throw e;
    }
  }

  private static String getLinkageContext(int version) {
    return "linkage key " + version;
  }

  private static SiteKeyRing parseRing(ControlRegister register) {
    try {
      return SiteKeyRing.parseFrom(register.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The register " + REGISTER + " is malformed", e);
    }
  }
}
