package org.ruvale.gateway.admission;

import static org.ruvale.wire.ControlQueryState.CONTROL_QUERY_RELEASED;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.ruvale.admission.AdmittedPlans;
import org.ruvale.config.NetworkConfig;
import org.ruvale.controlclient.ControlException;
import org.ruvale.controlclient.QueryId;
import org.ruvale.error.ErrorCode;
import org.ruvale.query.ReleasedModels;
import org.ruvale.query.ReleasedModels.ReleasedQuery;
import org.ruvale.wire.ControlQuery;
import org.ruvale.wire.ControlResponse;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The released queries of {@code project}. Another project's query does not exist for it. */
record ProjectModels(LedgerClient ledger, NetworkConfig network, String project)
    implements ReleasedModels.Source {
  @Override
  public Optional<ReleasedQuery> findQuery(String queryId) {
    try {
      ControlResponse response = ledger.readQuery(new QueryId(queryId));
      ControlQuery query = response.getQueries(0);
      if (!query.getProject().equals(project) || query.getState() != CONTROL_QUERY_RELEASED) {
        return Optional.empty();
      }
      JsonNode result = JsonMapper.shared().readTree(LedgerClient.decodeResult(response));
      // Only the model's terms are read, so the plan may be that of a later release.
      return AdmittedPlans.compileQuery(
              network,
              query.getText(),
              AdmittedPlans.fromQuery(query).toBuilder().clearDigest().build())
          .map(compiled -> new ReleasedQuery(compiled, result));
    } catch (ControlException e) {
      if (ErrorCode.NOT_FOUND.matchesError(e.getError())) {
        return Optional.empty();
      }
      throw e;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
