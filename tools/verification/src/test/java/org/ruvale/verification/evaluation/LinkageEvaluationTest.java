package org.ruvale.verification.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.entry;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.PopulationWriter;
import org.ruvale.synthetic.SyntheticRecord;

class LinkageEvaluationTest {
  @TempDir Path directory;

  @Test
  void scoresOneSplitAndOneMerge() throws IOException {
    String header = "record_id,given_name,family_name,birth_date,record_type,start_date\n";
    Files.writeString(
        directory.resolve("a.csv"),
        header
            + "1,Ann,Lee,1980-01-02,inpatient,2025-01-01\n2,Ann,Lee,1980-01-02,,\n3,Eve,Lee,1980-01-02,,\n");
    Files.writeString(
        directory.resolve("b.csv"),
        header + "1,Ann,Lee,1980-02-01,inpatient,2025-01-10\n2,Bo,Ng,,,\n");
    Path truth =
        Files.writeString(
            directory.resolve("truth.csv"),
            "site,record_id,person_id\na,1,x\na,2,x\nb,1,x\na,3,y\nb,2,z\nb,9,z\n");

    LinkageQuality quality =
        LinkageEvaluation.evaluateLinks(
            links -> {
              List.of("1", "2", "3").forEach(recordId -> links.acceptLink("a", recordId, 1));
              links.acceptLink("b", "1", 2);
              links.acceptLink("b", "2", 3);
            },
            List.of(truth),
            directory);

    assertThat(
            List.of(
                quality.precision(),
                quality.recall(),
                quality.f1(),
                quality.exactlyRecoveredPersons()))
        .containsOnly(1.0 / 3);
    assertThat(quality.crossSiteF1()).isZero();
    assertThat(quality.personCountError()).isZero();
    assertThat(quality.missingRecords()).isOne();
    assertThat(quality.errorsByCause().splits()).contains(entry("day_month_swapped", 1L));
    assertThat(quality.errorsByCause().merges())
        .containsExactly(entry("same_family_name_and_birth_date", 1L));
    assertThat(quality.readmission()).isEqualTo(new LinkageQuality.Readmission(1, 0, -1));
  }

  @Test
  void laterTruthFilesOverrideEarlierOnes() throws IOException {
    Population population = new Population(2000, 1, List.of("a", "b"));
    new PopulationWriter(directory.resolve("0"), true, true).writePopulation(population);
    new PopulationWriter(directory.resolve("1"), false, false).writeDailyBatch(population, 1, 500);
    var records = new HashMap<String, SyntheticRecord>();
    population.streamRecords().forEach(record -> records.put(record.recordId(), record));
    population.generateDailyBatch(1, 500).forEach(record -> records.put(record.recordId(), record));
    records.values().removeIf(record -> record.deleted());

    LinkageQuality quality =
        LinkageEvaluation.evaluateLinks(
            links ->
                records
                    .values()
                    .forEach(record ->
                        links.acceptLink(
                            population.sites().get(record.siteIndex()),
                            record.recordId(),
                            record.truth().personId())),
            List.of(directory.resolve("0/truth.csv"), directory.resolve("1/truth.csv")),
            directory);

    assertThat(quality.records()).isEqualTo(records.size());
    assertThat(List.of(quality.f1(), quality.crossSiteF1(), quality.exactlyRecoveredPersons()))
        .containsOnly(1.0);
    assertThat(quality.missingRecords()).isZero();
    assertThat(quality.readmission().bias()).isZero();
  }

  @Test
  void rejectsTruthFileWithoutTheLabelColumns() throws IOException {
    Path truth = Files.writeString(directory.resolve("truth.csv"), "id,label\n1,2\n");
    assertThatIOException()
        .isThrownBy(() -> LinkageEvaluation.evaluateLinks(links -> {}, List.of(truth), directory))
        .withMessageContaining("must have the columns");
  }
}
