package org.ruvale.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Ascii;
import com.google.common.base.CaseFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ruvale.file.AtomicFiles;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/**
 * Strict snake_case YAML for configuration records: unknown, missing and repeated fields are
 * errors.
 */
public final class ConfigFiles {
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(YAMLWriteFeature.LITERAL_BLOCK_STYLE)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .disable(YAMLWriteFeature.SPLIT_LINES)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  private ConfigFiles() {}

  public static <T> T read(Path file, Class<T> type) {
    if (Files.notExists(file)) {
      throw new ConfigException(file + " does not exist");
    }
    try {
      T value = MAPPER.readValue(file, type);
      requireFields(value, file + ": ");
      return value;
    } catch (JacksonException e) {
      throw new ConfigException(file + ": " + describeFailure(e), e);
    }
  }

  /** Jackson's messages for a value of another type name Java classes. */
  private static String describeFailure(JacksonException failure) {
    if (!(failure instanceof MismatchedInputException mismatch)) {
      return String.valueOf(failure.getMessage());
    }
    Class<?> type = Objects.requireNonNullElse(mismatch.getTargetType(), Object.class);
    String cause;
    if (mismatch instanceof UnrecognizedPropertyException unknown) {
      cause = "unknown field; expected one of " + unknown.getKnownPropertyIds();
    } else if (type.isEnum()) {
      cause = "expected one of " + Ascii.toLowerCase(Arrays.toString(type.getEnumConstants()));
    } else if (Collection.class.isAssignableFrom(type)) {
      cause = "expected a list";
    } else if (type.isRecord() || Map.class.isAssignableFrom(type)) {
      cause = "expected a mapping";
    } else {
      cause = mismatch.getOriginalMessage();
    }
    return mismatch.getPath().stream()
            .map(x ->
                x.getPropertyName() == null ? "[" + x.getIndex() + "]" : "." + x.getPropertyName())
            .collect(Collectors.joining())
            .replaceFirst("^\\.(.*)", "$1: ")
        + cause;
  }

  /** Replaces {@code file} atomically, so that a node never reloads a partial file. */
  public static void write(Path file, Object value) {

    try {
      AtomicFiles.writeString(file, formatYaml(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static String formatYaml(Object value) {
    return MAPPER.writeValueAsString(value);
  }

  /** Converts a record or a map to the tree that {@link #write} would write. */
  public static JsonNode convertToTree(Object value) {
    return MAPPER.valueToTree(value);
  }

  /** Parses a YAML value. */
  public static JsonNode parseTree(String yaml) {
    return MAPPER.readTree(yaml);
  }

  /** Returns {@code defaults} with each top-level field replaced that {@code overrides} sets. */
  @SuppressWarnings("unchecked") // A record class is final, so getClass() is Class<T>.
  public static <T extends Record> T applyOverrides(T defaults, @Nullable JsonNode overrides) {
    if (overrides == null || overrides.isNull()) {
      return defaults;
    }
    if (!(overrides instanceof ObjectNode fields)) {
      throw new ConfigException("settings must be a mapping, not " + overrides.getNodeType());
    }
    try {
      ObjectNode merged = MAPPER.valueToTree(defaults);
      return (T) MAPPER.treeToValue(merged.setAll(fields), defaults.getClass());
    } catch (JacksonException e) {
      throw new ConfigException("settings: " + e.getMessage(), e);
    }
  }

  private static void requireFields(@Nullable Object value, String path) {
    if (value instanceof Collection<?> elements) {
      elements.forEach(element -> requireFields(element, path));
    } else if (value instanceof Record record) {
      for (RecordComponent component : record.getClass().getRecordComponents()) {
        Object field = readField(record, component);
        String fieldPath =
            path + CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName());
        if (field == null && !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
          throw new ConfigException(fieldPath + " is required");
        }
        requireFields(field, fieldPath + ".");
      }
    }
  }

  private static @Nullable Object readField(Record record, RecordComponent component) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("configuration record " + record.getClass() + " is not public", e);
    }
  }
}
