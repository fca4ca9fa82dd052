package dev.quorate.sql.regex;

import dev.quorate.sql.type.Collation;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The other cases of the characters of a regular expression. */
final class CaseVariants {
  /** No later plane has letters with case. */
  private static final int LAST_CASED_CODE_POINT = 0x1ffff;

  private static final int[] CASED_CODE_POINTS =
      IntStream.rangeClosed(0, LAST_CASED_CODE_POINT)
          .filter(
              code -> Character.toLowerCase(code) != code || Character.toUpperCase(code) != code)
          .toArray();

  private CaseVariants() {}

  /** Returns the upper and lower cases of {@code first} to {@code last} that lie outside them. */
  static IntStream findOutside(int first, int last, Collation collation) {
    return Arrays.stream(CASED_CODE_POINTS, findIndex(first), findIndex(last + 1))
        .flatMap(code -> IntStream.of(collation.toLowerCase(code), collation.toUpperCase(code)))
        .filter(code -> code < first || code > last);
  }

  private static int findIndex(int codePoint) {
    int index = Arrays.binarySearch(CASED_CODE_POINTS, codePoint);
    return index < 0 ? -index - 1 : index;
  }
}
