package org.ruvale.gateway.http;

import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import com.google.common.reflect.ClassPath;
import io.javalin.config.JavalinConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/** Serves the web console's static files, under a policy that forbids outside requests. */
final class ConsoleRoutes {
  private static final String CONSOLE_DIRECTORY = "org/ruvale/gateway/console/";
  private static final String EXAMPLE_DIRECTORY = "org/ruvale/examples/";
  private static final Pattern FILE_PATH =
      Pattern.compile(
          "(?:lib/[a-z]+/|studies/)?[a-z0-9][a-z0-9.-]*\\.(html|css|js|md|png|svg|yaml)");
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "md", "text/markdown; charset=utf-8",
          "png", "image/png",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");
  private static final String SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self' data:;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
  private static final Supplier<List<String>> EXAMPLE_NAMES =
      Suppliers.memoize(ConsoleRoutes::listExampleNames);

  private ConsoleRoutes() {}

  static void addRoutes(JavalinConfig config) {
    config.routes.get("/", http -> sendFile(http, CONSOLE_DIRECTORY, "index.html"));
    config.routes.get(
        "/console/examples",
        http ->
            http.contentType(ContentType.APPLICATION_JSON)
                .result(JsonMapper.shared().writeValueAsBytes(EXAMPLE_NAMES.get())));
    config.routes.get(
        "/console/examples/<file>",
        http -> sendFile(http, EXAMPLE_DIRECTORY, http.pathParam("file")));
    config.routes.get(
        "/console/<path>", http -> sendFile(http, CONSOLE_DIRECTORY, http.pathParam("path")));
  }

  private static List<String> listExampleNames() {
    try {
      return ClassPath.from(ConsoleRoutes.class.getClassLoader()).getResources().stream()
          .map(ClassPath.ResourceInfo::getResourceName)
          .filter(name -> name.startsWith(EXAMPLE_DIRECTORY) && name.endsWith(".yaml"))
          .map(name -> name.substring(EXAMPLE_DIRECTORY.length(), name.lastIndexOf('.')))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void sendFile(Context http, String directory, String path) throws IOException {
    Matcher matcher = FILE_PATH.matcher(path);
    URL resource =
        matcher.matches() ? ConsoleRoutes.class.getResource("/" + directory + path) : null;
    if (resource == null) {
      throw new NotFoundResponse("The console has no such file");
    }
    http.header("Content-Security-Policy", SECURITY_POLICY)
        .header("X-Content-Type-Options", "nosniff")
        .contentType(MEDIA_TYPES.get(matcher.group(1)))
        .result(Resources.toByteArray(resource));
  }
}
