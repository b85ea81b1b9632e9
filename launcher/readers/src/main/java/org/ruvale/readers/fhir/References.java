package org.ruvale.readers.fhir;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.ruvale.readers.fhir.Elements.getList;
import static org.ruvale.readers.fhir.Elements.getText;

import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.ruvale.readers.LookupTable;
import org.ruvale.readers.fhir.Elements.Identifier;
import org.ruvale.readers.fhir.Elements.Reference;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** What the reader needs of each resource that others refer to, by id and by identifier. */
final class References implements AutoCloseable {
  private static final Pattern LITERAL =
      Pattern.compile("(?:.*/)?(?<type>[A-Z][A-Za-z]+)/(?<id>[^/?]+)(?:/_history/[^/]+)?");
  private static final Pattern CONDITIONAL =
      Pattern.compile(
          "(?:[^?]*/)?(?<type>[A-Z][A-Za-z]+)\\?(?<parameter>identifier|_id)=(?<value>[^&]+)");
  private static final String UUID_PREFIX = "urn:uuid:";

  /** The entry of an identifier that several resources have. No id is empty. */
  private static final String AMBIGUOUS = "";

  private final LookupTable entries;

  /**
   * What a reference names.
   *
   * @param id null if it is an identifier that no resource so far has
   */
  record Target(String typeName, @Nullable String id) {}

  References(Path scratchDirectory) {
    entries = new LookupTable(scratchDirectory);
  }

  void addResource(
      ResourceType type, String id, @Nullable List<Identifier> identifiers, String value) {
    entries.putValue(type.typeName + '/' + id, value);
    for (Identifier identifier : getList(identifiers)) {
      if (identifier.value() != null) {
        addIdentifier(type.typeName + '?' + identifier.value(), id);
        addIdentifier(
            type.typeName + '?' + getText(identifier.system()) + '|' + identifier.value(), id);
      }
    }
  }

  private void addIdentifier(String key, String id) {
    String previousId = entries.putValue(key, id);
    if (previousId != null && !previousId.equals(id)) {
      entries.putValue(key, AMBIGUOUS);
    }
  }

  void addPatientId(String id, String patientId) {
    entries.putValue('#' + id, patientId);
  }

  @Nullable String findPatientId(String id) {
    return entries.findValue('#' + id);
  }

  boolean isSharedByPatients(String system, String value) {
    return AMBIGUOUS.equals(
        entries.findValue(ResourceType.PATIENT.typeName + '?' + system + '|' + value));
  }

  @Nullable String findValue(Target target) {
    return target.id() == null ? null : entries.findValue(target.typeName() + '/' + target.id());
  }

  /**
   * Resolves a relative, absolute, versioned, conditional or logical reference.
   *
   * @throws IllegalArgumentException if it has none of these forms, or is ambiguous
   */
  Target resolveReference(Reference reference, ResourceType expectedType, String element) {
    String text = getText(reference.reference());
    String typeName = expectedType.typeName;
    if (text.startsWith(typeName)
        && text.lastIndexOf('/') == typeName.length()
        && text.indexOf('?') < 0) {
      return new Target(typeName, text.substring(typeName.length() + 1));
    }
    if (reference.type() != null) {
      typeName = reference.type().substring(reference.type().lastIndexOf('/') + 1);
    }
    if (text.startsWith(UUID_PREFIX)) {
      return new Target(typeName, text.substring(UUID_PREFIX.length()));
    }
    Matcher conditional = CONDITIONAL.matcher(text);
    if (conditional.matches()) {
      String value = decodeValue(conditional.group("value"));
      return conditional.group("parameter").equals("_id")
          ? new Target(conditional.group("type"), value)
          : resolveIdentifier(conditional.group("type"), value, element);
    }
    Matcher literal = LITERAL.matcher(text);
    if (literal.matches()) {
      return new Target(literal.group("type"), literal.group("id"));
    }
    Identifier identifier = reference.identifier();
    if (identifier == null || identifier.value() == null) {
      throw new IllegalArgumentException(
          "%s has no reference such as %s/ID, and no identifier".formatted(element, typeName));
    }
    return resolveIdentifier(
        typeName,
        (identifier.system() == null ? "" : identifier.system() + '|') + identifier.value(),
        element);
  }

  private static String decodeValue(String value) {
    try {
      return URLDecoder.decode(value.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      return value;
    }
  }

  private Target resolveIdentifier(String typeName, String token, String element) {
    String id = entries.findValue(typeName + '?' + token);
    checkArgument(
        !AMBIGUOUS.equals(id), "%s has an identifier that several resources share", element);
    return new Target(typeName, id);
  }

  /**
   * Returns the resource in {@code owner} that {@code reference} names, or null if it names an
   * external one.
   *
   * @throws IllegalArgumentException if there is no such resource, or it is malformed
   */
  static <T extends Resource> @Nullable T findContained(
      Resource.Event owner, Reference reference, Class<T> resourceClass, String element) {
    String text = getText(reference.reference());
    if (!text.startsWith("#")) {
      return null;
    }
    for (JsonNode candidate : getList(owner.contained)) {
      ResourceType type = ResourceType.findType(candidate.path("resourceType").asString(""));
      if (candidate.path("id").asString("").equals(text.substring(1))
          && type != null
          && type.resourceClass == resourceClass) {
        try {
          return ResourceParser.MAPPER.treeToValue(candidate, resourceClass);
        } catch (JacksonException e) {
          throw new IllegalArgumentException("contained: " + ResourceParser.describeFailure(e));
        }
      }
    }
    throw new IllegalArgumentException(element + " refers to no contained resource of its type");
  }

  @Override
  public void close() {
    entries.close();
  }
}
