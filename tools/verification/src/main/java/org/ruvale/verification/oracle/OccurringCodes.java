package org.ruvale.verification.oracle;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The codes of all records. A pattern is expanded to the texts that follow a "|" in a matching
 * cell: the start of a code, or a whole code and the next "|".
 */
final class OccurringCodes {
  /** The lettered codes that ICD-10-CM lists before each digit of their parent, by that digit. */
  private static final Map<String, Pattern> LETTERS_BEFORE_DIGIT =
      Map.of(
          "0", Pattern.compile("(?<=^M1)A"),
          "2", Pattern.compile("(?<=^H93|^O09)A|(?<=^O35)[A-H]"),
          "4", Pattern.compile("(?<=^C4|^Z91)A|(?<=^D46|^G40)[A-C]"),
          "5", Pattern.compile("(?<=^J4|^L98|^T80)A"),
          "6", Pattern.compile("(?<=^C7)[AB]"),
          "7", Pattern.compile("(?<=^[DZ]3)A"),
          "8",
              Pattern.compile(
                  "(?<=^F68|^M79|^P041|^T79)A|(?<=^G43|^I82|^N80|^W44|^Y93)[A-D]|(?<=^W44|^Y93)[E-L]"),
          "9",
              Pattern.compile(
                  "(?<=^C84|^C9[1236]|^T50)[ABZ]|(?<=^D4[67])Z|(?<=^M350|^N803)[A-C]|(?<=^S068|^Y936|^S06..)A"));

  private final Map<String, ClinicalColumn> columns;
  private final NavigableMap<String, Set<String>> spellingsByCode = new TreeMap<>();

  OccurringCodes(List<ClinicalColumn> dictionary) {
    columns =
        dictionary.stream().collect(Collectors.toMap(ClinicalColumn::name, x -> x, (x, _) -> x));
  }

  void addCodes(Collection<String> codes) {
    for (String code : codes) {
      spellingsByCode.computeIfAbsent(normalizeCode(code), _ -> new TreeSet<>()).add(code);
    }
  }

  /** Expands an argument of {@code has_exact_code}, or else of {@code has_code}. */
  List<String> expandPattern(String columnName, String pattern, boolean isExact) {
    ClinicalColumn column =
        columns.get(columnName.equals("principal_diagnosis") ? "diagnoses" : columnName);
    if (column == null) {
      throw new IllegalArgumentException("unknown column " + columnName);
    }
    if (isExact) {
      return List.of((column.keepsSpelling() ? pattern : normalizeCode(pattern)) + "|");
    }
    if (column.codeSystem().equals("read")) {
      return List.of(pattern.replaceFirst("[.*%]+$", ""));
    }
    boolean isIcd = column.codeSystem().matches("icd(9cm|10|10cm|10gm)");
    // Removes wildcards, and the hyphen after the chapter of an OPS code.
    String normalized =
        pattern
            .toUpperCase(Locale.ROOT)
            .replaceAll("[. *%]|-$", "")
            .replaceAll("(^|-)(\\d)-(?=\\d\\w)", "$1$2")
            .replaceAll(
                "(?<=\\d)X+(?=-|$)", isIcd && !pattern.matches("M21.?6X|T40.?7X") ? "" : "$0");
    int dash = normalized.indexOf('-');
    String low = dash < 0 ? normalized : normalized.substring(0, dash);
    String high = normalized.substring(dash + 1);
    // The block J40-J4A ends with J47.
    boolean isTabular = isIcd && dash >= 0 && !(high.equals("J4A") && low.compareTo("J41") < 0);
    String lowKey = isTabular ? getTabularKey(low) : low;
    String endKey = (isTabular ? getTabularKey(high) : high) + Character.MAX_VALUE;
    int length = Math.max(low.length(), high.length());
    int sharedLength = isTabular ? 1 : length;
    Set<String> starts = new TreeSet<>();
    spellingsByCode
        .subMap(
            truncateCode(low, sharedLength), truncateCode(high, sharedLength) + Character.MAX_VALUE)
        .forEach((code, spellings) -> {
          String key = isTabular ? getTabularKey(code) : code;
          if (key.compareTo(lowKey) >= 0 && key.compareTo(endKey) < 0) {
            spellings.forEach(spelling ->
                starts.add(
                    spelling.equals(code) && code.length() >= length
                        ? code.substring(0, length)
                        : spelling + "|"));
          }
        });
    return List.copyOf(starts);
  }

  /** Moves an inserted letter below every code of the digit that follows it in the tabular list. */
  private static String getTabularKey(String code) {
    if (code.chars().skip(1).allMatch(Character::isDigit)) {
      return code.replace("", "~");
    }
    char[] key = code.replace("", "~").toCharArray();
    LETTERS_BEFORE_DIGIT.forEach((digit, letters) -> {
      for (Matcher letter = letters.matcher(code); letter.find(); ) {
        key[2 * letter.start() + 1] = digit.charAt(0);
        key[2 * letter.start() + 2] = code.charAt(letter.start());
      }
    });
    return new String(key);
  }

  private static String truncateCode(String code, int length) {
    return code.substring(0, Math.min(length, code.length()));
  }

  private static String normalizeCode(String code) {
    return code.toUpperCase(Locale.ROOT).replace(".", "").replace("-", "");
  }
}
