package org.ruvale.synthetic;

import static org.ruvale.synthetic.Randomness.pickElement;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Keyboard, phonetic and OCR errors. Every error changes more than the letter case. */
final class Typos {
  private static final List<String> KEYBOARD_ROWS =
      List.of("1234567890", "qwertyuiop", "asdfghjkl", "zxcvbnm");
  private static final List<Substitution> PHONETIC =
      parseSubstitutions(
          "ph=f c=k ck=k s=z y=i ie=y ey=y ee=ea ei=ie ll=l tt=t nn=n ss=s rr=r mm=m son=sen"
              + " er=ar an=en ou=ow au=aw th=t sch=sh ch=sh v=w v=b g=j d=t x=ks o=u a=e");
  private static final List<Substitution> OCR =
      parseSubstitutions("m=rn d=cl l=1 o=0 s=5 b=6 g=q e=c i=l u=v h=b w=vv n=ri t=f z=2 3=8 1=7");

  private record Substitution(String from, String to) {}

  private Typos() {}

  static String addTypo(String text, RandomGenerator random) {
    String result;
    do {
      result =
          switch (random.nextInt(4)) {
            case 0 -> respellPhonetically(text, random);
            case 1 -> applySubstitution(text, OCR, random);
            default -> addKeyboardError(text, random);
          };
    } while (result.isBlank() || result.strip().equalsIgnoreCase(text));
    return result;
  }

  /** Returns {@code text} itself if no phonetic rule applies to it. */
  static String respellPhonetically(String text, RandomGenerator random) {
    return applySubstitution(text, PHONETIC, random);
  }

  private static String applySubstitution(
      String text, List<Substitution> substitutions, RandomGenerator random) {
    for (int attempt = 0; attempt < 200; attempt++) {
      Substitution rule = pickElement(random, substitutions);
      int index = random.nextInt(text.length());
      if (text.regionMatches(true, index, rule.from(), 0, rule.from().length())) {
        return replaceRange(text, index, rule.from().length(), rule.to());
      }
    }
    return text;
  }

  private static String addKeyboardError(String text, RandomGenerator random) {
    int index = random.nextInt(text.length());
    char key = text.charAt(index);
    return switch (random.nextInt(4)) {
      case 0 -> replaceRange(text, index, 1, "");
      case 1 -> replaceRange(text, index, 1, "" + key + pickAdjacentKey(key, random));
      case 2 ->
          index + 1 < text.length()
              ? replaceRange(text, index, 2, "" + text.charAt(index + 1) + key)
              : text;
      default -> replaceRange(text, index, 1, "" + pickAdjacentKey(key, random));
    };
  }

  private static char pickAdjacentKey(char key, RandomGenerator random) {
    for (int row = 0; row < KEYBOARD_ROWS.size(); row++) {
      int column = KEYBOARD_ROWS.get(row).indexOf(Character.toLowerCase(key));
      if (column >= 0) {
        String keys =
            KEYBOARD_ROWS.get(row == 0 ? 0 : Math.clamp(row + random.nextLong(-1, 2), 1, 3));
        return keys.charAt(Math.clamp(column + random.nextLong(-1, 2), 0, keys.length() - 1));
      }
    }
    return (char) ('a' + random.nextInt(26));
  }

  private static String replaceRange(String text, int index, int length, String replacement) {
    StringBuilder result = new StringBuilder(text).replace(index, index + length, replacement);
    if (!replacement.isEmpty() && Character.isUpperCase(text.charAt(index))) {
      result.setCharAt(index, Character.toUpperCase(result.charAt(index)));
    }
    return result.toString();
  }

  private static List<Substitution> parseSubstitutions(String pairs) {
    List<Substitution> substitutions = new ArrayList<>();
    for (String pair : ResourceLines.splitWords(pairs)) {
      String left = pair.substring(0, pair.indexOf('='));
      String right = pair.substring(left.length() + 1);
      substitutions.add(new Substitution(left, right));
      substitutions.add(new Substitution(right, left));
    }
    return List.copyOf(substitutions);
  }
}
