package org.ruvale.site.http;

import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.ruvale.error.ErrorCode;
import org.ruvale.error.RefusedException;
import org.ruvale.node.ConnectionLimit;
import org.ruvale.node.QueryParameters;
import org.ruvale.site.ingest.OptOutReceipt;
import org.ruvale.site.ingest.OptOutRequests;
import org.ruvale.site.ingest.OptOutRequests.Action;
import org.ruvale.site.input.InputFormat;
import org.ruvale.site.input.PatientList;
import org.ruvale.site.optout.Eraser;
import org.ruvale.site.optout.ErasureReceipt;
import tools.jackson.databind.node.ObjectNode;

/** The routes for opt-outs and erasures. {@link SiteApi} authenticates their requests. */
public record OptOutApi(InputFormat defaultFormat, OptOutRequests requests, Eraser eraser) {
  public void configureRoutes(JavalinConfig config) {
    config.routes.post("/v1/opt-outs", request -> postList(request, false));
    config.routes.post("/v1/erasures", request -> postList(request, true));
    config.routes.get(
        "/v1/erasures",
        request -> SiteApi.sendJson(request, Map.of("erasures", eraser.listReceipts())));
    config.routes.get(
        "/v1/erasures/{id}",
        request -> SiteApi.sendJson(request, getErasure(request.pathParam("id"))));
  }

  private void postList(Context request, boolean isErasure)
      throws IOException, InterruptedException {
    QueryParameters parameters = QueryParameters.parseRequest(request);
    parameters.checkNames(
        isErasure
            ? List.of("dry_run", "charset", "column")
            : List.of("dry_run", "charset", "column", "undo"));
    Action action =
        isErasure
            ? Action.ERASE
            : SiteApi.parseFlag(parameters, "undo") ? Action.UNDO : Action.OPT_OUT;
    boolean isDryRun = SiteApi.parseFlag(parameters, "dry_run");
    InputFormat format = SiteApi.parseFormat(parameters, defaultFormat);
    ConnectionLimit.exemptConnection(request);
    byte[] body = request.bodyInputStream().readNBytes(PatientList.MAX_BYTES + 1);
    if (body.length > PatientList.MAX_BYTES) {
      throw new RefusedException(
          ErrorCode.REQUEST_TOO_LARGE,
          "A list of patients can have " + PatientList.MAX_BYTES + " bytes");
    }
    OptOutReceipt receipt =
        requests.applyList(
            PatientList.readList(new ByteArrayInputStream(body), format), action, isDryRun);
    ObjectNode document = SiteApi.JSON.valueToTree(receipt);
    if (receipt.erasureId() != null) {
      document.remove("erasure_id");
      document.putPOJO("erasure", getErasure(receipt.erasureId()));
    }
    SiteApi.sendJson(request, document);
  }

  private ErasureReceipt getErasure(String erasureId) {
    return eraser.listReceipts().stream()
        .filter(receipt -> receipt.erasureId().equals(erasureId))
        .findFirst()
        .orElseThrow(
            () -> new RefusedException(ErrorCode.NOT_FOUND, "The site has no such erasure"));
  }
}
