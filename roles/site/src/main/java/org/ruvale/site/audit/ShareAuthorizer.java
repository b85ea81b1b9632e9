package org.ruvale.site.audit;

import com.google.common.base.Ascii;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.Counter;
import java.util.Optional;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.controlclient.AdmissionTickets;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.controlclient.QueryId;
import org.ruvale.controlclient.QueryStates;
import org.ruvale.controlclient.SitePolicies;
import org.ruvale.error.ErrorCode;
import org.ruvale.node.NodeContext;
import org.ruvale.query.InvalidQueryException;
import org.ruvale.security.Principal;
import org.ruvale.wire.AdmissionClaims;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.SiteShareRequest;

/**
 * Allows a request for shares only if control has admitted its query with these columns and the
 * site's policy allows the project, and records each decision.
 */
public final class ShareAuthorizer {
  private final NodeContext context;
  private final String site;
  private final ControlClient control;
  private final AuditLog auditLog;
  private final SecretBytes ticketKey;
  private final Counter ledgerReadCount;
  private final Counter refusalCount;

  public ShareAuthorizer(NodeContext context, ControlClient control, AuditLog auditLog) {
    this.context = context;
    this.control = control;
    this.auditLog = auditLog;
    site = context.self().organization();
    ticketKey = context.keys().deriveKey("admission ticket");
    ledgerReadCount = context.metrics().counter("ruvale.site.ledger.reads");
    refusalCount = context.metrics().counter("ruvale.site.refused.requests");
  }

  /** Gives control the key of this site's tickets, unless it has it. */
  public void publishTicketKey() {
    String key = AdmissionTickets.getRegisterKey(site);
    if (control.getState().findRegister(key).isEmpty()) {
      try {
        control.writeRegister(
            key, 0, ByteString.copyFrom(ticketKey.toByteArray(InsecureSecretKeyAccess.get())));
      } catch (ControlException e) {
        // After a conflict, another replica has written the same key.
        if (!e.hasCode(ErrorCode.CONFLICT)) {
          throw e;
        }
      }
    }
  }

  /** Throws {@code PERMISSION_DENIED} unless {@code caller} may receive the requested shares. */
  public void authorizeRequest(Principal caller, SiteShareRequest request) {
    String project = request.getProject();
    // A refusal ends a paid query, so it must not come from an outdated policy.
    if (!allowsProject(control.getState(), project) && !allowsProject(readState(), project)) {
      throw refuseRequest(caller, request, "Site " + site + " declines project " + project);
    }
    AdmissionClaims claims =
        AdmissionTickets.verifyTicket(
                request.getTicket(), site, ticketKey, context.clock().instant())
            .filter(ticket -> coversRequest(ticket, request))
            .or(() ->
                readClaims(new QueryId(request.getQueryId()))
                    .filter(read -> coversRequest(read, request)))
            .orElseThrow(() ->
                refuseRequest(
                    caller,
                    request,
                    "Control has admitted no query '%s' of project '%s' with these columns"
                        .formatted(request.getQueryId(), project)));
    auditLog.recordShares(caller, request, claims.getMember());
  }

  private boolean allowsProject(NetworkState state, String project) {
    return SitePolicies.allowsProject(SitePolicies.getPolicy(state, site), project);
  }

  private NetworkState readState() {
    try {
      return control.readState();
    } catch (ControlException e) {
      throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
    }
  }

  /** The query is admitted, so the cause is this replica's description, and no decision. */
  private static StatusRuntimeException createPlanException(QueryId queryId) {
    return Status.UNAVAILABLE
        .withDescription(
            "The replica's network description gives another plan for query " + queryId)
        .asRuntimeException();
  }

  /** Derives the claims from the ledger, for a query without a ticket, such as an adopted one. */
  private Optional<AdmissionClaims> readClaims(QueryId queryId) {
    ledgerReadCount.increment();
    try {
      ControlQuery query = control.getQuery(queryId);
      if (!QueryStates.isOpen(query) && !QueryStates.isDebited(query)) {
        return Optional.empty();
      }
      return AdmittedPlans.compileQuery(
              context.network(), query.getText(), AdmittedPlans.fromQuery(query))
          .map(compiled ->
              AdmissionTickets.createClaims(
                  query, AdmittedPlans.listColumnDigests(compiled), context.clock().instant()))
          .or(() -> {
            throw createPlanException(queryId);
          });
    } catch (ControlException e) {
      if (e.hasCode(ErrorCode.NOT_FOUND)) {
        return Optional.empty();
      }
      throw Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException();
    } catch (InvalidQueryException e) {
      throw createPlanException(queryId);
    }
  }

  private static boolean coversRequest(AdmissionClaims claims, SiteShareRequest request) {
    return claims.getQueryId().equals(request.getQueryId())
        && claims.getProject().equals(request.getProject())
        && request.getColumnsList().stream()
            .map(column -> AdmissionTickets.hashColumn(column.getColumn()))
            .allMatch(claims.getColumnDigestsList()::contains);
  }

  private StatusRuntimeException refuseRequest(
      Principal caller, SiteShareRequest request, String reason) {
    refusalCount.increment();
    auditLog.recordRefusal(caller, request, reason);
    return Status.PERMISSION_DENIED
        .withDescription(Ascii.truncate(reason, 500, "..."))
        .asRuntimeException();
  }
}
