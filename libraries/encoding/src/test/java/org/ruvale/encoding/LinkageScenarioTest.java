package org.ruvale.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.encoding.TestIdentities.LARGE_NETWORK;
import static org.ruvale.encoding.TestIdentities.encodeLine;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.ruvale.linkage.ComponentLinker;
import org.ruvale.linkage.LinkageModel;
import org.ruvale.linkage.LinkageStatistics;
import org.ruvale.linkage.NetworkSize;
import org.ruvale.linkage.QualityEstimate;

/** Each kind of error, from typed identities to clusters, under the default model of 18M people. */
class LinkageScenarioTest {
  private static final String BASE =
      "William|Henderson|1961-04-09|M|12 Oakfield Road|Leeds|LS1 4AB";
  private static final String HOME = "|12 Oakfield Road|Leeds|LS1 4AB";
  private static final EncodingSettings WITH_IDENTIFIERS =
      new EncodingSettings(
          18_000_000,
          List.of(IdentifierKind.PERSONAL, IdentifierKind.HOUSEHOLD),
          NameTable.getBuiltIn());

  @ParameterizedTest
  @CsvSource({
    "move,William|Henderson|1961-04-09|M|7 Mill Lane|York|YO1 7HH",
    "no sex or address,William|Henderson|1961-04-09||||",
    "nickname and move,Bill|Henderson|1961-04-09|M|7 Mill Lane|York|YO1 7HH",
    "two typos and move,Eilliam|Hendreson|1961-04-09|M|7 Mill Lane|York|YO1 7HH",
    "swapped names and move,Henderson|William|1961-04-09|M|7 Mill Lane|York|YO1 7HH",
    "double names,William John|Henderson-Clark|1961-04-09|M|||",
    "reordered double name,William|Clark Henderson|1961-04-09|M|12 Oakfield Road|Leeds|LS1 4AB",
    "Cyrillic,Виллиам|Хендерсон|1961-04-09|M|12 Oakfield Road|Leeds|LS1 4AB",
    "swapped day and month,William|Henderson|1961-09-04|M|||",
    "wrong digit,William|Henderson|1967-04-09|M|12 Oakfield Rd|Leeds|LS1 4AB",
    "partial date,William|Henderson|1961|M|12 Oakfield Road|Leeds|LS1 4AB",
    "placeholder date,William|Henderson|1900-01-01|M|12 Oakfield Road|Leeds|LS1 4AB",
    "new family name,William|Okafor|1961-04-09|M|12 Oakfield Road|Leeds|LS1 4AB",
    "no given name,|Henderson|1961-04-09|M|12 Oakfield Road|Leeds|LS1 4AB"
  })
  void linksOnePerson(String error, String line) {
    assertThat(clusterLines(LARGE_NETWORK, BASE, line)).as(error).containsExactly(0, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "twin brother,George|Henderson|1961-04-09|M|12 Oakfield Road|Leeds|LS1 4AB",
    "twin sister,Susan|Henderson|1961-04-09|F|12 Oakfield Road|Leeds|LS1 4AB",
    "son of the same name,William|Henderson|1990-11-23|M|12 Oakfield Road|Leeds|LS1 4AB",
    "spouse,Susan|Henderson|1963-07-15|F|12 Oakfield Road|Leeds|LS1 4AB",
    "other person with the same name,William|Henderson|1975-06-30|M|7 Mill Lane|York|YO1 7HH",
    "other person with the same birth date,William|Okafor|1961-04-09|M|7 Mill Lane|York|YO1 7HH"
  })
  void separatesTwoPersons(String relation, String line) {
    assertThat(clusterLines(LARGE_NETWORK, BASE, line)).as(relation).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "||||||",
        "John|Doe|1980-02-03|M|1 Hospital Way|Leeds|LS1 3EX",
        "Unknown|Unknown|1900-01-01|M||||000000"
      })
  void separatesEqualPlaceholders(String line) {
    assertThat(clusterLines(LARGE_NETWORK, line, line, line)).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @CsvSource({
    "Baby Boy A|Adeyemi|2024-06-17|M,Baby Boy B|Adeyemi|2024-06-17|M",
    "TWIN ONE|Adeyemi|2024-06-17|M,TWIN TWO|Adeyemi|2024-06-17|M",
    "BOYA|Adeyemi|2024-06-17|M,BOYC|Adeyemi|2024-06-17|M",
    "Boy2Funke|Adeyemi|2024-06-17|M,Boy3Funke|Adeyemi|2024-06-17|M",
    "1Funkesgirl|Adeyemi|2024-06-17|F,2Funkesgirl|Adeyemi|2024-06-17|F",
    "Juan Pablo|Quiroga|2001-03-14|M,Juan Esteban|Quiroga|2001-03-14|M",
    "Ji Woo|Seo|2001-03-14|F,Ji Hyun|Seo|2001-03-14|F",
    "Paul|Brandt|1988-10-02|M,Paula|Brandt|1988-10-02|F",
    "Christian|Brandt|1988-10-02|M,Christina|Brandt|1988-10-02|F",
    "Edward|Brandt|1988-10-02|M,Theodore|Brandt|1988-10-02|M",
    "Walter|Brandt Sr.|1951-10-02|M,Walter Jr|Brandt||M",
    "Walter|Brandt II|1951-10-02|M,Walter|Brandt III|1981-10-02|M",
    "AGirlFunke|Adeyemi|2024-06-17|F,BGirlFunke|Adeyemi|2024-06-17|F",
    "Baby Boy|Adeyemi A|2024-06-17|M,Baby Boy|Adeyemi B|2024-06-17|M",
    "Jumeau 1|Brandt|2024-06-17|M,Jumeau 2|Brandt|2024-06-17|M",
    "Ronald|Brandt|1988-10-02|M,Donald|Brandt|1988-10-02|M",
    "Walter|Brandt|1951-10-02|M,Walter|Brandt Jr|1981-10-02|M",
    "Paulo|Quiroga Filho|1951-10-02|M,Paulo|Quiroga Neto||M",
    "Kilo|Zzemergency|1875-01-01|M,Kilo|Zzemergency|1875-01-01|M",
    "Sierra|Doe|1905-01-01|F,Sierra|Doe|1905-01-01|F"
  })
  void separatesTwoPersonsAtOneAddress(String left, String right) {
    assertThat(clusterLines(LARGE_NETWORK, left + HOME, right + HOME)).containsExactly(0, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "NB Girl|Adeyemi|2024-06-17|F,Temi|Adeyemi|2024-06-17|F",
    "Funke Girl 2|Adeyemi|2024-06-17|F,Temi|Adeyemi|2024-06-17|F",
    "Peter Alastair|Brandt|1988-10-02|M,Alastair|Brandt|1988-10-02|M",
    "Ana de Lourdes|Quiroga|1988-10-02|F,Lourdes|Quiroga|1988-10-02|F",
    "Walter (Wally)|Brandt|1951-10-02|M,Walter James|Brandt|1951-10-02|M",
    "Brother Walter|Brandt|1951-10-02|M,Walter|Brandt Sr|1951-10-02|M",
    "Walter|Brandt|1951-10-22|M,Walter|Brandt|10/22/51|M"
  })
  void linksOnePersonAtOneAddress(String left, String right) {
    assertThat(clusterLines(LARGE_NETWORK, left + HOME, right + HOME)).containsExactly(0, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "Irene|Vega-Thorsby,Irene|Thorsby",
    "Irene|Vega Thorsby,Irene|Thorsby Vega",
    "Мария|Шаповалова,Mariya|Shapovalova",
    "Renée|Köhler,RenÃ©e|KÃ¶hler",
    "Mahmoud|El Sharif,Mahmud|Al-Sharif",
    "하은|최,Haeun|Choi",
    "Irene|Null,Irene|Null"
  })
  void linksOnePersonAfterAMove(String left, String right) {
    assertThat(
            clusterLines(
                LARGE_NETWORK,
                left + "|1971-08-23|F" + HOME,
                right + "|1971-08-23|F|7 Mill Lane|York|YO1 7HH"))
        .containsExactly(0, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Baby Boy|Henderson|2024-06-17|M", "Susan|Henderson|1963-07-15|F"})
  void separatesRelativesWhoShareAPatientNumber(String relative) {
    assertThat(clusterLines(LARGE_NETWORK, BASE + "|p1", relative + HOME + "|p1"))
        .containsExactly(0, 1);
  }

  @Test
  void separatesABrotherAndASisterWhoShareAPatientNumber() {
    assertThat(
            clusterLines(
                LARGE_NETWORK, BASE + "|p1", "Susan|Henderson|1961-04-09|F" + HOME + "|p1"))
        .containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1888-08-08", "1840-12-31", "2099-12-31", "4712-12-31"})
  void separatesNamesakesWithADefaultDate(String date) {
    String identity = "William|Brown|" + date + "|M";
    assertThat(clusterLines(LARGE_NETWORK, identity + HOME, identity + "|7 Mill Lane|York|YO1 7HH"))
        .containsExactly(0, 1);
  }

  /** Each block can hide a conflict or invent one, once in 127 times. */
  @Test
  void hashCollisionsDecideNoCompoundConflict() {
    for (int year = 1921; year < 2021; year++) {
      String rest = "|Quiroga|" + year + "-06-17|M" + HOME;
      assertThat(clusterLines(LARGE_NETWORK, "Juan Pablo" + rest, "Juan Esteban" + rest))
          .containsExactly(0, 1);
      assertThat(clusterLines(LARGE_NETWORK, "William" + rest, "Bill" + rest))
          .containsExactly(0, 0);
    }
  }

  @Test
  void keepsTwinsApartThroughTheirTemporaryAndShortNames() {
    String rest = "|Quiroga|2024-06-17|F" + HOME;
    assertThat(
            clusterLines(
                LARGE_NETWORK,
                "Girl A" + rest + "|p1",
                "Girl B" + rest + "|p2",
                "Ana Sofia" + rest + "|p1",
                "Ana Valentina" + rest + "|p2",
                "Ana" + rest + "|p3"))
        .startsWith(0, 1, 0, 1);
  }

  @ParameterizedTest
  @CsvSource({"40,1", "1500,1", "300,3"})
  void separatesPatientNumbersThatShareOnlyNamesAndBirthDate(int personCount, int rowsPerPerson) {
    String[] lines = new String[personCount * rowsPerPerson];
    Arrays.setAll(
        lines,
        row ->
            "Vera|Lind|1975-05-19|F|%d High Street|Leeds|LS1 4AB|p%1$d"
                .formatted(1 + row / rowsPerPerson));
    ComponentLinker.Clusters clusters =
        new ComponentLinker(LinkageModel.createDefault(18_000_000))
            .linkRecords(encodeLines(LARGE_NETWORK, lines));
    assertThat(clusters.labels())
        .isEqualTo(
            IntStream.range(0, lines.length).map(row -> row - row % rowsPerPerson).toArray());
    assertThat(clusters.sharedIdentityIndex()).isNotNegative();
  }

  @ParameterizedTest
  @CsvSource({"3000,2", "300,20"})
  void separatesManyAddressesOfOneIdentityWithoutPatientNumbers(
      int personCount, int rowsPerPerson) {
    String[] lines = new String[personCount * rowsPerPerson];
    Arrays.setAll(
        lines,
        row ->
            "Vera|Lind|1975-05-19|F|%d High Street|Leeds|LS1 4AB|"
                .formatted(1 + row / rowsPerPerson));
    assertThat(clusterLines(LARGE_NETWORK, lines))
        .isEqualTo(
            IntStream.range(0, lines.length).map(row -> row - row % rowsPerPerson).toArray());
  }

  @ParameterizedTest
  @CsvSource({"5100,p1", "20000,p1", "400,", "5100,"})
  void linksAFrequentPatientWhoOftenMoves(int recordCount, @Nullable String patientId) {
    String[] lines = new String[recordCount];
    Arrays.setAll(
        lines,
        row ->
            "Vera|Lind|1975-05-19|F|%d High Street|Leeds|LS1 4AB|%s"
                .formatted(1 + row * 100 / recordCount, patientId == null ? "" : patientId));
    ComponentLinker.Clusters clusters =
        new ComponentLinker(LinkageModel.createDefault(18_000_000))
            .linkRecords(encodeLines(LARGE_NETWORK, lines));
    assertThat(clusters.labels()).containsOnly(0);
    assertThat(clusters.sharedIdentityIndex()).isNegative();
  }

  @Test
  void estimatesDoNotDependOnTheRecordCountOfAFrequentPatient() {
    assertThat(estimateQuality(2000)).isEqualTo(estimateQuality(30));
  }

  private static QualityEstimate estimateQuality(int recordCount) {
    LinkageModel model = LinkageModel.createDefault(18_000_000);
    var linker = new ComponentLinker(model);
    long[] counts = new long[LinkageStatistics.SIZE];
    String[] lines = new String[recordCount];
    Arrays.fill(lines, BASE + "|p1");
    linker.accumulate(encodeLines(LARGE_NETWORK, lines), counts);
    linker.accumulate(
        encodeLines(LARGE_NETWORK, "Ada|||F|||", "Piotr|||M|||", "Lucia|||F|||"), counts);
    return QualityEstimate.estimateQuality(new LinkageStatistics(counts), model);
  }

  @ExpectedToFail(value = "Their names differ like a typo", withExceptions = AssertionError.class)
  @Test
  void keepsTwinsWithSimilarNamesApart() {
    assertThat(
            clusterLines(
                LARGE_NETWORK,
                BASE.replace("William", "Jayden"),
                BASE.replace("William", "Kayden")))
        .containsExactly(0, 1);
  }

  @Test
  void keepsTwinsApartWhenARecordMatchesBoth() {
    String twin = BASE.replace("William", "George");
    int[] labels = clusterLines(LARGE_NETWORK, BASE, BASE, twin, twin, BASE.replace("William", ""));
    assertThat(labels).startsWith(0, 0, 2, 2);
  }

  @Test
  void linksAPlaceholderByItsPatientNumber() {
    assertThat(clusterLines(LARGE_NETWORK, BASE + "|p1", "John|Doe||M||||p1", "John|Doe||M||||p2"))
        .containsExactly(0, 0, 2);
  }

  @Test
  void distrustsAPatientNumberThatNonMatchesShare() {
    int[] labels =
        clusterLines(
            LARGE_NETWORK,
            BASE + "|p1",
            "Ada|Okafor|1980-02-03|F||||p1",
            "Piotr|Nowak|1955-10-21|M||||p1",
            "Lucia|Rossi|1992-06-17|F||||p1",
            "Kenji|Tanaka|1947-12-30|M||||p1",
            "John|Doe||M||||p1");
    assertThat(labels).containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void linksByAHealthNumberOrTelephoneAfterAMoveAndANewName() {
    String changed = "William|Okafor|1961-04-09|M|7 Mill Lane|York|YO1 7HH";
    String first = BASE + "||485 777 3456|0113 496 0000";
    assertThat(clusterLines(WITH_IDENTIFIERS, first, changed + "||4857773456|"))
        .containsExactly(0, 0);
    assertThat(clusterLines(WITH_IDENTIFIERS, first, changed + "|||0113-4960000"))
        .containsExactly(0, 0);
    assertThat(clusterLines(WITH_IDENTIFIERS, BASE + "|||", changed + "|||")).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "NaT", "nil", "undefined", "Not available", "XXX-XX-XXXX", "N/A"})
  void separatesRelativesWhoShareAPlaceholderHealthNumber(String placeholder) {
    String identifiers = "||" + placeholder + "|";
    String twin = BASE.replace("William", "George");
    assertThat(clusterLines(WITH_IDENTIFIERS, BASE + identifiers, twin + identifiers))
        .containsExactly(0, 1);
  }

  @Test
  void separatesRelativesWhoShareATelephone() {
    String spouse = "Susan|Henderson|1963-07-15|F|12 Oakfield Road|Leeds|LS1 4AB";
    assertThat(
            clusterLines(WITH_IDENTIFIERS, BASE + "|||0113 496 0000", spouse + "|||0113 496 0000"))
        .containsExactly(0, 1);
  }

  @Test
  void separatesLookalikesWithDifferentHealthNumbers() {
    String left = "James|Smith|1961-04-09|M|12 Oakfield Road|Leeds|LS1 4AB";
    String right = "James|Smith|1961-04-09|M|7 Mill Lane|York|YO1 7HH";
    assertThat(clusterLines(WITH_IDENTIFIERS, left + "||4857773456|", right + "|||"))
        .containsExactly(0, 0);
    assertThat(clusterLines(WITH_IDENTIFIERS, left + "||4857773456|", right + "||9434765919|"))
        .containsExactly(0, 1);
  }

  @Test
  void usesSmallNetworkBlocksOnlyWhileTheNetworkIsSmall() {
    EncodingSettings settings = LARGE_NETWORK.withNetworkRowCount(1000).withCoarseBlocks(true);
    byte[][] encodings = encodeLines(settings, "Ada|Okafor|1961-04-09||||", "Ada|Okafor|||||");
    byte[][] common =
        encodeLines(settings, "William|Taylor|1961-04-09||||", "William|Taylor|1961-04-19||||");
    var small = new ComponentLinker(LinkageModel.createDefault(new NetworkSize(1000, true)));
    var large = new ComponentLinker(LinkageModel.createDefault(new NetworkSize(1000, false)));
    assertThat(large.cluster(encodings)).containsExactly(0, 0);
    assertThat(small.cluster(common)).containsExactly(0, 0);
    assertThat(large.cluster(common)).containsExactly(0, 1);
    assertThat(large.isCandidate(common[0], common[1])).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "under a few keys, unrelated names have similar encodings",
      withExceptions = AssertionError.class)
  void separatesStrangersWithOneBirthDateUnderEveryKey() {
    EncodingSettings settings = LARGE_NETWORK.withNetworkRowCount(4800).withCoarseBlocks(true);
    var linker = new ComponentLinker(LinkageModel.createDefault(new NetworkSize(2300, true)));
    List<String> lines =
        List.of("dvxvkgqm|pjkkaaxq|1931-07-02||||", "moinllkh|tcidwgxc|1931-07-02||||");
    var random = new Random(1);
    for (int keyIndex = 0; keyIndex < 1000; keyIndex++) {
      byte[] keyBytes = new byte[32];
      random.nextBytes(keyBytes);
      var key = SecretBytes.copyFrom(keyBytes, InsecureSecretKeyAccess.get());
      var encoder = new Encoder(key, "site", settings, NameCounts.EMPTY);
      byte[][] encodings = new byte[2][];
      Arrays.setAll(
          encodings,
          index ->
              TestIdentities.encodeIdentity(
                  encoder, TestIdentities.parseIdentity("r" + index, lines.get(index))));
      assertThat(linker.cluster(encodings)).as("key %d", keyIndex).containsExactly(0, 1);
    }
  }

  private static int[] clusterLines(EncodingSettings settings, String... lines) {
    return new ComponentLinker(LinkageModel.createDefault(settings.expectedPeople()))
        .cluster(encodeLines(settings, lines));
  }

  private static byte[][] encodeLines(EncodingSettings settings, String... lines) {
    byte[][] encodings = new byte[lines.length][];
    Arrays.setAll(encodings, index -> encodeLine(settings, "r" + index, lines[index]));
    return encodings;
  }
}
