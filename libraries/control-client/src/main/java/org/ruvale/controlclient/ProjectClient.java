package org.ruvale.controlclient;

import java.util.List;
import java.util.regex.Pattern;
import org.ruvale.wire.ControlAddToken;
import org.ruvale.wire.ControlCancelQuery;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlListQueries;
import org.ruvale.wire.ControlPinEpoch;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlRevokeTokens;
import org.ruvale.wire.ControlSetBudget;

/** Operations on projects. Changes require an administrator's certificate. */
public record ProjectClient(ControlClient control) {
  /** The names of projects and members. */
  public static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,127}");

  /** Fails with {@code CONFLICT} if the project exists, or with {@code GRANT_CAP_EXCEEDED}. */
  public ControlProject createProject(String project, Budget total) {
    return createProject(project, total, false);
  }

  /** With {@code usesRho}, the project accounts in zCDP. */
  public ControlProject createProject(String project, Budget total, boolean usesRho) {
    return executeCommand(
        ControlRequest.newBuilder()
            .setCreateProject(setBudget(project, total).setUsesRho(usesRho)));
  }

  /**
   * Converts the remaining budget to rho; fails with {@code CONFLICT} while a query reserves some.
   */
  public ControlProject convertProject(String project) {
    return executeCommand(
        ControlRequest.newBuilder()
            .setRaiseBudget(ControlSetBudget.newBuilder().setProject(project).setUsesRho(true)));
  }

  /** Sets a new {@code total}, which must be at least the current one. */
  public ControlProject raiseBudget(String project, Budget total) {
    return executeCommand(ControlRequest.newBuilder().setRaiseBudget(setBudget(project, total)));
  }

  /** Marks the whole budget as spent; fails with {@code CONFLICT} while a query reserves some. */
  public ControlProject exhaustBudget(String project) {
    return executeCommand(ControlRequest.newBuilder().setExhaustBudget(project));
  }

  /** Returns a new bearer token for {@code member}. Control receives only its hash. */
  public String createToken(String project, String member) {
    String token = Credentials.generateToken();
    var add =
        ControlAddToken.newBuilder()
            .setCredential(Credentials.hashSecret(Credentials.fromToken(project, token)))
            .setMember(member);
    executeCommand(ControlRequest.newBuilder().setAddToken(add));
    return token;
  }

  /** Revokes the token with this id, or all tokens of the member with this name. */
  public ControlProject revokeTokens(String project, String idOrMember) {
    var revoke = ControlRevokeTokens.newBuilder().setProject(project).setIdOrMember(idOrMember);
    return executeCommand(ControlRequest.newBuilder().setRevokeTokens(revoke));
  }

  public ControlProject getProject(String project) {
    return executeRequest(ControlRequest.newBuilder().setGetProject(project));
  }

  /** Returns the project of a valid {@code credential}; fails with {@code UNAUTHENTICATED}. */
  public ControlProject authenticateCredential(ControlCredential credential) {
    return executeRequest(ControlRequest.newBuilder().setAuthenticate(credential));
  }

  public List<ControlProject> listProjects() {
    var request = ControlRequest.newBuilder().setListProjects(ControlEmpty.getDefaultInstance());
    return control.executeRequest(request).getProjectsList();
  }

  /** Makes {@code epoch} the project's default for {@code days}; {@code NONE} removes the pin. */
  public ControlProject pinEpoch(String project, EpochNumber epoch, int days) {
    var pin =
        ControlPinEpoch.newBuilder().setProject(project).setEpoch(epoch.value()).setDays(days);
    return executeCommand(ControlRequest.newBuilder().setPinEpoch(pin));
  }

  /**
   * Ends the query if it is open, and returns its ledger entry either way.
   *
   * @param idempotencyKey that of the client's request, or empty
   */
  public ControlQuery cancelQuery(String project, QueryId queryId, String idempotencyKey) {
    var cancel =
        ControlCancelQuery.newBuilder()
            .setProject(project)
            .setQueryId(queryId.text())
            .setRequestDigest(ControlDigests.hashClientRequest(idempotencyKey, queryId.text()));
    control.executeOrderedCommand(ControlRequest.newBuilder().setCancelQuery(cancel));
    return control.getQuery(queryId);
  }

  /**
   * Returns up to {@code limit} (at most 100) entries of a project's audit log, newest first.
   *
   * @param beforeIndex 0, or the {@code next_before_index} of the previous page
   */
  public ControlResponse listQueries(String project, long beforeIndex, int limit) {
    var list =
        ControlListQueries.newBuilder()
            .setProject(project)
            .setBeforeIndex(beforeIndex)
            .setLimit(limit);
    return control.executeRequest(ControlRequest.newBuilder().setListQueries(list));
  }

  private static ControlSetBudget.Builder setBudget(String project, Budget total) {
    return ControlSetBudget.newBuilder().setProject(project).setTotal(total.toMessage());
  }

  private ControlProject executeCommand(ControlRequest.Builder request) {
    return control.executeOrderedCommand(request).getProjects(0);
  }

  private ControlProject executeRequest(ControlRequest.Builder request) {
    return control.executeRequest(request).getProjects(0);
  }
}
