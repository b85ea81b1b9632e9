package org.ruvale.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.control.state.StateTestDriver.assertRefused;
import static org.ruvale.control.state.StateTestDriver.createRequest;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ruvale.controlclient.Budget;
import org.ruvale.controlclient.ControlException;
import org.ruvale.error.ErrorCode;
import org.ruvale.wire.ControlAdvanceRestore;
import org.ruvale.wire.ControlBudget;
import org.ruvale.wire.ControlEmpty;
import org.ruvale.wire.ControlProject;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlQueryState;
import org.ruvale.wire.ControlRequest;
import org.ruvale.wire.ControlRequest.OperationCase;
import org.ruvale.wire.ControlRestore.Phase;
import org.ruvale.wire.ControlSetBudget;
import org.ruvale.wire.LedgerJournalEntry;
import org.ruvale.wire.ShufflerSiteStatus;

/** Applies commands in a random order, with every field drawn from a few plausible values. */
class RandomCommandsTest {
  private static final int STEP_COUNT = 8000;
  private static final int STEPS_PER_PROJECT = 400;
  private static final List<String> NODES = List.of("a-1", "b-1", "worker");
  private static final List<FieldDescriptor> COMMANDS =
      ControlRequest.getDescriptor().getRealOneofs().getFirst().getFields().stream()
          .filter(field -> field.getNumber() < ControlRequest.GET_POSITION_FIELD_NUMBER)
          .toList();

  private final List<ControlQuery> queries =
      new ArrayList<>(List.of(ControlQuery.getDefaultInstance()));
  private StateTestDriver driver;
  private Random random;

  // The subjects of the current command.
  private String project;
  private String site;
  private ControlQuery query;

  @BeforeEach
  void openState(@TempDir Path directory) throws IOException {
    driver = new StateTestDriver(directory);
  }

