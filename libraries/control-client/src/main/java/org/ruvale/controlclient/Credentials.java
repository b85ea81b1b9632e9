package org.ruvale.controlclient;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlRequest;

/**
 * The three forms of a project's token. A gateway accepts only the bearer token, control accepts
 * only the secret that is derived from it, and control stores only the secret's hash.
 */
public final class Credentials {
  /** Release 0.1.0 stored the hash of such a token, which therefore is its own secret. */
  private static final Pattern VERSION_1_TOKEN = Pattern.compile("ruvale_[\\w-]{43}");

  private static final SecureRandom RANDOM = new SecureRandom();

  private Credentials() {}

  static String generateToken() {
    byte[] randomBytes = new byte[32];
    RANDOM.nextBytes(randomBytes);
    return "ruvale_2_" + Base64.getUrlEncoder().withoutPadding().encodeToString(randomBytes);
  }

  /** Returns what a gateway sends to control; an empty {@code project} accepts any. */
  public static ControlCredential fromToken(String project, String bearerToken) {
    String secret =
        VERSION_1_TOKEN.matcher(bearerToken).matches()
            ? bearerToken
            : HexFormat.of().formatHex(ControlDigests.deriveTokenSecret(bearerToken).toByteArray());
    return ControlCredential.newBuilder().setProject(project).setSecret(secret).build();
  }

  /** Returns the stored form. A {@code token_hash} in {@code credential} is ignored. */
  public static ControlCredential hashSecret(ControlCredential credential) {
    return ControlCredential.newBuilder()
        .setProject(credential.getProject())
        .setTokenHash(ControlDigests.hashTokenSecret(credential.getSecret()))
        .build();
  }

  /** Replaces the credential of a gateway's request with its stored form. */
  public static ControlRequest hashSecrets(ControlRequest request) {
    ControlRequest.Builder hashed = request.toBuilder();
    switch (request.getOperationCase()) {
      case AUTHENTICATE -> hashed.setAuthenticate(hashSecret(request.getAuthenticate()));
      case ADMIT_QUERY ->
          hashed
              .getAdmitQueryBuilder()
              .setCredential(hashSecret(request.getAdmitQuery().getCredential()));
      case PREVIEW_QUERY ->
          hashed
              .getPreviewQueryBuilder()
              .setCredential(hashSecret(request.getPreviewQuery().getCredential()));
      default -> {}
    }
    return hashed.build();
  }
}
