package org.ruvale.readers.fhir;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.readers.fhir.Elements.getText;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ruvale.readers.Conversion;
import org.ruvale.readers.LookupTable;
import org.ruvale.readers.Notes;
import org.ruvale.readers.RecordWriter;
import org.ruvale.readers.Source;
import org.ruvale.readers.fhir.ResourceParser.Content;
import org.ruvale.readers.fhir.ResourceParser.Invalid;
import org.ruvale.readers.fhir.ResourceParser.Malformed;
import org.ruvale.readers.fhir.ResourceParser.Parsed;
import org.ruvale.readers.fhir.ResourceParser.Skipped;

/**
 * Converts a Bulk Data export in one pass.
 *
 * @param earlierExports oldest first; they give only the resources that {@code directory} refers to
 * @param patientIdentifierSystem that of the identifier that is {@code patient_id}; null for the id
 * @param isSnapshot whether the site will withdraw the records that the export lacks
 */
public record FhirReader(
    Path directory,
    List<Path> earlierExports,
    @Nullable String patientIdentifierSystem,
    boolean isSnapshot) {
  public static final String RECORD_ID_PREFIX = "fhir/";

  /**
   * Writes the records into {@code scratchDirectory}.
   *
   * @throws IllegalArgumentException if a file is malformed
   */
  public Conversion convertRecords(Path scratchDirectory) throws IOException {
    var notes = new Notes();
    Export export = Export.scanDirectory(directory, notes);
    checkArgument(
        !(isSnapshot && export.isIncremental()),
        "the manifest's request has _since, so --snapshot would withdraw all unchanged records");
    try (var references = new References(scratchDirectory);
        var versions = new LookupTable(scratchDirectory);
        var writer =
            new RecordWriter(
                scratchDirectory, PatientIdentity.COLUMNS, new Source("the export", "line"))) {
      var converter =
          new ResourceConverter(
              references, versions, writer, patientIdentifierSystem, isSnapshot, notes);
      for (Path earlierExport : earlierExports) {
        loadReferenceTargets(earlierExport, converter);
      }
      Multiset<String> counts = HashMultiset.create();
      for (NdjsonFile file : export.files()) {
        Source source = file.getSource();
        writer.startSource(source);
        file.readLines((line, content) -> {
          try {
            counts.add(convertLine(line, content, converter));
          } catch (IllegalArgumentException e) {
            throw source.createFailure(line, String.valueOf(e.getMessage()));
          }
        });
      }
      export.checkCounts(counts);
      List<String> skippedTypes =
          counts.elementSet().stream()
              .filter(name -> ResourceType.findType(name) == null)
              .sorted()
              .map(name -> name + " " + counts.count(name))
              .toList();
      if (!skippedTypes.isEmpty()) {
        notes.addStatement("resources that are not read: " + String.join(", ", skippedTypes));
      }
      List<String> prefixes =
          Stream.of(ResourceType.values())
              .filter(type -> !type.recordType.isEmpty() && counts.contains(type.typeName))
              .map(type -> type.recordIdPrefix)
              .toList();
      checkArgument(
          !(isSnapshot && prefixes.isEmpty()), "%s has no records for a snapshot", directory);
      return writer.createConversion(prefixes, notes);
    }
  }

  private static void loadReferenceTargets(Path earlierExport, ResourceConverter converter)
      throws IOException {
    for (NdjsonFile file : Export.scanDirectory(earlierExport, new Notes()).files()) {
      ResourceType firstType = ResourceType.findType(file.findFirstTypeName());
      if (firstType == null || firstType.compareTo(ResourceType.CONDITION) > 0) {
        continue;
      }
      file.readLines((line, content) -> {
        if (content instanceof Malformed(String cause)) {
          throw file.getSource().createFailure(line, cause);
        }
        if (content instanceof Parsed(ResourceType type, Resource resource)
            && resource.id != null) {
          converter.addReferenceTarget(type, resource.id, resource);
        }
      });
    }
  }

  /** Returns the name of the resource's type. */
  private static String convertLine(long line, Content content, ResourceConverter converter)
      throws IOException {
    return switch (content) {
      case Malformed(String cause) -> throw new IllegalArgumentException(cause);
      case Skipped(String typeName) -> typeName;
      case Invalid(ResourceType type, String id, String cause) -> {
        checkArgument(!type.recordType.isEmpty(), cause);
        converter.writer().writeInvalidRow(line, type.recordIdPrefix + checkId(id), cause);
        yield type.typeName;
      }
      case Parsed(ResourceType type, Resource resource) -> {
        convertResource(line, type, resource, converter);
        yield type.typeName;
      }
    };
  }

  private static void convertResource(
      long line, ResourceType type, Resource resource, ResourceConverter converter)
      throws IOException {
    if (resource instanceof Resource.Bundle bundle) {
      converter.writeDeletions(line, bundle);
      return;
    }
    String id = checkId(getText(resource.id));
    if (!converter.registerVersion(type, id, resource)) {
      converter.notes().countRow("older versions of a resource, which are not read");
      return;
    }
    converter.addReferenceTarget(type, id, resource);
    if (resource instanceof Resource.Patient patient) {
      converter.writePatient(line, id, patient);
    } else if (resource instanceof Resource.Event event) {
      converter.writeEvent(line, type, id, event);
    }
  }

  private static String checkId(String id) {
    checkArgument(!id.isBlank(), "the resource has no id");
    return id;
  }
}
