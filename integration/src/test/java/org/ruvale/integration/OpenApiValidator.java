package org.ruvale.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.net.http.HttpResponse;
import java.util.Locale;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Asserts that responses match the schemas of an OpenAPI document. */
record OpenApiValidator(JsonNode openApi) {
  static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  void validateResponse(HttpResponse<String> response, JsonNode body) {
    if (response.statusCode() != 204) {
      String mediaType = response.headers().firstValue("Content-Type").orElse("").split(";", 2)[0];
      ObjectNode schema =
          (ObjectNode)
              findResponse(response)
                  .path("content")
                  .required(mediaType)
                  .required("schema")
                  .deepCopy();
      schema.putObject("components").set("schemas", openApi.at("/components/schemas"));
      assertThat(SCHEMAS.getSchema(schema).validate(body)).as(response.body()).isEmpty();
    }
  }

  private JsonNode findResponse(HttpResponse<?> response) {
    if (response.statusCode() >= 400) {
      return openApi.at("/components/responses/Problem");
    }
    String template =
        openApi.path("paths").propertyNames().stream()
            .filter(path -> response.uri().getPath().matches(path.replaceAll("\\{\\w+}", "[^/]+")))
            .findFirst()
            .orElseThrow();
    return openApi
        .path("paths")
        .path(template)
        .path(response.request().method().toLowerCase(Locale.ROOT))
        .path("responses")
        .required(Integer.toString(response.statusCode()));
  }
}
