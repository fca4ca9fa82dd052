package dev.quorate.sql.regex;

import java.util.List;

/** A parsed regular expression. */
sealed interface RegexNode {
  /** Which of its possible matches an expression takes. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST;

    Preference orElse(Preference other) {
      return this == NONE ? other : this;
    }
  }

  /**
   * What decides how an expression shares the text with its neighbors.
   *
   * @param isMixed whether it has both greedy and non-greedy parts
   */
  record Traits(Preference preference, boolean isMixed, boolean hasGroups) {
    static final Traits NONE = of(Preference.NONE);

    static Traits of(Preference preference) {
      return new Traits(preference, false, false);
    }

    /** Returns the traits of this followed by {@code next}: the first preference decides. */
    Traits combine(Traits next) {
      boolean isConflict =
          preference != Preference.NONE && next.preference.orElse(preference) != preference;
      return new Traits(
          preference.orElse(next.preference),
          isMixed || next.isMixed || isConflict,
          hasGroups || next.hasGroups);
    }

    /** Adjacent parts that are plain together share the text as if they were one part. */
    boolean isPlain() {
      return !isMixed && !hasGroups;
    }
  }

  default Traits traits() {
    return Traits.NONE;
  }

  record Characters(CharacterSet set) implements RegexNode {}

  record Constraint(Anchor anchor) implements RegexNode {}

  record Sequence(List<RegexNode> parts, Traits traits) implements RegexNode {}

  record Choice(List<RegexNode> branches, Traits traits) implements RegexNode {}

  record Group(int number, RegexNode body, Traits traits) implements RegexNode {}

  record Repetition(RegexNode body, int minimum, int maximum, Traits traits) implements RegexNode {
    static final int UNBOUNDED = Integer.MAX_VALUE;
  }
}
