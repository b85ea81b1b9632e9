package org.ruvale.controlclient;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.ruvale.security.SecretKeys;
import org.ruvale.wire.AdmissionClaims;
import org.ruvale.wire.AdmissionTicket;
import org.ruvale.wire.ControlQuery;

/**
 * Issues and verifies {@link AdmissionTicket}s. Each site shares one MAC key with control, so a
 * verification costs microseconds and no call.
 */
public final class AdmissionTickets {
  /** Longer than the longest query timeout, plus any plausible difference between clocks. */
  private static final Duration VALIDITY = Duration.ofHours(2);

  private static final int DIGEST_BYTES = 16;

  private AdmissionTickets() {}

  public static String getRegisterKey(String site) {
    return "site/" + site + "/admission-key";
  }

  public static ByteString hashColumn(String text) {
    return ByteString.copyFrom(Hashing.sha256().hashString(text, UTF_8).asBytes(), 0, DIGEST_BYTES);
  }

  public static AdmissionClaims createClaims(
      ControlQuery query, List<ByteString> columnDigests, Instant now) {
    return AdmissionClaims.newBuilder()
        .setQueryId(query.getId())
        .setProject(query.getProject())
        .setMember(query.getMember())
        .setExpiresAtMillis(now.plus(VALIDITY).toEpochMilli())
        .addAllColumnDigests(columnDigests)
        .build();
  }

  /** Returns a ticket with a tag for each of {@code sites} whose key {@code state} has. */
  public static AdmissionTicket issueTicket(
      AdmissionClaims claims, List<String> sites, NetworkState state) {
    var ticket = AdmissionTicket.newBuilder().setClaims(claims.toByteString());
    for (String site : sites) {
      state
          .findRegister(getRegisterKey(site))
          .map(register ->
              SecretBytes.copyFrom(
                  register.getValue().toByteArray(), InsecureSecretKeyAccess.get()))
          .ifPresent(key -> ticket.putTagsBySite(site, computeTag(key, ticket.getClaims())));
    }
    return ticket.build();
  }

  /**
   * Returns {@code ticket} without the tags of other sites, which need not learn the query's sites.
   */
  public static AdmissionTicket selectSite(AdmissionTicket ticket, String site) {
    return AdmissionTicket.newBuilder()
        .setClaims(ticket.getClaims())
        .putTagsBySite(site, ticket.getTagsBySiteOrDefault(site, ByteString.EMPTY))
        .build();
  }

  /**
   * Returns the claims, if the tag of {@code site} is valid under {@code key} and they have not
   * expired.
   */
  public static Optional<AdmissionClaims> verifyTicket(
      AdmissionTicket ticket, String site, SecretBytes key, Instant now) {
    if (!MessageDigest.isEqual(
        computeTag(key, ticket.getClaims()).toByteArray(),
        ticket.getTagsBySiteOrDefault(site, ByteString.EMPTY).toByteArray())) {
      return Optional.empty();
    }
    try {
      return Optional.of(AdmissionClaims.parseFrom(ticket.getClaims()))
          .filter(claims -> now.toEpochMilli() < claims.getExpiresAtMillis());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Control has tagged malformed claims", e);
    }
  }

  private static ByteString computeTag(SecretBytes key, ByteString claims) {
    return ByteString.copyFrom(
        SecretKeys.createHmac(key).hashBytes(claims.toByteArray()).asBytes());
  }
}
