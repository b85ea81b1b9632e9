package org.ruvale.readers.fhir;

import static java.util.Objects.requireNonNullElse;
import static org.ruvale.readers.fhir.Elements.getList;
import static org.ruvale.readers.fhir.Elements.getText;
import static org.ruvale.readers.fhir.Elements.listCodings;

import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.ruvale.readers.ClinicalCells;
import org.ruvale.readers.CodeCell;
import org.ruvale.readers.Notes;
import org.ruvale.readers.fhir.Elements.CodeableConcept;
import org.ruvale.readers.fhir.Elements.Coding;
import org.ruvale.readers.fhir.Elements.Component;
import org.ruvale.readers.fhir.Elements.Diagnosis;
import org.ruvale.readers.fhir.Elements.Quantity;
import org.ruvale.readers.fhir.Elements.Reference;
import org.ruvale.readers.fhir.Resource.Event;

/**
 * Maps an event to clinical cells. Methods throw {@link IllegalArgumentException} if it is invalid.
 */
record EventMapper(References references, Notes notes) {
  static final String MISSING_RESOURCE_REMEDY =
      "; for an incremental export, give the earlier ones with --references";

  /** The statuses, verification statuses and intents of what has not happened, or is uncertain. */
  private static final Set<String> EXCLUDED_STATES =
      Set.of(
          "entered-in-error",
          "cancelled",
          "planned",
          "draft",
          "preparation",
          "registered",
          "intended",
          "declined",
          "not-done",
          "not-taken",
          "refuted",
          "unconfirmed",
          "provisional",
          "differential",
          "proposal",
          "option");

  private static final Pattern ICD10_SYSTEM =
      Pattern.compile("(?i).*/icd-?10(?!-?pcs).*|urn:oid:2\\.16\\.840\\.1\\.113883\\.6\\.(3|90)");
  private static final Set<String> SNOMED_AND_LOINC =
      Set.of(
          "http://snomed.info/sct",
          "http://loinc.org",
          "urn:oid:2.16.840.1.113883.6.96",
          "urn:oid:2.16.840.1.113883.6.1");
  private static final Pattern RXNORM_SYSTEM =
      Pattern.compile("(?i).*rxnorm.*|urn:oid:2\\.16\\.840\\.1\\.113883\\.6\\.88|");
  private static final Pattern RXNORM_CODE = Pattern.compile("[1-9]\\d{0,6}");
  private static final Pattern PARTIAL_DATE = Pattern.compile("\\d{4}(-\\d\\d)?");
  private static final int MONTH_LENGTH = "2025-01".length();
  private static final String SYSTOLIC_PRESSURE = "8480-6";

  /** Returns the state for which {@code event} is no record, or an empty text. */
  static String findExcludedState(Event event) {
    for (Coding coding : listCodings(event.verificationStatus)) {
      if (EXCLUDED_STATES.contains(getText(coding.code()))) {
        return getText(coding.code());
      }
    }
    if (EXCLUDED_STATES.contains(getText(event.status))) {
      return getText(event.status);
    }
    if (EXCLUDED_STATES.contains(getText(event.intent))) {
      return getText(event.intent);
    }
    return Boolean.TRUE.equals(event.doNotPerform) ? "doNotPerform" : "";
  }

  ClinicalCells mapEvent(ResourceType type, Event event) {
    String start = event.period == null ? event.eventTime : event.period.start();
    String end = event.period == null ? null : event.period.end();
    if (type == ResourceType.CONDITION) {
      // The end of onsetPeriod bounds the onset.
      end = event.abatementPeriod == null ? event.abatementDateTime : event.abatementPeriod.end();
    }
    String startDate = selectDate(start);
    String endDate = selectDate(end);
    // The day of recording would misplace a partial date, and can follow the end.
    if (start == null
        && (endDate.isEmpty() || getText(event.recordedTime).compareTo(endDate) <= 0)) {
      startDate = selectDate(event.recordedTime);
    }
    var cells =
        new ClinicalCells(
            type == ResourceType.ENCOUNTER ? findEncounterType(event) : type.recordType,
            startDate,
            endDate);
    switch (type) {
      case ENCOUNTER -> {
        getList(event.type).forEach(concept -> addConcepts(concept, cells));
        addPrincipalDiagnosis(event, cells);
      }
      case CONDITION -> {
        addConcepts(event.code, cells);
        addDiagnoses(event.code, cells.diagnoses);
      }
      case PROCEDURE -> {
        addConcepts(event.code, cells);
        listCodings(event.code).forEach(coding -> cells.procedures.addCode(getText(coding.code())));
      }
      case OBSERVATION -> addObservation(event, cells);
      default -> addMedication(event, cells.medications);
    }
    if (type != ResourceType.ENCOUNTER
        && cells.concepts.isEmpty()
        && cells.procedures.isEmpty()
        && cells.medications.isEmpty()) {
      notes.countRow("records of " + type.typeName + " without a usable code");
    }
    return cells;
  }

