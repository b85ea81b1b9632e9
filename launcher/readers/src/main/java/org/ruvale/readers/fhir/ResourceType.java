package org.ruvale.readers.fhir;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types that the reader uses. Each comes after those to which it refers. */
enum ResourceType {
  PATIENT("Patient", Resource.Patient.class, "death"),
  MEDICATION("Medication", Resource.Medication.class, ""),
  CONDITION("Condition", Resource.Event.class, "condition"),
  ENCOUNTER("Encounter", Resource.Event.class, "encounter"),
  PROCEDURE("Procedure", Resource.Event.class, "procedure"),
  OBSERVATION("Observation", Resource.Event.class, "measurement"),
  MEDICATION_REQUEST("MedicationRequest", Resource.Event.class, "drug"),
  MEDICATION_ADMINISTRATION("MedicationAdministration", Resource.Event.class, "drug"),
  MEDICATION_DISPENSE("MedicationDispense", Resource.Event.class, "drug"),
  MEDICATION_STATEMENT("MedicationStatement", Resource.Event.class, "drug"),
  /** Last, so that a deletion replaces a resource of the same export. */
  BUNDLE("Bundle", Resource.Bundle.class, "");

  private static final Map<String, ResourceType> TYPES_BY_NAME =
      Stream.of(values()).collect(toUnmodifiableMap(type -> type.typeName, type -> type));

  final String typeName;
  final Class<? extends Resource> resourceClass;

  /** Empty if resources of this type give no record. An encounter's class replaces it. */
  final String recordType;

  final String recordIdPrefix;

  ResourceType(String typeName, Class<? extends Resource> resourceClass, String recordType) {
    this.typeName = typeName;
    this.resourceClass = resourceClass;
    this.recordType = recordType;
    recordIdPrefix = FhirReader.RECORD_ID_PREFIX + typeName + "/";
  }

  static @Nullable ResourceType findType(String typeName) {
    return TYPES_BY_NAME.get(typeName);
  }
}
