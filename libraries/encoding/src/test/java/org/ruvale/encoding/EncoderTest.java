package org.ruvale.encoding;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.encoding.TestIdentities.LARGE_NETWORK;
import static org.ruvale.encoding.TestIdentities.LINKAGE_KEY;
import static org.ruvale.encoding.TestIdentities.encodeIdentity;
import static org.ruvale.encoding.TestIdentities.encodeLine;
import static org.ruvale.encoding.TestIdentities.parseIdentity;
import static org.ruvale.linkage.EncodingLayout.ENTRY_BYTES;
import static org.ruvale.linkage.EncodingLayout.ENTRY_WORDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.util.SecretBytes;
import java.io.StringReader;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ruvale.linkage.EncodingLayout;
import org.ruvale.linkage.Encodings;
import org.ruvale.linkage.EntryComparison;
import org.ruvale.linkage.Evidence;
import org.ruvale.linkage.SketchField;

class EncoderTest {
  private static final String LINE = "Ada|Okafor|1980-02-03|F|12 Oak Street|Leeds|LS1 4AB";

  /** If this fails, raise {@link EncodingLayout#VERSION}: stored encodings no longer match. */
  @Test
  void encodingsChangeOnlyWithTheVersion() {
    var settings =
        new EncodingSettings(
            1000, List.of(IdentifierKind.PERSONAL), NameTable.getBuiltIn(), 150_000, true);
    var largeSettings =
        new EncodingSettings(18_000_000, settings.extraIdentifiers(), NameTable.getBuiltIn());
    Hasher hasher = Hashing.sha256().newHasher();
    for (String line :
        List.of(
            LINE + "|p1|943 476 5919",
            "Dr Bill|van der Berg|1955-01-01|M|Flat 2, 7 High St.|York||p2|",
            "Zoë-Marie|Müller Philips|2001-13|other||Köln|50667||A-17",
            "Jonh|Smith|1900-01-01||unknown||||")) {
      hasher.putBytes(encodeLine(settings, "r", line));
      hasher.putBytes(encodeLine(largeSettings, "r", line));
    }
    assertThat(settings.computeEncoderId(List.of("health_number")) + " " + hasher.hash())
        .isEqualTo(
            "5-e62269dcd68b5654 20db21be19a45d33b7873d53ab1538b0220a93a13d7c0dcf6027352cd648cf57");
  }

  /** If this fails, raise {@link EncodingLayout#VERSION} too. */
  @Test
  void narrowBlocksChangeOnlyWithTheVersion() {
    byte[] encoding = encodeLine(LARGE_NETWORK.withNetworkRowCount(1000), "r", LINE);
    assertThat(EncodingLayout.VERSION + " " + Hashing.sha256().hashBytes(encoding))
        .isEqualTo("5 3050bdd439f1e21971cb4238cd36ab5f552b568378fc3dc1791b367510703733");
  }

  @Test
  void encoderIdDependsOnEachSettingButNotOnTheNetworkSize() {
    List<IdentifierKind> personal = List.of(IdentifierKind.PERSONAL);
    NameTable table = NameTable.parse(new StringReader("given,Ada,0.1\n"));
    NameTable otherTable = NameTable.parse(new StringReader("given,Ada,0.2\n"));
    NameTable sameTable = NameTable.parse(new StringReader("given,\"Ada\",0.10\r\n"));
    List<String> columns = List.of("a");
    assertThat(new EncodingSettings(1000, personal, table).computeEncoderId(columns))
        .isEqualTo(
            new EncodingSettings(1000, personal, sameTable, 150_000, true)
                .computeEncoderId(columns))
        .isNotIn(
            new EncodingSettings(1001, personal, table).computeEncoderId(columns),
            new EncodingSettings(1000, personal, otherTable).computeEncoderId(columns),
            new EncodingSettings(1000, personal, table).computeEncoderId(List.of("b")),
            new EncodingSettings(1000, List.of(IdentifierKind.HOUSEHOLD), table)
                .computeEncoderId(columns));
  }

  @Test
  void sharesNoTokenAcrossKeys() {
    byte[] otherKey = new byte[32];
    otherKey[0] = 1;
    var encoder =
        new Encoder(
            SecretBytes.copyFrom(otherKey, InsecureSecretKeyAccess.get()),
            "site",
            LARGE_NETWORK,
            NameCounts.EMPTY);
    assertThat(getTokens(encodeIdentity(encoder, parseIdentity("r", LINE))))
        .doesNotContainAnyElementsOf(getTokens(encodeLine(LARGE_NETWORK, "r", LINE)));
  }