  /** Returns an empty text for a year or a month, since every day of it would be a guess. */
  String selectDate(@Nullable String dateTime) {
    String text = getText(dateTime);
    if (text.length() <= MONTH_LENGTH && PARTIAL_DATE.matcher(text).matches()) {
      notes.countRow("dates without a day, which are left empty");
      return "";
    }
    return text;
  }

  private String findEncounterType(Event encounter) {
    return switch (encounter.encounterClass == null
        ? ""
        : getText(encounter.encounterClass.code())) {
      case "IMP", "ACUTE", "NONAC", "inpatient" -> "inpatient";
      case "EMER", "emergency" -> "emergency";
      case "AMB", "HH", "VR", "FLD", "SS", "OBSENC", "PRENC", "ambulatory", "outpatient" ->
          "outpatient";
      default -> {
        notes.countRow("encounters without a record_type, because their class is unknown");
        yield "";
      }
    };
  }

  /** Omits another system's number, which could equal an OMOP concept id or a SNOMED CT code. */
  private static void addConcepts(@Nullable CodeableConcept concept, ClinicalCells cells) {
    for (Coding coding : listCodings(concept)) {
      String code = getText(coding.code());
      if (SNOMED_AND_LOINC.contains(getText(coding.system()))) {
        cells.concepts.addCode(code);
      } else {
        cells.addSourceCode(code);
      }
    }
  }

  static void addDiagnoses(@Nullable CodeableConcept concept, CodeCell diagnoses) {
    for (Coding coding : listCodings(concept)) {
      String system = getText(coding.system());
      if (!SNOMED_AND_LOINC.contains(system) && ICD10_SYSTEM.matcher(system).matches()) {
        // A dagger and an asterisk code can share one coding.
        diagnoses.addCodes(getText(coding.code()).replaceAll("[\\s†*+!]+", "|"));
      }
    }
  }

  /** Omits another system's number that has the form of an RxNorm code. */
  static void addDrugCodes(@Nullable CodeableConcept concept, CodeCell medications) {
    for (Coding coding : listCodings(concept)) {
      String code = getText(coding.code());
      if (!RXNORM_CODE.matcher(code).matches()
          || RXNORM_SYSTEM.matcher(getText(coding.system())).matches()) {
        medications.addCode(code);
      }
    }
  }

  private void addMedication(Event event, CodeCell medications) {
    addDrugCodes(event.code, medications);
    Reference reference = event.medicationReference;
    if (reference == null || (reference.reference() == null && reference.identifier() == null)) {
      return;
    }
    String element = "medicationReference";
    var contained = References.findContained(event, reference, Resource.Medication.class, element);
    if (contained != null) {
      addDrugCodes(contained.code, medications);
      return;
    }
    String codes =
        references.findValue(
            references.resolveReference(reference, ResourceType.MEDICATION, element));
    if (codes == null) {
      throw new IllegalArgumentException(
          "the export lacks the Medication of medicationReference" + MISSING_RESOURCE_REMEDY);
    }
    medications.addCodes(codes);
  }

  /** Takes the first diagnosis of rank 1 that has an ICD-10 code. */
  private void addPrincipalDiagnosis(Event encounter, ClinicalCells cells) {
    for (Diagnosis diagnosis : getList(encounter.diagnosis)) {
      Reference reference = diagnosis.condition();
      if (!cells.diagnoses.isEmpty()
          || requireNonNullElse(diagnosis.rank(), 0) != 1
          || reference == null
          || reference.reference() == null) {
        continue;
      }
      String element = "diagnosis.condition";
      Event contained = References.findContained(encounter, reference, Event.class, element);
      if (contained != null) {
        addDiagnoses(
            findExcludedState(contained).isEmpty() ? contained.code : null, cells.diagnoses);
        continue;
      }
      var target = references.resolveReference(reference, ResourceType.CONDITION, element);
      String codes = references.findValue(target);
      if (codes != null) {
        cells.diagnoses.addCodes(codes);
      } else if (target.typeName().equals(ResourceType.CONDITION.typeName)) {
        throw new IllegalArgumentException(
            "the export lacks the Condition of the diagnosis of rank 1" + MISSING_RESOURCE_REMEDY);
      }
    }
  }

  /** A deletion names no component, so an observation is one record, with one value. */
  private void addObservation(Event event, ClinicalCells cells) {
    addConcepts(event.code, cells);
    Quantity quantity =
        event.valueInteger == null
            ? event.valueQuantity
            : new Quantity(event.valueInteger, null, null, null);
    for (Component component : getList(event.component)) {
      if (quantity == null
          && listCodings(component.code()).stream()
              .anyMatch(coding -> SYSTOLIC_PRESSURE.equals(coding.code()))) {
        cells.concepts.addCode(SYSTOLIC_PRESSURE);
        quantity = component.valueQuantity();
      } else {
        notes.countRow("components of observations that are not read");
      }
    }
    if (quantity == null || quantity.value() == null) {
      return;
    }
    if (quantity.comparator() != null) {
      notes.countRow(ClinicalCells.CENSORED_VALUE_NOTE);
    } else {
      cells.setValue(
          quantity.value(), requireNonNullElse(quantity.code(), getText(quantity.unit())), notes);
    }
  }
}
