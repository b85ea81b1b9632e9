package org.ruvale.readers.omop;

import com.google.common.base.Ascii;

/**
 * The tables whose rows become records. Conditions come first, because they give the principal
 * diagnoses of visits. CDM 5.3 differs from 5.4 only by its lack of {@code procedure_end_date}.
 */
enum EventTable {
  CONDITION_OCCURRENCE("condition", "condition", "condition_start_date", "condition_end_date"),
  VISIT_OCCURRENCE("", "visit", "visit_start_date", "visit_end_date"),
  DRUG_EXPOSURE("drug", "drug", "drug_exposure_start_date", "drug_exposure_end_date"),
  PROCEDURE_OCCURRENCE("procedure", "procedure", "procedure_date", "procedure_end_date"),
  MEASUREMENT("measurement", "measurement", "measurement_date", ""),
  DEATH("death", "cause", "death_date", ""),
  OBSERVATION_PERIOD(
      "observation_period", "", "observation_period_start_date", "observation_period_end_date");

  /** Empty for visits, whose concept decides. */
  final String recordType;

  /** The start of the names of the concept and source columns; empty if it has none. */
  final String codePrefix;

  final String startDateColumn;
  final String endDateColumn;

  EventTable(String recordType, String codePrefix, String startDateColumn, String endDateColumn) {
    this.recordType = recordType;
    this.codePrefix = codePrefix;
    this.startDateColumn = startDateColumn;
    this.endDateColumn = endDateColumn;
  }

  String getName() {
    return Ascii.toLowerCase(name());
  }

  String getKeyColumn() {
    return this == DEATH ? "person_id" : getName() + "_id";
  }

  String getRecordIdPrefix() {
    return "omop/" + getName() + "/";
  }
}