  @AfterEach
  void closeState() {
    driver.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyCommandIsAppliedOrRefusedAndKeepsTheBudgetsConsistent(long seed) {
    random = new Random(seed);
    Set<OperationCase> applied = EnumSet.noneOf(OperationCase.class);
    for (int step = 0; step < STEP_COUNT; step++) {
      driver.timeMillis +=
          random.nextInt(100) == 0
              ? random.nextLong(-Duration.ofDays(1).toMillis(), Duration.ofDays(4).toMillis())
              : 10;
      driver.describedNodes = NODES.subList(random.nextInt(20) == 0 ? 1 : 0, NODES.size());
      ControlRequest.Builder request = createCommand();
      String caller =
          request.hasPublishEpoch() || request.hasWriteRegisters() || request.hasAcquireLease()
              ? "shuffler"
              : selectValue(NODES);
      try {
        queries.addAll(driver.executeRequest(caller, request).getQueriesList());
        applied.add(request.getOperationCase());
      } catch (ControlException refusal) {
        assertThat(refusal.getCode()).as("%s", request).isNotEqualTo(ErrorCode.INTERNAL_ERROR);
      }
      checkBudgets();
    }
    assertThat(applied).hasSameSizeAs(COMMANDS);
  }

  @Test
  void commandThatThrowsIsRefusedWithoutAnyOfItsWrites() {
    String maxEpsilon = "9".repeat(60);
    var budget = ControlBudget.newBuilder().setEpsilon(maxEpsilon).setDelta("0").build();
    driver.executeRequest(
        createRequest()
            .setCreateProject(ControlSetBudget.newBuilder().setProject("p").setTotal(budget)));
    driver.executeRequest(createRequest().setExhaustBudget("p"));
    driver.executeRequest(
        createRequest()
            .setAdvanceRestore(ControlAdvanceRestore.newBuilder().setPhase(Phase.COLLECTING)));
    var before = driver.getNetwork();
    // The recovered debit raises `spent` beyond the digits of a budget.
    var lost = LedgerJournalEntry.newBuilder();
    lost.getQueryBuilder().setId("lost").setProject("p").setCost(budget);

    assertRefused(
        ErrorCode.INTERNAL_ERROR,
        () -> driver.executeRequest(createRequest().setRecoverQuery(lost)));

    assertThat(driver.getNetwork()).isEqualTo(before);
    assertThat(driver.state.getView().position().getIndex()).isEqualTo(driver.logIndex);
    assertRefused(
        ErrorCode.NOT_FOUND, () -> driver.executeRequest(createRequest().setGetQuery("lost")));
    assertThat(driver.commitBatch("a", 0, "next").getRowCount()).isPositive();
  }

  private void checkBudgets() {
    ControlEmpty empty = ControlEmpty.getDefaultInstance();
    List<ControlQuery> openQueries =
        driver.executeRequest(createRequest().setListOpenQueries(empty)).getQueriesList();
    for (ControlProject stored :
        driver.executeRequest(createRequest().setListProjects(empty)).getProjectsList()) {
      Budget reserved =
          openQueries.stream()
              .filter(open -> open.getProject().equals(stored.getName()))
              .filter(open -> open.getState() == ControlQueryState.CONTROL_QUERY_RESERVED)
              .map(open -> Budget.fromMessage(open.getCost()))
              .reduce(Budget.ZERO, Budget::add);
      assertThat(Budget.fromMessage(stored.getReserved())).isEqualTo(reserved);
      assertThat(
              reserved
                  .add(Budget.fromMessage(stored.getSpent()))
                  .exceeds(Budget.fromMessage(stored.getTotal())))
          .as("%s", stored)
          .isFalse();
    }
  }

  private ControlRequest.Builder createCommand() {
    project = "p" + (driver.logIndex - random.nextInt(20)) / STEPS_PER_PROJECT;
    site = selectValue(List.of("a", "b"));
    query = selectValue(queries.subList(Math.max(0, queries.size() - 8), queries.size()));
    ControlRequest.Builder request = createRequest();
    FieldDescriptor command =
        random.nextInt(4) > 0
            ? selectValue(COMMANDS)
            : ControlRequest.getDescriptor()
                .findFieldByName(selectValue(List.of("admit_query", "recover_query")));
    request.setField(command, createValue(request, command));
    // Most steps run outside a restore, in which no query is admitted.
    if (request.getAdvanceRestore().getPhase() == Phase.COLLECTING && random.nextInt(8) > 0) {
      request.getAdvanceRestoreBuilder().setPhase(Phase.FINISHED);
    }
    // A report ends the late entries of a skipped node, and most witnesses halt control.
    if ((request.hasReportRestore() && random.nextInt(10) > 0)
        || (request.hasReportWitness() && random.nextInt(20) > 0)) {
      return createCommand();
    }
    if (request.hasAdvanceRestore()) {
      request
          .getAdvanceRestoreBuilder()
          .clearDescribedNodes()
          .addAllDescribedNodes(driver.describedNodes);
    }
    if (request.hasPublishEpoch() && random.nextInt(4) > 0) {
      var epoch = request.getPublishEpochBuilder().getEpochBuilder().clearWatermarks();
      epoch.setNumber(driver.getNetwork().latestEpoch().getNumber() + 1);
      epoch.addAllWatermarks(driver.getNetwork().heads().values());
    }
    return request;
  }

  private Message fillMessage(Message.Builder message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        for (int count = random.nextInt(3); count > 0; count--) {
          message.addRepeatedField(field, createValue(message, field));
        }
      } else if (random.nextInt(isOftenAbsent(field) ? 2 : 40) > 0) {
        message.setField(field, createValue(message, field));
      }
    }
    return message.build();
  }

  private static boolean isOftenAbsent(FieldDescriptor field) {
    return field.getContainingType().equals(LedgerJournalEntry.getDescriptor())
        || Set.of("epoch", "request_digest", "row_count", "discarded_row_count")
            .contains(field.getName());
  }

  private Object createValue(Message.Builder parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case MESSAGE -> fillMessage(parent.newBuilderForField(field));
      case ENUM -> selectValue(field.getEnumType().getValues());
      case BOOLEAN -> random.nextInt(8) == 0;
      case INT -> random.nextInt(-1, 4);
      case LONG ->
          random.nextInt(100) == 0
              ? selectValue(List.of(-1L, Long.MIN_VALUE, Long.MAX_VALUE >> 1))
              : createNumber(field);
      case STRING -> createText(field);
      case BYTE_STRING -> createBytes(field);
      case FLOAT, DOUBLE -> throw new IllegalArgumentException(field.getFullName());
    };
  }

  private long createNumber(FieldDescriptor field) {
    var network = driver.getNetwork();
    return switch (field.getName()) {
      case "attempt" -> query.getAttempt();
      case "lease_token" -> network.lease().getToken();
      case "sequence", "batch_count" -> network.getHead(site).getBatchCount() - random.nextInt(2);
      case "epoch", "number", "published_epoch" ->
          network.latestEpoch().getNumber() + random.nextInt(-3, 3);
      case "version" ->
          network
              .findRegister("linkage/site/" + site)
              .map(register -> register.getVersion())
              .orElse(0L);
      case "timeout_millis", "duration_millis" -> random.nextLong(60_000);
      default ->
          field.getName().endsWith("_millis")
              ? driver.timeMillis + random.nextInt(-9999, 9999)
              : random.nextInt(4);
    };
  }

  private String createText(FieldDescriptor field) {
    long scale = 1 + driver.logIndex % STEPS_PER_PROJECT / 20;
    return switch (field.getName()) {
      case "project", "name", "exhaust_budget" -> project;
      case "site", "sites", "value" -> site;
      case "query_id" -> query.getId();
      case "id" -> random.nextBoolean() ? query.getId() : "lost-" + random.nextInt(99);
      case "epsilon" -> random.nextBoolean() ? "0.5" : Long.toString(random.nextLong(3 * scale));
      case "delta" -> random.nextInt(4) > 0 ? "0" : random.nextLong(scale) + "e-9";
      case "rho" -> random.nextInt(8) > 0 ? "" : random.nextLong(scale) + "e-3";
      case "key" ->
          field.getContainingType().getOptions().getMapEntry()
              ? selectValue(NODES)
              : "linkage/site/" + site;
      case "skipped_nodes" -> selectValue(NODES);
      case "id_or_member" -> "token-" + random.nextInt(20);
      default -> "text-" + random.nextInt(999);
    };
  }

  private ByteString createBytes(FieldDescriptor field) {
    return switch (field.getName()) {
      case "token_hash" -> ByteString.copyFromUtf8("%32s".formatted(project));
      case "value" ->
          ShufflerSiteStatus.newBuilder()
              .setLegacyBatchCount(
                  random.nextLong(driver.getNetwork().getHead(site).getBatchCount() + 1))
              .build()
              .toByteString();
      default -> ByteString.copyFromUtf8("bytes-" + random.nextInt(99));
    };
  }

  private <T> T selectValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
