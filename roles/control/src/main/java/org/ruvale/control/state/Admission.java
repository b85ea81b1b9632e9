package org.ruvale.control.state;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_DEBITED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_ENDED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_REFUSED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;
import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RESERVED;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlDigests;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.controlclient.NetworkState;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAdmitQuery;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlLogEntry;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;

/**
 * One submission. It finds the project's entry with the same identity and epoch, whatever that
 * entry's plan; or else it adds an entry that holds a reservation or records the refusal.
 */
record Admission(Transaction transaction, ControlLogEntry entry, long logIndex) {
  private static final int MAX_TEXT_BYTES = 1 << 20;
  private static final int MAX_TITLE_BYTES = 4 << 10;
  private static final int MAX_DIGEST_BYTES = 64;
  private static final int MAX_EARLIER_REFUSAL_COUNT = 10;
  private static final long MAX_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();

  ControlQuery admitQuery(ControlAdmitQuery request) {
    checkRequest(request);
    ControlProject project =
        new Projects(transaction).authenticateCredential(request.getCredential());
    if (entry.getFormatVersion() == 1) {
      return replayVersion1(request, project);
    }
    return new ClientRequests(transaction, logIndex)
        .applyOnce(
            project.getName(), request.getRequestDigest(), () -> findOrAddQuery(request, project));
  }

  private ControlQuery findOrAddQuery(ControlAdmitQuery request, ControlProject project) {
    Projects projects = new Projects(transaction);
    QueryTable queries = new QueryTable(transaction);
    ByteString identity = QueryTable.getIdentityDigest(request.getQuery());
    List<ControlQuery> submissions =
        Stream.concat(
                Stream.of(request.getVersion2IdentityDigest(), identity)
                    .distinct()
                    .flatMap(digest -> queries.listByIdentity(project.getName(), digest).stream()),
                queries
                    .listByIdentity(project.getName(), request.getVersion1IdentityDigest())
                    .stream()
                    .filter(query -> query.getIdentityDigest().isEmpty()))
            .sorted(Comparator.comparingLong(ControlQuery::getEpoch).reversed())
            .toList();
    List<ControlQuery> equalTexts =
        request.getTextDigestsList().stream()
            .distinct()
            .flatMap(digest -> queries.listByText(project.getName(), digest).stream())
            .sorted(Comparator.comparingLong(ControlQuery::getEpoch).reversed())
            .toList();
    long epoch =
        selectEpoch(
            request, project, Stream.concat(submissions.stream(), equalTexts.stream()).toList());
    Optional<ControlQuery> existing =
        Stream.of(submissions, equalTexts)
            .map(entries -> entries.stream().filter(query -> query.getEpoch() == epoch).toList())
            .flatMap(entries -> preferReleased(entries).stream())
            .findFirst();
    if (existing.isPresent()) {
      return existing.get().getState() == CONTROL_QUERY_ENDED
          ? reopenQuery(existing.get(), project)
          : existing.get();
    }

    int discardedCount = queries.discardOldRefusals(project.getName());
    if (discardedCount > 0) {
      projects.putProject(
          projects.getProject(project.getName()).toBuilder()
              .setDiscardedRefusalCount(project.getDiscardedRefusalCount() + discardedCount));
    }
    ControlQuery.Builder query =
        createQuery(request, project, identity, epoch).setIdentityDigest(identity);
    queries.findQuery(query.getId()).ifPresent(refused -> copyRefusals(refused, query));
    try {
      checkAccess(query.build(), project);
      List<String> sites = listContributingSites(request, epoch);
      projects.reserveBudget(project.getName(), Budget.fromMessage(query.getCost()));
      query.clearSites().addAllSites(sites);
    } catch (ControlException refusal) {
      query
          .setState(CONTROL_QUERY_REFUSED)
          .setRefusal(refusal.getError())
          .setFinishedAtMillis(entry.getTimeMillis());
    }
    return queries.putQuery(query);
  }

