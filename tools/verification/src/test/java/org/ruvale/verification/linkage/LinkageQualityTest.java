package org.ruvale.verification.linkage;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.encoding.EncodingSettings;
import org.ruvale.encoding.Identity;
import org.ruvale.encoding.NameTable;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.synthetic.ErrorKind;
import org.ruvale.synthetic.Population;
import org.ruvale.synthetic.SyntheticRecord;
import org.ruvale.verification.linkage.LabelledRecords.Row;

/** Regression bounds for the default settings, on small standard populations. */
@Tag("statistical")
class LinkageQualityTest {
  private static final SecretBytes LINKAGE_KEY =
      SecretBytes.copyFrom(new byte[32], InsecureSecretKeyAccess.get());
  private static final EncodingSettings DEFAULTS =
      new EncodingSettings(18_000_000, List.of(), NameTable.getBuiltIn());

  @ParameterizedTest
  @CsvSource({"430,false,0.985", "10000,false,0.985", "10000,true,0.995"})
  void linksASmallFileUnderTheDefaultExpectedPeople(
      int personCount, boolean withPatientIds, double minF1) {
    InMemoryReport report = measureLinkage(generateRecords(personCount, withPatientIds));
    assertThat(report.f1()).isGreaterThan(minF1);
    double unlinkableShare =
        withPatientIds ? 0 : (double) countUnlinkableRecords(personCount) / personCount;
    assertThat(report.personCountError()).isBetween(-0.01, 0.01 + unlinkableShare);
    assertThat(report.estimatedPrecision()).isCloseTo(report.precision(), within(0.015));
    assertThat(report.estimatedRecall()).isCloseTo(report.recall(), within(0.05));
    assertThat(report.implausibleClusterShare()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"430,false", "10000,true"})
  void countsPersonsWithinOnePercent(int personCount, boolean withPatientIds) {
    assertThat(measureLinkage(generateRecords(personCount, withPatientIds)).personCountError())
        .isCloseTo(0, within(0.01));
  }

  /** The kinds from {@link ErrorKind#TEMPORARY_NAME} on are conventions, not typing errors. */
  @ParameterizedTest
  @ValueSource(ints = {430, 10_000})
  void countsPersonsWithinOnePercentUnderTypingErrorsAlone(int personCount) {
    Set<ErrorKind> conventions =
        EnumSet.range(ErrorKind.TEMPORARY_NAME, ErrorKind.SITE_DEFAULT_DATE);
    LabelledRecords records =
        selectRecords(
            personCount,
            all ->
                all.stream()
                    .filter(record -> Collections.disjoint(record.truth().errors(), conventions)));
    assertThat(measureLinkage(records).personCountError()).isCloseTo(0, within(0.01));
  }

  @ExpectedToFail(
      value = "Some records of one person have too little in common",
      withExceptions = AssertionError.class)
  @Test
  void countsPersonsWithinOnePercentWithoutPatientNumbers() {
    assertThat(measureLinkage(generateRecords(10_000, false)).personCountError())
        .isCloseTo(0, within(0.01));
  }

  @Test
  void linksAMidSizeNetworkWithFewFieldsUnderTheDefaultExpectedPeople() {
    LabelledRecords records = selectRecords(70_000, all -> all.stream().limit(24));
    assertThat(measureLinkage(keepFewFields(records, 0.1)).recall()).isGreaterThan(0.88);
  }

  @Test
  void linksWithoutSexAndAddress() {
    InMemoryReport report =
        measureLinkage(
            changeIdentities(
                generateRecords(10_000, false),
                identity ->
                    new Identity(
                        identity.recordId(),
                        "",
                        identity.givenName(),
                        identity.familyName(),
                        identity.birthDate(),
                        "",
                        "",
                        "",
                        "",
                        List.of())));
    assertThat(report.f1()).isGreaterThan(0.975);
    assertThat(report.personCountError()).isCloseTo(0, within(0.02));
  }

  /** Replaces letters at random, beyond the errors that the records have already. */
  @ParameterizedTest
  @CsvSource({"0.1,0.95", "0.4,0.85", "0.8,0.6"})
  void estimatesTheRecallWhereBlocksLosePairs(double typoRate, double minRecall) {
    InMemoryReport report = measureLinkage(keepFewFields(generateRecords(5_000, false), typoRate));
    assertThat(report.recall()).isGreaterThan(minRecall);
    assertThat(report.estimatedRecall()).isCloseTo(report.recall(), within(0.05));
  }

  @ExpectedToFail(
      value = "Blocks that tolerate this many typos disclose more",
      withExceptions = AssertionError.class)
  @Test
  void linksNineTenthsOfThePairsAt40PercentOfTypos() {
    assertThat(measureLinkage(keepFewFields(generateRecords(5_000, false), 0.4)).recall())
        .isGreaterThan(0.9);
  }

  @ExpectedToFail(
      value = "Blocks that tolerate this many typos disclose more",
      withExceptions = AssertionError.class)
  @Test
  void linksThreeQuartersOfThePairsAt80PercentOfTypos() {
    assertThat(measureLinkage(keepFewFields(generateRecords(5_000, false), 0.8)).recall())
        .isGreaterThan(0.75);
  }

