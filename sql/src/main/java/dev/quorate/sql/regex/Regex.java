package dev.quorate.sql.regex;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.type.Collation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled regular expression, which threads may share. */
public final class Regex {
  /** Bounds the time that {@link String#indexOf} spends on each character. */
  private static final int MAX_PREFIX_LENGTH = 16;

  final Automaton automaton;
  final int groupCount;
  final Collation collation;

  /**
   * The characters that can start a match after the start of the text, or null if a match there can
   * be empty.
   */
  private final @Nullable CharacterSet firstCharacters;

  /** The text with which every match starts. */
  private final String prefix;

  private Regex(RegexNode root, int groupCount, Collation collation) {
    this.collation = collation;
    this.automaton = new Automaton(root);
    this.groupCount = groupCount;
    this.firstCharacters = findFirstCharacters(automaton);
    this.prefix = findPrefix(automaton);
  }

  /** Compiles {@code source} with PostgreSQL's option letters, such as "i". */
  public static Regex compile(String source, String options, Collation collation) {
    RegexParser parser = new RegexParser(source, collation);
    RegexNode root = parser.parse(options);
    return new Regex(root, parser.getGroupCount(), collation);
  }

  /** Returns the text with which every string that matches {@code source} starts, or "". */
  public static String findAnchoredPrefix(String source) {
    RegexNode root;
    try {
      root = new RegexParser(source, Collation.DEFAULT).parse("");
    } catch (SqlException _) {
      // The error is raised again if a string is matched.
      return "";
    }
    List<RegexNode> parts = streamParts(root).toList();
    StringBuilder prefix = new StringBuilder();
    if (!parts.isEmpty() && parts.getFirst().equals(new RegexNode.Constraint(Anchor.TEXT_START))) {
      for (RegexNode part : parts.subList(1, parts.size())) {
        if (!(part instanceof RegexNode.Characters(CharacterSet set)) || set.literal < 0) {
          break;
        }
        prefix.appendCodePoint(set.literal);
      }
    }
    return prefix.toString();
  }

  private static Stream<RegexNode> streamParts(RegexNode node) {
    return switch (node) {
      case RegexNode.Sequence sequence -> sequence.parts().stream().flatMap(Regex::streamParts);
      case RegexNode.Group group -> streamParts(group.body());
      case RegexNode.Choice choice when choice.branches().size() == 1 ->
          streamParts(choice.branches().getFirst());
      default -> Stream.of(node);
    };
  }

  /** {@code workMeter} receives units of work, and may throw to end a search. */
  public RegexMatcher createMatcher(String text, IntConsumer workMeter) {
    return new RegexMatcher(this, text, workMeter);
  }

  /** Returns the first index from {@code start} at which a match could start, or the length. */
  int findCandidate(String text, int start) {
    if (!prefix.isEmpty()) {
      int index = text.indexOf(prefix, start);
      return index < 0 ? text.length() : index;
    }
    return firstCharacters == null || start == 0
        ? start
        : firstCharacters.findCandidate(text, start);
  }

  private static String findPrefix(Automaton automaton) {
    StringBuilder prefix = new StringBuilder();
    Automaton.Edge[] edges = automaton.forward[automaton.root.begin()];
    while (edges.length == 1 && prefix.length() < MAX_PREFIX_LENGTH) {
      CharacterSet characters = edges[0].characters();
      if (characters == null
          || characters.literal < 0
          || characters.literal >= Character.MIN_SURROGATE) {
        break;
      }
      prefix.append((char) characters.literal);
      edges = automaton.forward[edges[0].target()];
    }
    return prefix.toString();
  }

  private static @Nullable CharacterSet findFirstCharacters(Automaton automaton) {
    List<IntPredicate> sets = new ArrayList<>();
    BitSet visited = new BitSet();
    Deque<Integer> pending = new ArrayDeque<>(List.of(automaton.root.begin()));
    while (!pending.isEmpty()) {
      for (Automaton.Edge edge : automaton.forward[pending.pop()]) {
        if (edge.characters() != null) {
          sets.add(edge.characters()::contains);
        } else if (edge.anchor() != Anchor.TEXT_START && !visited.get(edge.target())) {
          visited.set(edge.target());
          pending.push(edge.target());
        }
      }
    }
    return visited.get(automaton.root.end()) ? null : CharacterSet.unite(sets, false);
  }
}