  @Test
  void sharesAllBlocksButThatOfThePatientNumberAcrossSites() {
    var encoder = new Encoder(LINKAGE_KEY, "other", LARGE_NETWORK, NameCounts.EMPTY);
    byte[] left = encodeLine(LARGE_NETWORK, "r", LINE + "|p1");
    byte[] right = encodeIdentity(encoder, parseIdentity("r", LINE + "|p1"));
    assertThat(Arrays.mismatch(left, right)).isBetween(0, ENTRY_BYTES - 1);
    assertThat(Arrays.copyOfRange(left, ENTRY_BYTES, left.length))
        .isEqualTo(Arrays.copyOfRange(right, ENTRY_BYTES, right.length));
  }

  @Test
  void givesTheSameBlocksToSwappedDayAndMonth() {
    assertThat(getTokens(encodeLine(LARGE_NETWORK, "r", "Mary|Smith|1980-02-03||||")))
        .hasSizeGreaterThan(2)
        .isEqualTo(getTokens(encodeLine(LARGE_NETWORK, "r", "Mary|Smith|1980-03-02||||")));
  }

  @Test
  void sharesABlockBetweenSwappedCommonNames() {
    assertThat(getTokens(encodeLine(LARGE_NETWORK, "r1", "Mary|Smith|1980-02-03||||")))
        .containsAnyElementsOf(
            getTokens(encodeLine(LARGE_NETWORK, "r2", "Smith|Mary|1980-03-02||||")));
  }

  @Test
  void recordWithoutADateMeetsAllNamesakesWhoMostlyDoNotMeetEachOther() {
    Set<Long> dateless = getTokens(encodeLine(LARGE_NETWORK, "r", "Ada|Okafor|||||"));
    Multiset<Long> blocks = HashMultiset.create();
    for (int day = 11; day <= 30; day++) {
      String line = "Ada|Okafor|19%d-05-%d||||".formatted(30 + day, day);
      Set<Long> tokens = getTokens(encodeLine(LARGE_NETWORK, "r" + day, line));
      assertThat(tokens).containsAnyElementsOf(dateless);
      blocks.addAll(tokens);
    }
    assertThat(blocks.entrySet()).allMatch(block -> block.getCount() <= 20 / 5);
  }

  @Test
  void slotOfABucketDoesNotGiveAwayTheSex() {
    int womanFirstCount = 0;
    for (int year = 1920; year < 2020; year++) {
      String line = "|Okafor|%d-02-03|%s|||";
      byte[] unknown = encodeLine(LARGE_NETWORK, "r1", line.formatted(year, ""));
      Set<Long> woman = getTokens(encodeLine(LARGE_NETWORK, "r2", line.formatted(year, "F")));
      assertThat(Encodings.countEntries(unknown)).isEqualTo(3);
      womanFirstCount += woman.contains(Encodings.getToken(unknown, 1)) ? 1 : 0;
    }
    assertThat(womanFirstCount).isBetween(30, 70);
  }

  @Test
  void sharesABlockBetweenADoubleNameAndItsLastWord() {
    assertThat(getTokens(encodeLine(LARGE_NETWORK, "r1", "Robin|Garcia Quaresby|1980-02-03||||")))
        .containsAnyElementsOf(
            getTokens(encodeLine(LARGE_NETWORK, "r2", "Robin|Quaresby|1980-02-03||||")));
  }

  @Test
  void saltsTheSketchesOfEachBlock() {
    byte[] encoding = encodeLine(LARGE_NETWORK, "r", LINE);
    long[] words = new long[ENTRY_WORDS];
    Set<Integer> sketches = new HashSet<>();
    for (int slot = 0; slot < Encodings.countEntries(encoding); slot++) {
      Encodings.copyEntry(encoding, slot, words, 0);
      sketches.add(SketchField.FAMILY_LETTERS.getValue(words, 0));
    }
    assertThat(sketches).hasSize(Encodings.countEntries(encoding));
  }

  @Test
  void masksWhetherANameHasAnOrdinalOrASecondWord() {
    for (SketchField field :
        List.of(SketchField.ORDINAL, SketchField.GIVEN_COMPOUND, SketchField.FAMILY_COMPOUND)) {
      for (String names : List.of("Ada|Okafor", "Ada Grace|Okafor Eze Jr")) {
        Set<Integer> values = new HashSet<>();
        long[] words = new long[ENTRY_WORDS];
        for (int record = 0; record < 200; record++) {
          Encodings.copyEntry(
              encodeLine(LARGE_NETWORK, "r" + record, names + "|||||"), 0, words, 0);
          values.add(field.getValue(words, 0));
        }
        assertThat(values).as("%s of %s", field, names).hasSize(1 << field.getWidth());
      }
    }
  }

