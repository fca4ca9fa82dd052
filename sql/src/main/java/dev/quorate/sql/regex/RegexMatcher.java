package dev.quorate.sql.regex;

import dev.quorate.sql.regex.Automaton.Fragment;
import dev.quorate.sql.regex.RegexNode.Preference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Finds the matches of one expression in one text. Offsets count UTF-16 units. */
public final class RegexMatcher {
  private final Regex regex;
  private final String text;
  private final Simulation simulation;

  /** The start and end of the match, and then of each group; -1 for a group that took no part. */
  private final int[] bounds;

  private boolean hasGroupBounds;
  private int searchStart;

  RegexMatcher(Regex regex, String text, IntConsumer workMeter) {
    this.regex = regex;
    this.text = text;
    this.simulation = new Simulation(regex, text, workMeter);
    this.bounds = new int[2 * (regex.groupCount + 1)];
  }

  /** Makes the next search begin at {@code offset}. */
  public void skipTo(int offset) {
    searchStart = offset;
  }

  /** Finds the next match: of those that start first, the longest or the shortest. */
  public boolean findNext() {
    if (searchStart > text.length()) {
      return false;
    }
    Fragment root = regex.automaton.root;
    Arrays.fill(bounds, -1);
    hasGroupBounds = false;
    int lastOrigin = text.length();
    simulation.reset(searchStart, root.end(), true);
    while (true) {
      if (bounds[0] < 0) {
        startPath(root);
      }
      if (simulation.getAcceptedOrigin() != Simulation.NO_PATH) {
        bounds[0] = simulation.getAcceptedOrigin();
        bounds[1] = simulation.getPosition();
        lastOrigin = bounds[0] - (prefersShortest(root) ? 1 : 0);
      }
      if (simulation.getPosition() == text.length() || (bounds[0] >= 0 && !simulation.hasPaths())) {
        break;
      }
      simulation.advance(lastOrigin);
    }
    if (bounds[0] < 0 || bounds[0] == text.length()) {
      searchStart = text.length() + 1;
    } else {
      searchStart = bounds[0] == bounds[1] ? text.offsetByCodePoints(bounds[1], 1) : bounds[1];
    }
    return bounds[0] >= 0;
  }

  public int getGroupCount() {
    return regex.groupCount;
  }

  /** Group 0 is the whole match. Returns -1 if the group took no part in it. */
  public int getStart(int group) {
    if (group > 0 && !hasGroupBounds) {
      hasGroupBounds = true;
      findGroups(regex.automaton.root, bounds[0], bounds[1]);
    }
    return bounds[2 * group];
  }

  public int getEnd(int group) {
    return getStart(group) < 0 ? -1 : bounds[2 * group + 1];
  }

  public @Nullable String getGroup(int group) {
    return getStart(group) < 0 ? null : text.substring(getStart(group), getEnd(group));
  }

  /** Starts a path, first skipping the characters that start no match if no path is open. */
  private void startPath(Fragment root) {
    if (!simulation.hasPaths() && simulation.getAcceptedOrigin() == Simulation.NO_PATH) {
      simulation.reset(regex.findCandidate(text, simulation.getPosition()), root.end(), true);
    }
    simulation.startPath(root.begin());
  }

  /** Records the groups of {@code fragment}, which matches from {@code start} to {@code end}. */
  private void findGroups(Fragment fragment, int start, int end) {
    if (!fragment.node().traits().hasGroups()) {
      return;
    }
    switch (fragment.node()) {
      case RegexNode.Group group -> {
        bounds[2 * group.number()] = start;
        bounds[2 * group.number() + 1] = end;
        findGroups(fragment.parts().getFirst(), start, end);
      }
      case RegexNode.Choice _ -> {
        Fragment branch =
            fragment.parts().stream()
                .filter(part -> findLengths(part, start, end).get(end - start))
                .findFirst()
                .orElseThrow();
        findGroups(branch, start, end);
      }
      case RegexNode.Repetition repetition -> splitRepetition(fragment, repetition, start, end);
      default -> splitSequence(fragment, start, end);
    }
  }

  private void splitSequence(Fragment sequence, int start, int end) {
    int partStart = start;
    for (Fragment part : sequence.parts()) {
      int partEnd = end;
      if (part.end() != sequence.end()) {
        BitSet restLengths =
            simulation.findDistances(sequence.end(), part.end(), end, partStart, false);
        partEnd = chooseEnd(part, partStart, 0, end, restLengths);
      }
      findGroups(part, partStart, partEnd);
      partStart = partEnd;
    }
  }

  /** Only a repetition with a minimum of 0 has groups. They are those of its last iteration. */
  private void splitRepetition(
      Fragment fragment, RegexNode.Repetition repetition, int start, int end) {
    Fragment body = fragment.parts().getFirst();
    if (start == end && (prefersShortest(body) || findLengths(body, start, end).isEmpty())) {
      return;
    }
    boolean isUnbounded = repetition.maximum() == RegexNode.Repetition.UNBOUNDED;
    BitSet restLengths = new BitSet();
    int lastStart = start;
    for (int index = 0, position = start; position < end; index++) {
      if (!isUnbounded || index == 0) {
        int restState = isUnbounded ? fragment.begin() : fragment.parts().get(index).end();
        restLengths = simulation.findDistances(fragment.end(), restState, end, position, false);
      }
      lastStart = position;
      position = chooseEnd(body, position, 1, end, restLengths);
    }
    findGroups(body, lastStart, end);
  }

  /**
   * Returns the preferred end of {@code part} that leaves one of {@code restLengths} to {@code
   * end}.
   */
  private int chooseEnd(Fragment part, int start, int minLength, int end, BitSet restLengths) {
    BitSet lengths = findLengths(part, start, end);
    int chosen = -1;
    for (int length = lengths.nextSetBit(minLength);
        length >= 0;
        length = lengths.nextSetBit(length + 1)) {
      if (restLengths.get(end - start - length)) {
        chosen = start + length;
        if (prefersShortest(part)) {
          break;
        }
      }
    }
    return chosen;
  }

  private BitSet findLengths(Fragment fragment, int start, int limit) {
    return simulation.findDistances(fragment.begin(), fragment.end(), start, limit, true);
  }

  private static boolean prefersShortest(Fragment fragment) {
    return fragment.node().traits().preference() == Preference.SHORTEST;
  }
}