  /** Applies a log entry of release 0.1.0, in which the plan identified a query. */
  private ControlQuery replayVersion1(ControlAdmitQuery request, ControlProject project) {
    QueryTable queries = new QueryTable(transaction);
    ByteString plan = request.getQuery().getPlanDigest();
    long epoch = selectEpoch(request, project, queries.listByPlan(project.getName(), plan));
    ControlQuery.Builder query = createQuery(request, project, plan, epoch).setAttempt(1);
    Optional<ControlQuery> earlier = queries.findQuery(query.getId());
    if (earlier.isPresent()) {
      if (earlier.get().getState() != CONTROL_QUERY_REFUSED) {
        return earlier.get();
      }
      query
          .setAttempt(earlier.get().getAttempt() + 1)
          .setAdmissionIndex(earlier.get().getAdmissionIndex());
    }
    checkAccess(query.build(), project);
    new Projects(transaction).reserveBudget(project.getName(), Budget.fromMessage(query.getCost()));
    return queries.putQuery(query);
  }

  /** The query keeps its plan, so its one debit still pays for one value. */
  private ControlQuery reopenQuery(ControlQuery ended, ControlProject project) {
    try {
      checkAccess(ended, project);
      new SkippedReplicas(transaction)
          .checkSitesRecovered(
              new Epochs(transaction).getEpoch(ended.getEpoch()), ended.getSitesList());
    } catch (ControlException refusal) {
      return ended.toBuilder().setRefusal(refusal.getError()).build();
    }
    ControlQuery.Builder query = startAttempt(ended.toBuilder(), project);
    copyRefusals(ended, query);
    return new QueryTable(transaction).putQuery(query.setState(CONTROL_QUERY_DEBITED));
  }

  private ControlQuery.Builder createQuery(
      ControlAdmitQuery request, ControlProject project, ByteString identity, long epoch) {
    return startAttempt(request.getQuery().toBuilder(), project)
        .setId(
            ControlDigests.computeQueryId(project.getName(), identity, new EpochNumber(epoch))
                .text())
        .setEpoch(epoch)
        .setCost(Budget.fromMessage(request.getQuery().getCost()).toMessage())
        .setProject(project.getName())
        .setState(CONTROL_QUERY_RESERVED)
        .setDeadlineMillis(entry.getTimeMillis() + request.getTimeoutMillis());
  }

  /** The log index never repeats the attempt of a refusal that has been discarded. */
  private ControlQuery.Builder startAttempt(ControlQuery.Builder query, ControlProject project) {
    return query
        .setAttempt(logIndex)
        .setAdmissionIndex(logIndex)
        .setMember(project.getTokens(0).getMember())
        .setGateway(entry.getCallerName())
        .setSubmittedAtMillis(entry.getTimeMillis())
        .clearAdoptionCount()
        .clearAdoptedAtMillis()
        .clearFinishedAtMillis()
        .clearRefusal()
        .clearEarlierRefusals();
  }

  private long selectEpoch(
      ControlAdmitQuery request, ControlProject project, List<ControlQuery> submissions) {
    if (request.getQuery().getEpoch() != 0) {
      return request.getQuery().getEpoch();
    }
    if (project.hasPin()) {
      return project.getPin().getEpoch();
    }
    return preferReleased(submissions)
        .map(ControlQuery::getEpoch)
        .orElseGet(new Epochs(transaction)::getLatestNumber);
  }

  private void checkAccess(ControlQuery query, ControlProject project) {
    if (!project.hasPin() || project.getPin().getEpoch() != query.getEpoch()) {
      new Epochs(transaction).checkAdmissible(query.getEpoch());
    }
    ControlEpoch epoch = new Epochs(transaction).getEpoch(query.getEpoch());
    new Registers(transaction)
        .checkSitePolicies(
            project.getName(), NetworkState.filterIncludedSites(epoch, query.getSitesList()));
  }

