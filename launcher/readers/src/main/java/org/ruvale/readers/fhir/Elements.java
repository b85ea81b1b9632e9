package org.ruvale.readers.fhir;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of FHIR's data types that the reader uses. Jackson skips the others. */
final class Elements {
  private Elements() {}

  static String getText(@Nullable String text) {
    return requireNonNullElse(text, "");
  }

  static <T> List<T> getList(@Nullable List<T> list) {
    return requireNonNullElse(list, List.of());
  }

  static List<Coding> listCodings(@Nullable CodeableConcept concept) {
    return concept == null ? List.of() : getList(concept.coding());
  }

  record Coding(@Nullable String system, @Nullable String code) {}

  record CodeableConcept(@Nullable List<Coding> coding) {}

  record Identifier(@Nullable String use, @Nullable String system, @Nullable String value) {}

  record Reference(
      @Nullable String reference, @Nullable String type, @Nullable Identifier identifier) {}

  record Period(@Nullable String start, @Nullable String end) {}

  /** {@code value} has the digits of the file. */
  record Quantity(
      @Nullable String value,
      @Nullable String comparator,
      @Nullable String unit,
      @Nullable String code) {}

  record Meta(@Nullable String lastUpdated) {}

  record HumanName(
      @Nullable String use,
      @Nullable String family,
      @Nullable List<String> given,
      @Nullable Period period) {}

  record Address(
      @Nullable String use,
      @Nullable List<String> line,
      @Nullable String city,
      @Nullable String postalCode,
      @Nullable Period period) {}

  record Component(@Nullable CodeableConcept code, @Nullable Quantity valueQuantity) {}

  record Diagnosis(@Nullable Reference condition, @Nullable Integer rank) {}

  record Request(@Nullable String method, @Nullable String url) {}

  record Entry(@Nullable Request request) {}
}
