package org.ruvale.gateway.admission;

import java.time.Duration;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlDigests;
import org.ruvale.controlclient.EpochNumber;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.Pricing;
import org.ruvale.query.QuerySettings;
import org.ruvale.query.syntax.CanonicalQuery;
import org.ruvale.wire.ControlAdmitQuery;
import org.ruvale.wire.ControlCredential;

/**
 * A query as a client has sent it.
 *
 * @param pricing from the credential's project
 * @param epoch overrides the document's epoch unless it is {@code NONE}
 * @param timeout the time after which a query that is not debited is refused
 * @param idempotencyKey is equal in the copies of one request, or empty
 */
public record Submission(
    ControlCredential credential,
    Pricing pricing,
    String document,
    EpochNumber epoch,
    Duration timeout,
    String idempotencyKey) {

  /** Returns a request that has the query's identity, and nothing that needs the compiler. */
  ControlAdmitQuery.Builder createLookup(CanonicalQuery canonical) {
    var request =
        ControlAdmitQuery.newBuilder()
            .setCredential(credential)
            .setTimeoutMillis(timeout.toMillis())
            .setVersion2IdentityDigest(ControlDigests.hashQueryText(canonical.version2Text()))
            .setVersion1IdentityDigest(ControlDigests.hashQueryText(canonical.version1Text()))
            .addTextDigests(ControlDigests.hashQueryText(canonical.version2Text()))
            .setSitesNamed(canonical.namesSites())
            .setRequiresWholeBatches(true);
    request
        .getQueryBuilder()
        .setIdentityDigest(ControlDigests.hashQueryText(canonical.text()))
        .setTitle(canonical.title())
        .setEpoch(epoch.equals(EpochNumber.NONE) ? canonical.epoch().orElse(0) : epoch.value());
    return request;
  }

  ControlAdmitQuery.Builder createAdmission(QuerySettings settings, CompiledQuery compiled) {
    ControlAdmitQuery.Builder request = createLookup(CanonicalQuery.read(document, settings));
    request
        .getQueryBuilder()
        .setPlanDigest(AdmittedPlans.getDigest(compiled))
        .setText(compiled.canonicalText())
        .setCost(Budget.fromCost(compiled.cost()).toMessage())
        .addAllSites(compiled.plan().sites())
        .addAllDictionaryDigests(settings.dictionary().listColumnDigests())
        .setSiteCount(settings.sites().size())
        .setMinCellSize(settings.minCellSize());
    return request
        .addTextDigests(ControlDigests.hashQueryText(compiled.canonicalText()))
        .addAllColumnDigests(AdmittedPlans.listColumnDigests(compiled))
        .setRequestDigest(
            ControlDigests.hashClientRequest(idempotencyKey, epoch.value() + "\n" + document));
  }
}
