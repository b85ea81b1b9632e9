package org.ruvale.client;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A user's directory of addresses and credentials: {@code profile.json}, {@code ca.pem}, {@code
 * crl.pem} if any certificate is revoked, and one bearer token in each of {@code
 * tokens/projects/NAME} and {@code tokens/sites/NAME}.
 */
public record Profile(Path directory, List<URI> gateways, Map<String, List<URI>> sites) {
  public static final String REVOCATION_LIST_FILE = "crl.pem";

  private static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "profile.json";
  private static final Pattern TOKEN_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,127}");

  public static Profile read(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      throw new IOException(
          directory
              + " is neither a cluster nor a profile: it has no "
              + FILE_NAME
              + ". Run 'ruvale profile init', or give --cluster DIR");
    }
    JsonNode document =
        JsonMapper.shared()
            .reader()
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .readTree(Files.readAllBytes(file));
    if (document.path("format_version").asInt(0) != FORMAT_VERSION) {
      throw new IOException(file + ": expected format_version " + FORMAT_VERSION);
    }
    Map<String, List<URI>> sites = new LinkedHashMap<>();
    document.path("sites").forEachEntry((site, replicas) -> sites.put(site, parseUris(replicas)));
    return new Profile(directory, parseUris(document.path("gateways")), sites);
  }

  public static Profile write(Path directory, List<URI> gateways, Map<String, List<URI>> sites) {
    JsonMapper.shared()
        .writerWithDefaultPrettyPrinter()
        .writeValue(
            directory.resolve(FILE_NAME),
            Map.of("format_version", FORMAT_VERSION, "gateways", gateways, "sites", sites));
    return new Profile(directory, gateways, sites);
  }

  public Path getCaCertificateFile() {
    return directory.resolve("ca.pem");
  }

  public List<URI> getSiteReplicas(String site) {
    List<URI> replicas = sites.get(site);
    if (replicas == null) {
      throw new IllegalArgumentException(
          "unknown site '" + site + "'; sites: " + String.join(", ", sites.keySet()));
    }
    return replicas;
  }

  public boolean hasProjectToken(String project) {
    return Files.exists(getTokenFile("projects", project));
  }

  public String readProjectToken(String project) throws IOException {
    return readToken("projects", project);
  }

  public String readSiteToken(String site) throws IOException {
    return readToken("sites", site);
  }

  public void saveProjectToken(String project, String token) throws IOException {
    saveToken("projects", project, token);
  }

  public void saveSiteToken(String site, String token) throws IOException {
    saveToken("sites", site, token);
  }

  private String readToken(String kind, String name) throws IOException {
    Path file = getTokenFile(kind, name);
    if (Files.notExists(file)) {
      throw new IOException(
          "no token for '"
              + name
              + "': "
              + file
              + " does not exist. Save one with 'ruvale profile token'");
    }
    return Files.readString(file).strip();
  }

  private void saveToken(String kind, String name, String token) throws IOException {
    replaceFile(getTokenFile(kind, name), token + "\n");
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  static void replaceFile(Path file, String content) throws IOException {
    Path temporaryFile =
        Files.createTempFile(Files.createDirectories(file.getParent()), ".", ".tmp");
    Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getTokenFile(String kind, String name) {
    if (!TOKEN_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("name '" + name + "' must match " + TOKEN_NAME);
    }
    return directory.resolve("tokens").resolve(kind).resolve(name);
  }

  private static List<URI> parseUris(JsonNode array) {
    return array.valueStream().map(element -> URI.create(element.asString())).toList();
  }
}
