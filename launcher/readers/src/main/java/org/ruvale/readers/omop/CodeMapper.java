package org.ruvale.readers.omop;

import com.google.common.base.CharMatcher;
import java.util.Set;
import java.util.regex.Pattern;
import org.ruvale.readers.ClinicalCells;
import org.ruvale.readers.Notes;
import org.ruvale.readers.omop.Vocabulary.Concept;
import org.ruvale.site.input.NumericText;

/**
 * Distributes a row's concept ids and source code over the codes columns. Many RxNorm and local
 * codes equal the id of an unrelated concept, so {@code concepts} gets neither.
 */
record CodeMapper(Vocabulary vocabulary, Notes notes) {
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

  private static final Pattern ICD10_CODE =
      Pattern.compile("(?i)[A-Z]\\d[A-Z\\d](\\.?[A-Z\\d]{1,4})?");
  private static final Pattern ICD9_SUPPLEMENTARY_CODE =
      Pattern.compile("(?i)V\\d\\d(\\.?\\d\\d?)?|E(0[0-3]|[89]\\d)\\d(\\.?\\d)?");
  private static final int MAX_RXNORM_DIGITS = 7;

  private static final Set<Long> INPATIENT_VISITS =
      Set.of(9201L, 262L, 8717L, 32037L, 581379L, 581383L, 581384L, 8971L, 8920L);
  private static final Set<Long> EMERGENCY_VISITS = Set.of(9203L, 8870L, 581381L);
  private static final Set<Long> OUTPATIENT_VISITS =
      Set.of(9202L, 8756L, 8883L, 8782L, 5083L, 581476L, 581477L, 38004207L, 722455L);

  /** Returns the {@code record_type} of a visit, or an empty text. */
  String findVisitType(long conceptId) {
    if (OUTPATIENT_VISITS.contains(conceptId)) {
      return "outpatient";
    }
    if (INPATIENT_VISITS.contains(conceptId)) {
      return "inpatient";
    }
    if (EMERGENCY_VISITS.contains(conceptId)) {
      return "emergency";
    }
    notes.countRow("visits without a record_type, whose visit_concept_id is in concepts");
    return "";
  }

  void addCodes(
      EventTable table, long conceptId, long sourceId, String sourceValue, ClinicalCells cells) {
    addConceptId(conceptId, cells);
    addConceptId(sourceId, cells);
    Concept standard = vocabulary.getConcept(conceptId);
    Concept source = vocabulary.getConcept(sourceId);
    boolean isStored =
        switch (table) {
          case DRUG_EXPOSURE -> addDrugCodes(standard, source, sourceValue, cells);
          case PROCEDURE_OCCURRENCE -> {
            cells.procedures.addCode(standard.code());
            addConceptCodes(standard, source, sourceValue, cells);
            yield cells.procedures.addCode(sourceValue);
          }
          case CONDITION_OCCURRENCE, DEATH -> {
            addDiagnosis(source, sourceValue, cells);
            yield addConceptCodes(standard, source, sourceValue, cells);
          }
          case MEASUREMENT -> addConceptCodes(standard, source, sourceValue, cells);
          // Usually an encounter's number.
          case VISIT_OCCURRENCE, OBSERVATION_PERIOD -> true;
        };
    if (!isStored && !sourceValue.isEmpty()) {
      notes.countRow(
          table.codePrefix + "_source_value is left out, as text or an ambiguous number, in rows");
    }
  }

  static void addConceptId(long id, ClinicalCells cells) {
    if (id != 0) {
      cells.concepts.addCode(Long.toString(id));
    }
  }

  /** Returns whether the source code is stored. */
  private static boolean addConceptCodes(
      Concept standard, Concept source, String sourceValue, ClinicalCells cells) {
    if (standard.vocabulary().equals("SNOMED") || standard.vocabulary().equals("LOINC")) {
      cells.concepts.addCode(standard.code());
    }
    return cells.addSourceCode(sourceValue) || cells.addSourceCode(source.code());
  }

  /** Omits a short number of another vocabulary: the vaccine 161 of CVX is not acetaminophen. */
  private static boolean addDrugCodes(
      Concept standard, Concept source, String sourceValue, ClinicalCells cells) {
    if (standard.vocabulary().equals("RxNorm")) {
      cells.medications.addCode(standard.code());
    }
    String integer = NumericText.removeZeroFraction(sourceValue);
    boolean resemblesRxNorm =
        source.isKnown()
            && !source.vocabulary().equals("RxNorm")
            && integer.length() <= MAX_RXNORM_DIGITS
            && DIGITS.matchesAllOf(integer);
    return !resemblesRxNorm && cells.medications.addCode(sourceValue);
  }

  private void addDiagnosis(Concept source, String sourceValue, ClinicalCells cells) {
    if (source.isKnown()) {
      if (source.isIcd10() && ICD10_CODE.matcher(source.code()).matches()) {
        cells.diagnoses.addCode(source.code());
      }
    } else if (ICD9_SUPPLEMENTARY_CODE.matcher(sourceValue).matches()) {
      notes.countRow(
          "source codes that can be ICD-9 or ICD-10 and have no known source concept, and so are"
              + " not in diagnoses");
    } else if (ICD10_CODE.matcher(sourceValue).matches()) {
      notes.countRow("source codes without a known source concept that are read as ICD-10");
      cells.diagnoses.addCode(sourceValue);
    }
  }
}