  /** The estimate counts a person as at most 24 records, and so does this truth. */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.4})
  void estimatesTheRecallOfALargeNetworkWithFewFields(double typoRate) {
    InMemoryReport report =
        measureLinkage(
            keepFewFields(selectRecords(70_000, records -> records.stream().limit(24)), typoRate));
    assertThat(report.records()).isGreaterThan(150_000);
    assertThat(report.estimatedRecall()).isCloseTo(report.recall(), within(0.05)).isLessThan(0.9);
  }

  private static LabelledRecords keepFewFields(LabelledRecords records, double typoRate) {
    return changeIdentities(
        records,
        identity -> {
          var random = new SplittableRandom(identity.recordId().hashCode());
          return new Identity(
              identity.recordId(),
              "",
              addTypo(identity.givenName(), typoRate, random),
              addTypo(identity.familyName(), typoRate, random),
              addTypo(identity.birthDate(), typoRate, random),
              "",
              "",
              identity.city(),
              "",
              List.of());
        });
  }

  private static String addTypo(String text, double rate, RandomGenerator random) {
    if (text.isEmpty() || random.nextDouble() >= rate) {
      return text;
    }
    char[] characters = text.toCharArray();
    int index = random.nextInt(characters.length);
    if (Character.isDigit(characters[index])) {
      characters[index] = (char) random.nextInt('0', '9' + 1);
    } else if (Character.isLetter(characters[index])) {
      characters[index] = (char) random.nextInt('a', 'z' + 1);
    }
    return new String(characters);
  }

  @Test
  void ignoresAPatientNumberThatEveryoneHas() {
    InMemoryReport report =
        measureLinkage(
            changeIdentities(
                generateRecords(3_000, false),
                identity ->
                    new Identity(
                        identity.recordId(),
                        "P-1",
                        identity.givenName(),
                        identity.familyName(),
                        identity.birthDate(),
                        identity.sex(),
                        identity.street(),
                        identity.city(),
                        identity.postalCode(),
                        List.of())));
    assertThat(report.f1()).isGreaterThan(0.98);
    assertThat(report.largestBlock()).isLessThan(300);
  }

  /** A small sample has few collisions, so this bounds only the recall of a full network. */
  @Test
  void keepsTheRecallOfTheModelFor18MillionPeople() {
    EncodedRecords encoded =
        EncodedRecords.encode(generateRecords(10_000, false), DEFAULTS, LINKAGE_KEY);
    LinkageModel model = LinkageModel.createDefault(DEFAULTS.expectedPeople());
    var linkage = new InMemoryLinkage(encoded.table(), new BlockIndex(encoded.table()), model);
    PairCounts pairs = PairCounts.countAll(encoded.personIds(), linkage.clusterRecords(model));
    assertThat(pairs.getRecall()).isGreaterThan(0.94);
    assertThat(pairs.getPrecision()).isGreaterThan(0.995);
    assertThat(linkage.getComparisonCount()).isLessThan(10L * encoded.table().getRecordCount());
  }

  /** Counts aliases and bare middle names, which look like twins, among persons' later records. */
  private static long countUnlinkableRecords(int personCount) {
    Population population = createPopulation(personCount);
    Set<Long> personIds = new HashSet<>();
    return IntStream.range(0, population.getChunkCount())
        .mapToObj(population::generateChunk)
        .flatMap(List::stream)
        .map(SyntheticRecord::truth)
        .filter(truth -> !personIds.add(truth.personId()))
        .filter(truth ->
            truth.errors().contains(ErrorKind.ALIAS)
                || truth.errors().contains(ErrorKind.MIDDLE_NAME_USED))
        .count();
  }

  /** Returns the records that {@code select} keeps of each person's, without patient numbers. */
  private static LabelledRecords selectRecords(
      int personCount, Function<List<SyntheticRecord>, Stream<SyntheticRecord>> select) {
    Population population = createPopulation(personCount);
    return new LabelledRecords(
        population.sites(),
        population.getChunkCount(),
        chunk ->
            population.generateChunk(chunk).stream()
                .collect(groupingBy(record -> record.truth().personId(), TreeMap::new, toList()))
                .values()
                .stream()
                .flatMap(select)
                .map(record ->
                    new Row(
                        record.siteIndex(),
                        LabelledRecords.toIdentity(record.recordId(), "", record.identifiers()),
                        (int) record.truth().personId()))
                .toList());
  }

  private static Population createPopulation(int personCount) {
    return new Population(personCount, 3, Population.createSiteNames(3));
  }

  private static LabelledRecords generateRecords(int personCount, boolean withPatientIds) {
    return LabelledRecords.generate(createPopulation(personCount), withPatientIds);
  }

  private static LabelledRecords changeIdentities(
      LabelledRecords records, UnaryOperator<Identity> change) {
    return new LabelledRecords(
        records.sites(),
        records.chunkCount(),
        chunk ->
            records.chunks().apply(chunk).stream()
                .map(row -> new Row(row.siteIndex(), change.apply(row.identity()), row.personId()))
                .toList());
  }

  private static InMemoryReport measureLinkage(LabelledRecords records) {
    return InMemoryReport.measureLinkage(records, DEFAULTS, LINKAGE_KEY);
  }
}
