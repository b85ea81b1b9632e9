package org.ruvale.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ruvale.encoding.TestIdentities.parseIdentity;

import java.io.StringReader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NormalizationTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "José|JOSE",
        "Müller|muller",
        "Łukasz|Lukasz",
        "Strauß|Strauss",
        "Иванов|Ivanov",
        "Νίκος|Nikos",
        "王|Wang",
        "秀英|Xiuying",
        "O'Brien|O Brien",
        "O’Brien|OBrien",
        "van der Berg|Vanderberg",
        "Mc Donald|McDonald",
        "Dr. Anna M.|Anna",
        "Smith-Jones|Smith Jones",
        "Philipp|Filip",
        "Wi1son|Wilson",
        "KŘÍŽ|Kriz",
        "Щербаков|Shcherbakov",
        "Ñúñez|Ã‘ÃºÃ±ez"
      })
  void parsesSpellingsOfOneNameAlike(String left, String right) {
    assertThat(Name.parse(left).isMissing()).isFalse();
    assertThat(Name.parse(left)).isEqualTo(Name.parse(right));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Boyd", "McBoyle", "Girling", "Infanta", "Twining", "Malek", "Lord", "Bob"})
  void keepsNamesThatResembleAStopWord(String name) {
    assertThat(Name.parse(name).isMissing()).isFalse();
  }

  @Test
  void listsNoSpellingUnderTwoFormalNames() {
    for (List<String> line : WordLists.readLines("nicknames.txt")) {
      assertThat(line.stream().map(name -> Name.parse(name).root()).distinct())
          .as("%s", line)
          .hasSize(1);
    }
  }

  @Test
  void givesNicknamesTheRootOfTheFormalName() {
    assertThat(Name.parse("Bill").root()).isEqualTo(Name.parse("William").root());
    assertThat(Name.parse("Bill").firstWord()).isNotEqualTo(Name.parse("William").firstWord());
  }

  @ParameterizedTest
  @CsvSource({"Teborah,Deborah", "Micheel,Michael", "Jenifre,Jennifer", "Mark,Mark", "Uwe,Uwe"})
  void correctsOnlyUnknownGivenNamesNearAKnownOne(String typed, String expected) {
    Name corrected = NameTable.getBuiltIn().getCorrector().correctName(Name.parse(typed));
    assertThat(corrected.root()).isEqualTo(Name.parse(expected).root());
  }

  @ParameterizedTest
  @CsvSource({
    "1984-03-07,1984,3,7",
    "19840307,1984,3,7",
    "7.3.1984,1984,3,7",
    "1984-03-07T00:00:00,1984,3,7",
    "03271984,1984,3,27",
    "27031984,1984,3,27",
    "19032001,2001,3,19",
    "03/27/84,2084,3,27",
    "84-03-27,2084,3,27",
    "1984-03,1984,3,0",
    "198403,1984,3,0",
    "1984,1984,0,0",
    "1984-xx-xx,1984,0,0",
    "1984-31-02,1984,31,2",
    "unknown,0,0,0"
  })
  void parsesWholePartialAndImpossibleDates(String text, int year, int month, int day) {
    assertThat(BirthDate.parse(text)).isEqualTo(new BirthDate(year, month, day));
  }

  @ParameterizedTest
  @CsvSource({"12 Oak Street,12 OAK ST.", "Apt 4 12 N Oak Rd,12 Oak Road", "Oak Str. 12,12 Oak"})
  void parsesSpellingsOfOneStreetAlike(String left, String right) {
    assertThat(Address.parse(left, "", "AB1 2CD")).isEqualTo(Address.parse(right, "", "ab12cd"));
  }

  @ParameterizedTest
  @CsvSource({
    "Doe|John|1980-02-03||||,PLACEHOLDER_IDENTITY",
    "Unknown|Unknown|1980-02-03||||,PLACEHOLDER_IDENTITY",
    "Baby Girl|Okafor|2024-02-03||||,PLACEHOLDER_NAME",
    "Ada|Okafor|1900-01-01||||,PLACEHOLDER_BIRTH_DATE",
    "Ada|Okafor|1980-02||||,PARTIAL_BIRTH_DATE",
    "Ada|Okafor|1980-02-30||||,INVALID_BIRTH_DATE",
    "Ada|Okafor|1980-02-03|U|||,UNKNOWN_SEX",
    "Ada|Okafor|1980-02-03||No fixed abode||99999,MISSING_ADDRESS"
  })
  void flagsDefects(String line, DataQualityFlag flag) {
    assertThat(flag.isSet(Encoder.inspect(parseIdentity("r", line)))).isTrue();
  }

  @Test
  void flagsNothingInACompleteIdentity() {
    assertThat(Encoder.inspect(parseIdentity("r", "Ada|Okafor|1980-02-03|F|1 Oak St|Leeds|LS1|p1")))
        .isZero();
  }

  @Test
  void namesTheInvalidLineOfANameTable() {
    var table = new StringReader("kind,name,frequency\ngiven,Ada,0.1\nmiddle,Ada,0.1\n");
    assertThatThrownBy(() -> NameTable.parse(table)).hasMessageContaining("line 3");
  }
}
