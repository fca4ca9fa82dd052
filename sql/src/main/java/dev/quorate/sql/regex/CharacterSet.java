package dev.quorate.sql.regex;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The characters that one atom matches. ASCII is answered from a bit mask. */
final class CharacterSet {
  /** The only member, or -1 if the set was not created from one character. */
  final int literal;

  private final IntPredicate members;
  private final long[] asciiMask = new long[2];

  CharacterSet(IntPredicate members) {
    this(members, -1);
  }

  CharacterSet(IntPredicate members, int literal) {
    this.literal = literal;
    this.members = members;
    IntStream.range(0, 0x80).filter(members).forEach(code -> asciiMask[code >> 6] |= 1L << code);
  }

  static CharacterSet unite(List<? extends IntPredicate> items, boolean isNegated) {
    IntPredicate[] predicates = items.toArray(IntPredicate[]::new);
    return new CharacterSet(code -> {
      for (IntPredicate predicate : predicates) {
        if (predicate.test(code)) {
          return !isNegated;
        }
      }
      return isNegated;
    });
  }

  /** Returns the first index from {@code start} of a member or of a character outside ASCII. */
  int findCandidate(String text, int start) {
    int index = start;
    while (index < text.length() && text.charAt(index) < 0x80 && !contains(text.charAt(index))) {
      index++;
    }
    return index;
  }

  boolean contains(int code) {
    return code < 0x80 ? (asciiMask[code >> 6] & 1L << code) != 0 : members.test(code);
  }
}