  private List<String> listContributingSites(ControlAdmitQuery request, long epochNumber) {
    ControlEpoch epoch = new Epochs(transaction).getEpoch(epochNumber);
    List<String> requested = request.getQuery().getSitesList();
    List<String> sites = NetworkState.filterIncludedSites(epoch, requested);
    if (request.getSitesNamed() && sites.size() < requested.size()) {
      List<String> excluded = requested.stream().filter(site -> !sites.contains(site)).toList();
      throw new ControlException(
          ErrorCode.SITE_WITHOUT_DATA,
          "Epoch %d has no records of %s, which the network has excluded; remove it from `sites`"
              .formatted(epochNumber, String.join(", ", excluded)),
          excluded);
    }
    new SkippedReplicas(transaction).checkSitesRecovered(epoch, sites);
    Checks.checkState(
        request.getSitesNamed()
            || epoch.getWatermarksList().stream()
                .allMatch(site -> site.getRowCount() == 0 || requested.contains(site.getSite())),
        ErrorCode.UNAVAILABLE,
        "Epoch %d has a site that the gateway's network description lacks",
        epochNumber);
    List<String> missing =
        sites.stream()
            .filter(site -> NetworkState.getWatermark(epoch, site).getRowCount() == 0)
            .toList();
    if (request.getSitesNamed() && !missing.isEmpty()) {
      throw new ControlException(
          ErrorCode.SITE_WITHOUT_DATA,
          "Epoch %d has no batch of %s; remove it from `sites`, or use an epoch that has one"
              .formatted(epochNumber, String.join(", ", missing)),
          missing);
    }
    BatchLog batches = new BatchLog(transaction);
    List<String> replaced =
        sites.stream()
            .filter(site ->
                NetworkState.hasDiscardedRows(
                    NetworkState.getWatermark(epoch, site), batches.getHead(site)))
            .toList();
    if (!replaced.isEmpty()) {
      throw new ControlException(
          ErrorCode.SITE_WITHOUT_DATA,
          "%s lost rows of epoch %d, and has replaced its records since; name the other sites in `sites`, or use an epoch after the relink that follows"
              .formatted(String.join(", ", replaced), epochNumber),
          replaced);
    }
    List<String> partial =
        sites.stream()
            .filter(site -> batches.hasPartialBatch(NetworkState.getWatermark(epoch, site)))
            .toList();
    if (request.getRequiresWholeBatches() && !partial.isEmpty()) {
      throw new ControlException(
          ErrorCode.SITE_WITHOUT_DATA,
          "Epoch %d has only part of a batch of %s; name the other sites in `sites`, or use an epoch that has all of it. To publish the rest in the next epoch, the site runs `ruvale site policy --site %s --mix-delay 0`"
              .formatted(
                  epochNumber,
                  String.join(", ", partial),
                  partial.size() == 1 ? partial.getFirst() : "NAME"),
          partial);
    }
    return sites.stream().filter(site -> !missing.contains(site)).toList();
  }

  private static void checkRequest(ControlAdmitQuery request) {
    ControlQuery query = request.getQuery();
    Budget cost = Checks.parseBudget(query.getCost());
    Checks.checkRequest(cost.hasPrivacyLoss(), "A query's epsilon or rho must be positive");
    Checks.checkSize("query text", query.getTextBytes().size(), MAX_TEXT_BYTES);
    Checks.checkSize("title", query.getTitleBytes().size(), MAX_TITLE_BYTES);
    Checks.checkSize("plan_digest", query.getPlanDigest().size(), MAX_DIGEST_BYTES);
    Checks.checkSize("identity_digest", query.getIdentityDigest().size(), MAX_DIGEST_BYTES);
    Checks.checkSize("request_digest", request.getRequestDigest().size(), MAX_DIGEST_BYTES);
    Checks.checkRequest(
        request.getTimeoutMillis() > 0 && request.getTimeoutMillis() <= MAX_TIMEOUT_MILLIS,
        "timeout_millis is %d; it must be from 1 to %d",
        request.getTimeoutMillis(),
        MAX_TIMEOUT_MILLIS);
  }

  private static Optional<ControlQuery> preferReleased(List<ControlQuery> queries) {
    return queries.stream()
        .filter(query -> query.getState() == CONTROL_QUERY_RELEASED)
        .findFirst()
        .or(() -> queries.stream().findFirst());
  }

  private static void copyRefusals(ControlQuery earlier, ControlQuery.Builder query) {
    query
        .addAllEarlierRefusals(earlier.getEarlierRefusalsList())
        .addEarlierRefusalsBuilder()
        .setMember(earlier.getMember())
        .setSubmittedAtMillis(earlier.getSubmittedAtMillis())
        .setCode(earlier.getRefusal().getCode());
    if (query.getEarlierRefusalsCount() > MAX_EARLIER_REFUSAL_COUNT) {
      query.removeEarlierRefusals(0);
    }
  }
}
