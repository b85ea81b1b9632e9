package org.ruvale.readers.fhir;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.ZipException;
import org.ruvale.readers.Notes;
import org.ruvale.readers.table.DirectoryTables;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The files below an export's directory, and what its manifests say of them.
 *
 * @param files in the order of their first resources' {@link ResourceType}, and other types last
 * @param expectedCounts the manifests' numbers of resources, by type name
 * @param isIncremental whether a manifest's request has {@code _since}
 */
record Export(List<NdjsonFile> files, Multiset<String> expectedCounts, boolean isIncremental) {
  private static final Pattern MANIFEST_NAME = Pattern.compile("(?i).*manifest.*\\.json");
  private static final Pattern LOG_NAME = Pattern.compile("(?i)log\\..*");
  private static final Pattern NDJSON_NAME = Pattern.compile("(?i).*\\.(ndjson|jsonl)(\\..*)?");

  static Export scanDirectory(Path directory, Notes notes) throws IOException {
    checkArgument(Files.isDirectory(directory), "%s is not a directory", directory);
    Map<Integer, List<NdjsonFile>> filesByRank = new TreeMap<>();
    Multiset<String> expectedCounts = HashMultiset.create();
    boolean isIncremental = false;
    for (Path path : DirectoryTables.listDataFiles(directory)) {
      String name = path.getFileName().toString();
      var file = new NdjsonFile(path);
      String typeName;
      try {
        typeName = file.findFirstTypeName();
      } catch (ZipException e) {
        throw new IOException(path + ": " + e.getMessage(), e);
      }
      if (typeName.isEmpty() && MANIFEST_NAME.matcher(name).matches()) {
        JsonNode manifest = readManifest(path);
        isIncremental |= manifest.path("request").asString("").contains("_since=");
        for (JsonNode output : manifest.path("output")) {
          expectedCounts.add(output.path("type").asString(""), output.path("count").asInt(1));
        }
        if (!manifest.path("error").isEmpty()) {
          notes.addStatement(path + " lists errors of the server, so the export may be incomplete");
        }
      } else if (!typeName.isEmpty()
          || (NDJSON_NAME.matcher(name).matches() && !LOG_NAME.matcher(name).matches())) {
        ResourceType type = ResourceType.findType(typeName);
        filesByRank
            .computeIfAbsent(
                type == null ? Integer.MAX_VALUE : type.ordinal(), _ -> new ArrayList<>())
            .add(file);
      } else {
        notes.countRow("files without resources, which are not read");
      }
    }
    checkArgument(!filesByRank.isEmpty(), "%s has no NDJSON file of FHIR resources", directory);
    return new Export(
        filesByRank.values().stream().flatMap(List::stream).toList(),
        expectedCounts,
        isIncremental);
  }

  private static JsonNode readManifest(Path path) throws IOException {
    try {
      return ResourceParser.MAPPER.readTree(path);
    } catch (JacksonException e) {
      throw new IOException(path + " is not a Bulk Data manifest in JSON", e);
    }
  }

  /** Refuses a download that lacks a file, or the end of one. */
  void checkCounts(Multiset<String> actualCounts) {
    for (ResourceType type : ResourceType.values()) {
      checkArgument(
          actualCounts.count(type.typeName) >= expectedCounts.count(type.typeName),
          "the manifest lists at least %s resources of type %s, and the files have %s; download the"
              + " export again. Nothing was stored",
          expectedCounts.count(type.typeName),
          type.typeName,
          actualCounts.count(type.typeName));
    }
  }
}
