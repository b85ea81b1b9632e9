package org.ruvale.readers.omop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.ruvale.readers.ConvertedRecords;
import org.ruvale.readers.ScratchDirectory;
import org.ruvale.site.input.InputFormat;

/** A small CDM with a patient index, as CSV. */
final class TestCdm {
  static final Map<String, String> TABLES =
      Map.of(
          "person",
          """
          person_id,gender_concept_id,year_of_birth,month_of_birth,day_of_birth,person_source_value
          1,8532,1950,3,7,M-1
          2,8507,1961,,,M-2
          100000,0,1972,11,,M-3
          """,
          "patients",
          """
          person_id,given_name,family_name,birth_date,street
          1,Ilka,Varga,,"Main St, 5"
          2,Na,Öztürk,1961-08-09,
          100000,,,,
          """,
          "concept",
          """
          concept_id,concept_name,vocabulary_id,concept_code
          316139,Heart failure,SNOMED,84114007
          35207793,"Heart failure, unspecified",ICD10CM,I50.9
          44820000,Long-term use of anticoagulants,ICD9CM,V58.61
          1112807,aspirin,RxNorm,1191
          40213300,a vaccine,CVX,161
          3004410,Hemoglobin A1c,LOINC,4548-4
          """,
          "visit_occurrence",
          """
          visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_end_date,visit_source_value
          10,1,262,2024-01-02,2024-01-09,ENC-77
          11,2,9203,2024-02-01,2024-02-01,
          12,100000,0,2024-03-01,,
          """,
          "condition_occurrence",
          """
          condition_occurrence_id,person_id,condition_concept_id,condition_start_date,condition_source_value,condition_source_concept_id,visit_occurrence_id,condition_status_concept_id
          20,1,0,2024-01-02,E11.9,0,10,32908
          21,1,316139,2024-01-02,I509,35207793,10,32902
          22,2,0,2024-02-01,V5861,44820000,11,32902
          23,2,0,2024-02-01,E8490,0,,
          24,2,0,2024-02-01,seen by Dr. Varga,0,,
          """,
          "drug_exposure",
          """
          drug_exposure_id,person_id,drug_concept_id,drug_exposure_start_date,drug_exposure_end_date,drug_source_value,drug_source_concept_id
          30,1,1112807,2024-01-02,2024-02-02,00536100410,0
          31,2,40213300,2024-02-01,2024-02-01,161,40213300
          """,
          "procedure_occurrence",
          """
          procedure_occurrence_id,person_id,procedure_concept_id,procedure_date,procedure_source_value
          40,1,2105103,2024-01-03,27447
          """,
          "measurement",
          """
          measurement_id,person_id,measurement_concept_id,measurement_date,value_as_number,unit_concept_id,operator_concept_id,measurement_source_value
          50,1,3004410,2024-01-03,7.25,8554,,316139
          51,1,3004410,2024-01-04,18.5,9579,4172703,
          52,1,3004410,2024-01-05,2.5,8554,,
          53,2,3016723,2024-02-01,0.2,,4171756,
          """,
          "death",
          """
          person_id,death_date,cause_concept_id,cause_source_value
          2,2024-05-06,316139,I50.9
          """,
          "observation_period",
          """
          observation_period_id,person_id,observation_period_start_date,observation_period_end_date
          60,1,2020-01-01,2024-12-31
          """);

  private TestCdm() {}

  static void writeFiles(Path directory) throws IOException {
    for (Map.Entry<String, String> table : TABLES.entrySet()) {
      Files.writeString(directory.resolve(table.getKey() + ".csv"), table.getValue());
    }
  }

  static ConvertedRecords convertTables(Object location, String identities, InputFormat format)
      throws IOException {
    var reader =
        new OmopReader(
            location.toString(), identities, format, Map.of("PGPASSWORD", TestPostgres.PASSWORD));
    try (var scratch = new ScratchDirectory()) {
      return ConvertedRecords.readConversion(reader.convertRecords(scratch.getPath()));
    }
  }

  static ConvertedRecords convertTables(Object location) throws IOException {
    return convertTables(location, "patients", InputFormat.DEFAULT);
  }
}
