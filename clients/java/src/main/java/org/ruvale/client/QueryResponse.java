package org.ruvale.client;

import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A released result or the summary of a dry run.
 *
 * @param body the JSON document, byte for byte as the gateway sent it
 * @param newerEpoch the newest epoch, if it is newer than the result's
 */
public record QueryResponse(byte[] body, OptionalLong newerEpoch) {
  public JsonNode parseBody() {
    return JsonMapper.shared().readTree(body);
  }
}
