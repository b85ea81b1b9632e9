package org.ruvale.encoding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ruvale.encoding.TestIdentities.LARGE_NETWORK;
import static org.ruvale.encoding.TestIdentities.LINKAGE_KEY;
import static org.ruvale.encoding.TestIdentities.encodeIdentity;
import static org.ruvale.encoding.TestIdentities.parseIdentity;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.language.Soundex;
import org.junit.jupiter.api.Test;

/** The encoder's fast paths and its cache change no result. */
class FastPathsTest {
  private final Random random = new Random(1);

  @Test
  void plainWordsEqualThoseOfTheGeneralParser() {
    int plainCount = 0;
    for (int trial = 0; trial < 50_000; trial++) {
      String text = createWord() + selectValue("", " " + createWord(), "-" + createWord());
      NameWords words = NameWords.parsePlainWords(text);
      if (words != null) {
        assertThat(words).as(text).isEqualTo(NameWords.parse(text));
        plainCount++;
      }
    }
    assertThat(plainCount).isGreaterThan(5_000);
  }

  @Test
  void soundCodesEqualThoseOfCommonsCodec() {
    for (int trial = 0; trial < 20_000; trial++) {
      String word =
          random
              .ints(1 + trial % 9, 'a', 'z' + 1)
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      assertThat(SoundCodes.getFingerprint(SoundCodes.computeCode(word.getBytes(ISO_8859_1))))
          .as(word)
          .isEqualTo(Fingerprints.hashText(Soundex.US_ENGLISH.soundex(word)));
    }
  }

  @Test
  void cachedEncodingsOfFrequentPatientsEqualFreshOnes() {
    List<Identity> visits = new ArrayList<>();
    for (int row = 0; row < 2_000; row++) {
      String line =
          String.join(
              "|",
              selectValue("Vera", "Nora"),
              selectValue("Lind", "Berg"),
              selectValue("1975-05-19", "1948-02-03"),
              selectValue("F", ""),
              selectValue("1 High Street", "7 Elm Road"),
              selectValue("Leeds", "York"),
              selectValue("LS1 4AB", "YO1 2CD"),
              selectValue("p1", "p2", "", "unknown"),
              selectValue("4711", "815"));
      visits.add(parseIdentity("r" + row % 3, line));
    }
    NameCounts.Builder builder = NameCounts.builder(visits.size());
    visits.forEach(builder::add);
    NameCounts counts = builder.build();
    var settings =
        new EncodingSettings(
            LARGE_NETWORK.expectedPeople(),
            List.of(IdentifierKind.PERSONAL),
            NameTable.getBuiltIn());
    Supplier<Encoder> encoders = Encoder.createFactory(LINKAGE_KEY, "site", settings, counts);

    for (Identity visit : visits) {
      assertThat(NormalizedIdentity.parse(visit, counts).frequent()).isTrue();
      byte[] expected = encodeIdentity(new Encoder(LINKAGE_KEY, "site", settings, counts), visit);
      assertThat(encodeIdentity(encoders.get(), visit)).isEqualTo(expected);
      assertThat(encodeIdentity(encoders.get(), visit)).isEqualTo(expected);
    }
  }

  /** Joins the syllables of words that have a rule, in any letter case. */
  private String createWord() {
    String word =
        Stream.generate(() ->
                selectValue(
                    "ann a s z zz ph ou rn vv boy girl twin baby male not known first name null none test mrs sir lady van mac neto iii bg 2 '"
                        .split(" ")))
            .limit(1 + random.nextInt(2))
            .collect(Collectors.joining());
    String upper = word.toUpperCase(Locale.ROOT);
    int index = random.nextInt(word.length());
    return selectValue(
        word,
        upper,
        upper.charAt(0) + word.substring(1),
        word.substring(0, index) + upper.substring(index));
  }

  private String selectValue(String... values) {
    return values[random.nextInt(values.length)];
  }
}
