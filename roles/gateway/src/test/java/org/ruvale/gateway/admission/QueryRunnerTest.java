package org.ruvale.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.config.LinkageSettings;
import org.ruvale.config.NetworkConfig;
import org.ruvale.config.NodeDescriptor;
import org.ruvale.config.Organization;
import org.ruvale.config.PrivacyLimits;
import org.ruvale.config.Role;
import org.ruvale.controlclient.ControlException;
import org.ruvale.error.ErrorCode;
import org.ruvale.query.CompiledQuery;
import org.ruvale.query.Pricing;
import org.ruvale.query.QueryCompiler;
import org.ruvale.query.schema.DataDictionary;
import org.ruvale.query.schema.DataDictionary.Column;
import org.ruvale.security.OrganizationKeys;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlQueryState;

class QueryRunnerTest {
  private static final String QUERY_TEXT =
      """
      variables: {high_ldl: {aggregate: exists, where: "ldl > 190"}}
      cohort: high_ldl
      measure: {type: count}
      epsilon: 1
      """;
  private static final NetworkConfig OUTDATED_NETWORK = createNetwork(DataDictionary.DEFAULT);
  private static final NetworkConfig CURRENT_NETWORK =
      createNetwork(
          DataDictionary.DEFAULT.withColumns(
              Stream.concat(
                  DataDictionary.DEFAULT.columns().stream(),
                  Stream.of(Column.ofNumber("ldl", "0", "500")))));

  @Test
  void debitedQueryStaysOpenForADayIfTheGatewayLacksItsColumn() {
    ControlQuery.Builder query = createDebitedQuery();
    long timeoutMillis = query.getSubmittedAtMillis() + Duration.ofDays(1).toMillis();

    query.setAdoptedAtMillis(timeoutMillis - 1);
    assertRefusal(OUTDATED_NETWORK, query, ErrorCode.UNAVAILABLE);
    assertThat(AdmittedPlans.getDigest(QueryRunner.recompileQuery(CURRENT_NETWORK, query.build())))
        .isEqualTo(query.getPlanDigest());

    query.setAdoptedAtMillis(timeoutMillis);
    assertRefusal(OUTDATED_NETWORK, query, ErrorCode.PLAN_CHANGED);
  }

  @Test
  void debitedQueryWithAnotherPlanEndsAtOnce() {
    ControlQuery.Builder query = createDebitedQuery().setPlanDigest(ByteString.copyFromUtf8("old"));

    assertRefusal(CURRENT_NETWORK, query, ErrorCode.PLAN_CHANGED);
    // Release 0.3.0 stored no dictionary digests.
    assertRefusal(OUTDATED_NETWORK, query.clearDictionaryDigests(), ErrorCode.PLAN_CHANGED);
  }

  @Test
  void reservedQueryIsRefundedIfTheGatewayLacksItsColumn() {
    assertRefusal(
        OUTDATED_NETWORK,
        createDebitedQuery().setState(ControlQueryState.CONTROL_QUERY_RESERVED),
        ErrorCode.RESERVATION_EXPIRED);
  }

  /** Control's clock is in 1970, so this machine's is far ahead of it. */
  @ParameterizedTest
  @CsvSource({"110000, 50", "159500, 2", "170000, 2", "0, 60"})
  void adoptedQueryHasTheRestOfItsTimeoutByControlsClock(
      long adoptedAtMillis, long expectedSeconds) {
    ControlQuery query =
        ControlQuery.newBuilder()
            .setSubmittedAtMillis(100_000)
            .setDeadlineMillis(160_000)
            .setAdoptedAtMillis(adoptedAtMillis)
            .build();

    assertThat(QueryRunner.computeAdoptedTimeout(query)).hasSeconds(expectedSeconds);
  }

  private static void assertRefusal(
      NetworkConfig network, ControlQuery.Builder query, ErrorCode expectedCode) {
    assertThatThrownBy(() -> QueryRunner.recompileQuery(network, query.build()))
        .isInstanceOfSatisfying(
            ControlException.class,
            refusal -> {
              assertThat(ErrorCode.fromError(refusal.getError())).isEqualTo(expectedCode);
              assertThat(QueryRunner.isInterruption(refusal))
                  .isEqualTo(expectedCode == ErrorCode.UNAVAILABLE);
            });
  }

  private static ControlQuery.Builder createDebitedQuery() {
    CompiledQuery compiled =
        new QueryCompiler(AdmittedPlans.getQuerySettings(CURRENT_NETWORK))
            .compile(QUERY_TEXT, Pricing.DEFAULT);
    return ControlQuery.newBuilder()
        .setState(ControlQueryState.CONTROL_QUERY_DEBITED)
        .setText(compiled.canonicalText())
        .setPlanDigest(AdmittedPlans.getDigest(compiled))
        .addAllDictionaryDigests(CURRENT_NETWORK.dictionary().listColumnDigests())
        .setSubmittedAtMillis(100_000)
        .setAdoptedAtMillis(110_000);
  }

  private static NetworkConfig createNetwork(DataDictionary dictionary) {
    List<String> operators = List.of("a", "b", "c");
    return new NetworkConfig(
        NetworkConfig.FORMAT_VERSION,
        1,
        "",
        List.of(),
        null,
        Stream.of("a", "b", "c", "north")
            .map(name -> new Organization(name, OrganizationKeys.generate().getPublicKey(), null))
            .toList(),
        List.of("north"),
        operators,
        Map.of(),
        null,
        Stream.concat(
                operators.stream().map(x -> new NodeDescriptor(x, Role.AGGREGATOR, x, "", 0)),
                Stream.of(new NodeDescriptor("north", Role.SITE, "north", "", 0)))
            .toList(),
        dictionary,
        PrivacyLimits.DEFAULT,
        LinkageSettings.DEFAULT,
        Map.of());
  }
}
