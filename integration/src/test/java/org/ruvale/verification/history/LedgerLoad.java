package org.ruvale.verification.history;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.ruvale.controlclient.Credentials;
import org.ruvale.wire.ControlAcquireLease;
import org.ruvale.wire.ControlAddToken;
import org.ruvale.wire.ControlAdmitQuery;
import org.ruvale.wire.ControlAttempt;
import org.ruvale.wire.ControlBatch;
import org.ruvale.wire.ControlBudget;
import org.ruvale.wire.ControlCredential;
import org.ruvale.wire.ControlEpoch;
import org.ruvale.wire.ControlPublishEpoch;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlResponse;
import org.ruvale.wire.ControlSetBudget;
import org.ruvale.wire.ControlStoreResult;

/** The commands of released queries, with texts and results of the size of a small count's. */
record LedgerLoad(Function<ControlRequest.Builder, ControlResponse> control) {
  private static final int PROJECT_COUNT = 300;
  private static final int RESULT_BYTES = 300;
  private static final List<String> SITES =
      IntStream.rangeClosed(1, 17).mapToObj("hospital-%02d"::formatted).toList();

  /** Publishes an epoch and creates the projects, with any role's rights. */
  void createProjects() {
    var epoch = ControlEpoch.newBuilder().setNumber(1);
    for (String site : SITES) {
      executeRequest(
          ControlRequest.newBuilder()
              .setCommitBatch(
                  ControlBatch.newBuilder()
                      .setSite(site)
                      .setIdempotencyKey("key")
                      .setDigest(copyFromUtf8(site))
                      .setRowCount(1)));
      epoch.addWatermarksBuilder().setSite(site).setBatchCount(1);
    }
    long token =
        executeRequest(
                ControlRequest.newBuilder()
                    .setAcquireLease(ControlAcquireLease.newBuilder().setDurationMillis(1000)))
            .getLease()
            .getToken();
    executeRequest(
        ControlRequest.newBuilder()
            .setPublishEpoch(
                ControlPublishEpoch.newBuilder().setLeaseToken(token).setEpoch(epoch)));
    for (int index = 0; index < PROJECT_COUNT; index++) {
      ControlCredential credential = createCredential(index);
      var total = ControlBudget.newBuilder().setEpsilon("1e9").setDelta("0.5");
      executeRequest(
          ControlRequest.newBuilder()
              .setCreateProject(
                  ControlSetBudget.newBuilder()
                      .setProject(credential.getProject())
                      .setTotal(total)));
      executeRequest(
          ControlRequest.newBuilder()
              .setAddToken(
                  ControlAddToken.newBuilder()
                      .setCredential(Credentials.hashSecret(credential))
                      .setMember("ada")));
    }
  }

  /** Admits, debits and releases a new query, with a gateway's rights. */
  void releaseQuery(Random random) {
    var query =
        ControlQuery.newBuilder()
            .setPlanDigest(createBytes(random, 32))
            .setIdentityDigest(createBytes(random, 32))
            .setText(
                """
                {"index":{"select":"first","where":"has_code(principal_diagnosis, 'I%d')"},\
                "variables":{"age":{"aggregate":"index","value":"age"},"earlier":{"aggregate":"exists",\
                "where":"has_code(diagnoses, 'E%d')","window":{"anchor":"start_date","from":-%d,"to":0}}},\
                "cohort":"age >= 18 AND earlier","measure":{"type":"count"},"epsilon":0.5}\
                """
                    .formatted(random.nextInt(100), random.nextInt(100), random.nextInt(1000)))
            .setCost(ControlBudget.newBuilder().setEpsilon("0.5").setDelta("1e-9"))
            .addAllSites(SITES);
    var admit =
        ControlAdmitQuery.newBuilder()
            .setCredential(createCredential(random.nextInt(PROJECT_COUNT)))
            .setQuery(query)
            .setTimeoutMillis(60_000);
    ControlQuery admitted =
        executeRequest(ControlRequest.newBuilder().setAdmitQuery(admit)).getQueries(0);
    executeRequest(
        ControlRequest.newBuilder()
            .setDebitQuery(
                ControlAttempt.newBuilder()
                    .setQueryId(admitted.getId())
                    .setAttempt(admitted.getAttempt())));
    executeRequest(
        ControlRequest.newBuilder()
            .setStoreResult(
                ControlStoreResult.newBuilder()
                    .setQueryId(admitted.getId())
                    .setResult(createBytes(random, RESULT_BYTES))));
  }

  private ControlResponse executeRequest(ControlRequest.Builder request) {
    return control.apply(request);
  }

  private static ControlCredential createCredential(int projectIndex) {
    return Credentials.fromToken("project-" + projectIndex, "token-" + projectIndex);
  }

  private static ByteString createBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
