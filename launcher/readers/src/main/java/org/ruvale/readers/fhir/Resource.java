package org.ruvale.readers.fhir;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ruvale.readers.fhir.Elements.Address;
import org.ruvale.readers.fhir.Elements.CodeableConcept;
import org.ruvale.readers.fhir.Elements.Coding;
import org.ruvale.readers.fhir.Elements.Component;
import org.ruvale.readers.fhir.Elements.Diagnosis;
import org.ruvale.readers.fhir.Elements.Entry;
import org.ruvale.readers.fhir.Elements.HumanName;
import org.ruvale.readers.fhir.Elements.Identifier;
import org.ruvale.readers.fhir.Elements.Meta;
import org.ruvale.readers.fhir.Elements.Period;
import org.ruvale.readers.fhir.Elements.Quantity;
import org.ruvale.readers.fhir.Elements.Reference;
import tools.jackson.databind.JsonNode;

/** The elements that the reader uses of a resource. One that the JSON lacks is null. */
abstract sealed class Resource {
  @JsonProperty @Nullable String id;
  @JsonProperty @Nullable Meta meta;

  static final class Patient extends Resource {
    @JsonProperty @Nullable List<Identifier> identifier;
    @JsonProperty @Nullable List<HumanName> name;
    @JsonProperty @Nullable List<Address> address;
    @JsonProperty @Nullable String gender;
    @JsonProperty @Nullable String birthDate;
    @JsonProperty @Nullable String deceasedDateTime;
    @JsonProperty @Nullable Boolean deceasedBoolean;
  }

  static final class Medication extends Resource {
    @JsonProperty @Nullable List<Identifier> identifier;
    @JsonProperty @Nullable CodeableConcept code;
  }

  /** The deletions of an export. */
  static final class Bundle extends Resource {
    @JsonProperty @Nullable List<Entry> entry;
  }

  /** An encounter, condition, procedure, observation or use of a medication. */
  static final class Event extends Resource {
    @JsonProperty @Nullable String status;
    @JsonProperty @Nullable CodeableConcept verificationStatus;
    @JsonProperty @Nullable String intent;
    @JsonProperty @Nullable Boolean doNotPerform;
    @JsonProperty @Nullable Reference subject;
    @JsonProperty @Nullable List<JsonNode> contained;

    @JsonProperty
    @JsonAlias("medicationCodeableConcept")
    @Nullable CodeableConcept code;

    @JsonProperty @Nullable Reference medicationReference;

    @JsonProperty("class")
    @Nullable Coding encounterClass;

    /** A list in an encounter, and one concept in a dispense. */
    @JsonProperty @Nullable List<CodeableConcept> type;

    @JsonProperty @Nullable List<Diagnosis> diagnosis;
    @JsonProperty @Nullable Quantity valueQuantity;
    @JsonProperty @Nullable String valueInteger;
    @JsonProperty @Nullable List<Component> component;

    @JsonProperty
    @JsonAlias({"onsetPeriod", "performedPeriod", "effectivePeriod"})
    @Nullable Period period;

    @JsonProperty("effectiveDateTime")
    @JsonAlias({
      "effectiveInstant",
      "onsetDateTime",
      "performedDateTime",
      "authoredOn",
      "whenHandedOver"
    })
    @Nullable String eventTime;

    @JsonProperty("recordedDate")
    @JsonAlias({"issued", "dateAsserted", "whenPrepared"})
    @Nullable String recordedTime;

    @JsonProperty @Nullable String abatementDateTime;
    @JsonProperty @Nullable Period abatementPeriod;
  }
}
