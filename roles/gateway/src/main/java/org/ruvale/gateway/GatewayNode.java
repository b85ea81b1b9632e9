package org.ruvale.gateway;

import io.javalin.Javalin;
import java.util.LinkedHashMap;
import java.util.Map;
import org.ruvale.controlclient.ControlClient;
import org.ruvale.controlclient.LedgerJournal;
import org.ruvale.gateway.admission.GatewayWarmUp;
import org.ruvale.gateway.admission.LedgerClient;
import org.ruvale.gateway.admission.QueryAdopter;
import org.ruvale.gateway.admission.QueryRunner;
import org.ruvale.gateway.admission.QueryService;
import org.ruvale.gateway.admission.ReadinessProbe;
import org.ruvale.gateway.execution.QueryExecutor;
import org.ruvale.gateway.execution.WorkerQueryExecutor;
import org.ruvale.gateway.http.GatewayApi;
import org.ruvale.gateway.http.NetworkStatus;
import org.ruvale.node.NodeContext;
import org.ruvale.node.RoleServer;

/** The gateway role: the researchers' HTTPS API. All its state is in control. */
public final class GatewayNode implements RoleServer {
  private final ControlClient control;
  private final LedgerJournal results;
  private final QueryExecutor executor;
  private final QueryAdopter adopter;
  private final NetworkStatus status;
  private final Javalin server;

  public GatewayNode(NodeContext context) {
    this(context, new WorkerQueryExecutor(context));
  }

  /** Creates a gateway that evaluates queries with {@code executor}, and closes it. */
  public GatewayNode(NodeContext context, QueryExecutor executor) {
    this.executor = executor;
    control = ControlClient.create(context);
    results = LedgerJournal.create(context, control);
    LedgerClient ledger = new LedgerClient(control, results);
    ReadinessProbe probe = new ReadinessProbe(context);
    QueryRunner runner = new QueryRunner(context, ledger, executor);
    adopter = new QueryAdopter(context, ledger, runner);
    QueryService queries = new QueryService(context, ledger, runner, adopter);
    status = new NetworkStatus(context, control, ledger, probe);
    server =
        context.createHttpsServer(
            new GatewayApi(context, control, queries, status)::configureServer);
  }

  @Override
  public void start() {
    Thread.ofPlatform().name("warm-up").daemon().start(GatewayWarmUp::buildResults);
    control.findState();
    adopter.start();
    server.start();
  }

  @Override
  public boolean isReady() {
    return control.findState().isPresent() && adopter.hasReadLedger();
  }

  @Override
  public Map<String, Object> getStatusDetails() {
    Map<String, Object> details = new LinkedHashMap<>(status.summarizeStatus());
    details.put("committee", executor.listCommittee());
    return details;
  }

  @Override
  public void close() {
    adopter.close();
    server.stop();
    executor.close();
    control.close();
    results.close();
  }
}
