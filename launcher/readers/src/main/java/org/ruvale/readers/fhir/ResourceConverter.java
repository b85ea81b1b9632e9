package org.ruvale.readers.fhir;

import static com.google.common.base.Preconditions.checkArgument;
import static org.ruvale.readers.fhir.Elements.getList;
import static org.ruvale.readers.fhir.Elements.getText;

import java.io.IOException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import org.ruvale.readers.ClinicalCells;
import org.ruvale.readers.CodeCell;
import org.ruvale.readers.LookupTable;
import org.ruvale.readers.Notes;
import org.ruvale.readers.RecordWriter;
import org.ruvale.readers.fhir.Elements.Entry;
import org.ruvale.readers.fhir.Elements.Reference;
import org.ruvale.readers.fhir.References.Target;

/**
 * Converts resources to records and withdrawals.
 *
 * @param versions the newest {@code meta.lastUpdated} so far, by record id
 * @param isSnapshot whether the site withdraws the records that are absent
 */
record ResourceConverter(
    References references,
    LookupTable versions,
    RecordWriter writer,
    @Nullable String patientIdentifierSystem,
    boolean isSnapshot,
    Notes notes) {

  private static final String NO_IDENTIFIER =
      "the Patient has no identifier of the system of --patient-identifier";

  /** Returns false if an earlier line has a newer version of the resource. */
  boolean registerVersion(ResourceType type, String id, Resource resource) {
    String version = resource.meta == null ? null : resource.meta.lastUpdated();
    if (version == null) {
      return true;
    }
    String previous = versions.putValue(type.recordIdPrefix + id, version);
    if (previous != null && isAfter(previous, version)) {
      versions.putValue(type.recordIdPrefix + id, previous);
      return false;
    }
    return true;
  }

  private static boolean isAfter(String firstInstant, String secondInstant) {
    try {
      return OffsetDateTime.parse(firstInstant).isAfter(OffsetDateTime.parse(secondInstant));
    } catch (DateTimeParseException _) {
      return false;
    }
  }

  /** Makes a patient, medication or condition available to later resources. */
  void addReferenceTarget(ResourceType type, String id, Resource resource) {
    var codes = new CodeCell();
    if (resource instanceof Resource.Patient patient) {
      String patientId = findPatientId(id, patient);
      references.addPatientId(id, patientId);
      references.addResource(
          type,
          id,
          patient.identifier,
          patientId.isEmpty() ? "" : PatientIdentity.formatIdentity(patientId, patient));
    } else if (resource instanceof Resource.Medication medication) {
      EventMapper.addDrugCodes(medication.code, codes);
      references.addResource(type, id, medication.identifier, codes.toString());
    } else if (type == ResourceType.CONDITION && resource instanceof Resource.Event condition) {
      if (EventMapper.findExcludedState(condition).isEmpty()) {
        EventMapper.addDiagnoses(condition.code, codes);
      }
      references.addResource(type, id, null, codes.toString());
    }
  }

  /** Returns an empty text if the patient lacks the identifier. */
  private String findPatientId(String id, Resource.Patient patient) {
    return patientIdentifierSystem == null
        ? id
        : getList(patient.identifier).stream()
            .filter(identifier ->
                patientIdentifierSystem.equals(identifier.system())
                    && !"old".equals(identifier.use()))
            .map(identifier -> getText(identifier.value()))
            .findFirst()
            .orElse("");
  }

  /** A death is a record. A living patient withdraws one that an earlier export had. */
  void writePatient(long line, String id, Resource.Patient patient) throws IOException {
    String recordId = ResourceType.PATIENT.recordIdPrefix + id;
    String patientId = findPatientId(id, patient);
    if (patient.deceasedDateTime == null && !Boolean.TRUE.equals(patient.deceasedBoolean)) {
      notes.countRow("living patients, which are withdrawals of a death that the site may have");
      writer.writeWithdrawal(line, recordId);
    } else if (patientId.isEmpty()) {
      writer.writeInvalidRow(line, recordId, NO_IDENTIFIER);
    } else {
      String date = new EventMapper(references, notes).selectDate(patient.deceasedDateTime);
      writer.writeRecord(
          line,
          recordId,
          PatientIdentity.formatIdentity(patientId, patient),
          new ClinicalCells(ResourceType.PATIENT.recordType, date, ""));
    }
  }

  void writeEvent(long line, ResourceType type, String id, Resource.Event event)
      throws IOException {
    String recordId = type.recordIdPrefix + id;
    try {
      String state = EventMapper.findExcludedState(event);
      String identity = state.isEmpty() ? resolveIdentity(event) : "";
      if (identity.isEmpty()) {
        notes.countRow(
            "resources of type %s that are left out or withdrawn as %s"
                .formatted(type.typeName, state.isEmpty() ? "not about a patient" : state));
        writer.writeWithdrawal(line, recordId);
      } else {
        writer.writeRecord(
            line, recordId, identity, new EventMapper(references, notes).mapEvent(type, event));
      }
    } catch (IllegalArgumentException e) {
      writer.writeInvalidRow(line, recordId, String.valueOf(e.getMessage()));
    }
  }

  /** Returns an empty text if the subject is a group, a device or a location. */
  private String resolveIdentity(Resource.Event event) {
    Reference subject = event.subject;
    if (subject == null) {
      throw new IllegalArgumentException("the resource has no subject");
    }
    var contained = References.findContained(event, subject, Resource.Patient.class, "subject");
    if (contained != null) {
      // The id of a contained resource is unique only in its container.
      return PatientIdentity.formatIdentity(findPatientId("", contained), contained);
    }
    Target target = references.resolveReference(subject, ResourceType.PATIENT, "subject");
    if (!target.typeName().equals(ResourceType.PATIENT.typeName)) {
      return "";
    }
    String identity = references.findValue(target);
    if (identity != null) {
      checkArgument(!identity.isEmpty(), NO_IDENTIFIER);
      return identity;
    }
    if (target.id() == null
        || target.id().isEmpty()
        || isSnapshot
        || patientIdentifierSystem != null) {
      throw new IllegalArgumentException(
          "the export lacks the Patient of subject" + EventMapper.MISSING_RESOURCE_REMEDY);
    }
    return writer.referToPatient(target.id());
  }

  /**
   * Withdraws the deleted resources, and all records of a deleted patient.
   *
   * @throws IllegalArgumentException if an entry is no deletion by id
   */
  void writeDeletions(long line, Resource.Bundle bundle) throws IOException {
    for (Entry entry : getList(bundle.entry)) {
      Elements.Request request = entry.request();
      if (request == null || !"DELETE".equals(request.method())) {
        throw new IllegalArgumentException(
            "the Bundle has an entry that is no DELETE; export one resource on each line (Bulk Data)");
      }
      var reference = new Reference(getText(request.url()), null, null);
      Target target = references.resolveReference(reference, ResourceType.BUNDLE, "request.url");
      ResourceType type = ResourceType.findType(target.typeName());
      checkArgument(type != ResourceType.BUNDLE, "request.url names no type, as in Patient/ID");
      if (type == null || type.recordType.isEmpty()) {
        continue;
      }
      String id = getText(target.id());
      checkArgument(!id.isEmpty(), "request.url names no id, as in Patient/ID");
      if (type == ResourceType.PATIENT) {
        writePatientDeletion(line, id);
      } else {
        writer.writeWithdrawal(line, type.recordIdPrefix + id);
      }
    }
  }

  private void writePatientDeletion(long line, String id) throws IOException {
    String recordId = ResourceType.PATIENT.recordIdPrefix + id;
    String patientId = patientIdentifierSystem == null ? id : references.findPatientId(id);
    if (patientId == null) {
      writer.writeInvalidRow(
          line,
          recordId,
          "the identifier of a deleted Patient is unknown" + EventMapper.MISSING_RESOURCE_REMEDY);
    } else if (patientIdentifierSystem != null
        && references.isSharedByPatients(patientIdentifierSystem, patientId)) {
      notes.countRow("deleted patients whose records stay, because another has their identifier");
      writer.writeWithdrawal(line, recordId);
    } else {
      writer.writeWithdrawal(line, recordId, writer.referToPatient(patientId));
    }
  }
}