  @Test
  void neverCountsEmptyFieldsAsAgreement() {
    long[] words = new long[2 * ENTRY_WORDS];
    Encodings.copyEntry(encodeLine(LARGE_NETWORK, "r1", "|||||||p1"), 0, words, 0);
    Encodings.copyEntry(encodeLine(LARGE_NETWORK, "r2", " |-|?||.| | |p1"), 0, words, ENTRY_WORDS);
    assertThat(words[0]).isEqualTo(words[ENTRY_WORDS]);
    assertThat(EntryComparison.compareEntries(words, 0, ENTRY_WORDS)).isEqualTo(Evidence.MISSING);
  }

  @Test
  void skipsCoarseBlocksOfANameThatIsCommonOnlyAtTheSite() {
    NameCounts.Builder counts = NameCounts.builder(500);
    for (int row = 0; row < 500; row++) {
      String date = "%d-05-%02d".formatted(1940 + row / 10, 10 + row % 10);
      counts.add(parseIdentity("r" + row, "Ada|Okafor|" + date + "||||"));
    }
    var encoder = new Encoder(LINKAGE_KEY, "site", LARGE_NETWORK, counts.build());
    Set<Long> common = getTokens(encodeIdentity(encoder, parseIdentity("r1", LINE)));
    Set<Long> dateless = getTokens(encodeLine(LARGE_NETWORK, "r2", "Ada|Okafor|||||"));
    assertThat(getTokens(encodeLine(LARGE_NETWORK, "r1", LINE))).containsAnyElementsOf(dateless);
    assertThat(common)
        .doesNotContainAnyElementsOf(dateless)
        .containsAnyElementsOf(
            getTokens(encodeLine(LARGE_NETWORK, "r3", "Ada|Okafor|1980-02-03||||")));
  }

  @Test
  void onlyAppendsEntriesInASmallNetwork() {
    byte[] large = encodeLine(LARGE_NETWORK, "r", LINE);
    byte[] small = encodeLine(LARGE_NETWORK.withNetworkRowCount(1000), "r", LINE);
    assertThat(Encodings.countEntries(small)).isGreaterThan(Encodings.countEntries(large));
    assertThat(small).startsWith(Arrays.copyOf(large, Encodings.countEntries(large) * ENTRY_BYTES));
  }

  /** The tokens of a large network stay, so rows of different size classes share blocks. */
  @Test
  void onlyAddsEntriesInAMidSizeNetwork() {
    String line = "William|Taylor|1961-04-09|||Leeds|";
    byte[] large = encodeLine(LARGE_NETWORK, "r", line);
    assertThat(getTokens(encodeLine(LARGE_NETWORK.withNetworkRowCount(150_001), "r", line)))
        .containsAll(getTokens(large))
        .hasSizeGreaterThan(getTokens(large).size());
    assertThat(encodeLine(LARGE_NETWORK.withNetworkRowCount(4_000_001), "r", line))
        .isEqualTo(large);
  }

  @Test
  void encodesArbitraryTextWithAtLeastOneBlock() {
    var settings =
        new EncodingSettings(
            1000, List.of(IdentifierKind.PERSONAL), NameTable.getBuiltIn(), 150_000, true);
    var encoder = new Encoder(LINKAGE_KEY, "site", settings, NameCounts.EMPTY);
    var random = new SplittableRandom(1);
    for (int row = 0; row < 3000; row++) {
      String[] cells = new String[9];
      Arrays.setAll(cells, _ -> createText(random));
      byte[] encoding = encodeIdentity(encoder, parseIdentity("r", String.join("|", cells)));
      assertThat(Encodings.countEntries(encoding)).isPositive();
    }
  }

  private static String createText(SplittableRandom random) {
    var text = new StringBuilder();
    for (int length = random.nextInt(12); length > 0; length--) {
      text.append(
          random.nextInt(8) == 0
              ? (char) random.nextInt(0x80, 0x10000)
              : "0123456789--  '.aelnorvZ".charAt(random.nextInt(24)));
    }
    return text.toString();
  }

  private static Set<Long> getTokens(byte[] encoding) {
    return IntStream.range(0, Encodings.countEntries(encoding))
        .mapToObj(slot -> Encodings.getToken(encoding, slot))
        .collect(toSet());
  }
}
