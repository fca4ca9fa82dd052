package dev.quorate.sql.regex;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nondeterministic automaton of an expression, with the states at which its parts meet. */
final class Automaton {
  private static final int MAX_EDGE_COUNT = 40_000;

  /** Consumes one of {@code characters}, or else nothing, where {@code anchor} matches. */
  record Edge(int target, @Nullable CharacterSet characters, @Nullable Anchor anchor) {}

  /**
   * The paths from {@code begin} to {@code end} match {@code node}. No other fragment's edge leaves
   * {@code begin} or enters {@code end}, unless that fragment contains this one or is inside it.
   *
   * @param parts those of a sequence, the branches of a choice, or the copies of a repeated body
   */
  record Fragment(RegexNode node, int begin, int end, List<Fragment> parts) {}

  final Fragment root;

  /** The edges that leave each state. */
  final Edge[][] forward;

  /** The edges that enter each state, reversed. */
  final Edge[][] backward;

  private final List<List<Edge>> outgoing = new ArrayList<>();
  private final List<List<Edge>> incoming = new ArrayList<>();
  private int edgeCount;

  Automaton(RegexNode node) {
    root = addFragment(node, addState(), addState());
    forward = toArrays(outgoing);
    backward = toArrays(incoming);
  }

  private Fragment addFragment(RegexNode node, int begin, int end) {
    List<Fragment> parts = new ArrayList<>();
    switch (node) {
      case RegexNode.Characters(CharacterSet set) -> addEdge(begin, end, set, null);
      case RegexNode.Constraint(Anchor anchor) -> addEdge(begin, end, null, anchor);
      case RegexNode.Group group -> parts.add(addFragment(group.body(), begin, end));
      case RegexNode.Choice choice -> {
        for (RegexNode branch : choice.branches()) {
          parts.add(addEnclosed(branch, begin, end));
        }
      }
      case RegexNode.Sequence sequence when sequence.parts().isEmpty() -> addEmptyEdge(begin, end);
      case RegexNode.Sequence sequence -> {
        for (RegexNode part : sequence.parts()) {
          int previous = parts.isEmpty() ? begin : parts.getLast().end();
          boolean isLast = parts.size() + 1 == sequence.parts().size();
          parts.add(addFragment(part, previous, isLast ? end : addState()));
        }
      }
      case RegexNode.Repetition repetition -> addCopies(repetition, begin, end, parts);
    }
    return new Fragment(node, begin, end, node.traits().hasGroups() ? parts : List.of());
  }

  /** Chains copies of the body. The last one loops if there is no maximum. */
  private void addCopies(
      RegexNode.Repetition repetition, int begin, int end, List<Fragment> copies) {
    boolean isUnbounded = repetition.maximum() == RegexNode.Repetition.UNBOUNDED;
    int copyCount = isUnbounded ? Math.max(repetition.minimum(), 1) : repetition.maximum();
    int previous = begin;
    for (int index = 0; index < copyCount; index++) {
      if (index >= repetition.minimum()) {
        addEmptyEdge(previous, end);
      }
      int next = addState();
      copies.add(addEnclosed(repetition.body(), previous, next));
      previous = next;
    }
    if (isUnbounded) {
      addEmptyEdge(previous, copies.getLast().begin());
    }
    addEmptyEdge(previous, end);
  }

  private Fragment addEnclosed(RegexNode node, int from, int to) {
    Fragment fragment = addFragment(node, addState(), addState());
    addEmptyEdge(from, fragment.begin());
    addEmptyEdge(fragment.end(), to);
    return fragment;
  }

  private int addState() {
    outgoing.add(new ArrayList<>());
    incoming.add(new ArrayList<>());
    return outgoing.size() - 1;
  }

  private void addEmptyEdge(int from, int to) {
    addEdge(from, to, null, null);
  }

  private void addEdge(
      int from, int to, @Nullable CharacterSet characters, @Nullable Anchor anchor) {
    RegexParser.require(++edgeCount <= MAX_EDGE_COUNT, "regular expression is too complex");
    outgoing.get(from).add(new Edge(to, characters, anchor));
    incoming.get(to).add(new Edge(from, characters, anchor));
  }

  private static Edge[][] toArrays(List<List<Edge>> edges) {
    Edge[][] arrays = edges.stream().map(list -> list.toArray(Edge[]::new)).toArray(Edge[][]::new);
    edges.clear();
    return arrays;
  }
}
