package dev.quorate.sql.regex;

import dev.quorate.sql.regex.Automaton.Edge;
import dev.quorate.sql.type.Collation;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * Follows every path of an automaton through one text at once, in either direction. A state is
 * visited once for each position, by the path that began first.
 */
final class Simulation {
  static final int NO_PATH = -1;
  private static final int STEPS_PER_WORK_UNIT = 256;

  private final Automaton automaton;
  private final Collation collation;
  private final String text;
  private final IntConsumer workMeter;

  /** For each state, the {@link #generation} in which it was last visited. */
  private final long[] visits;

  private final int[] stack;

  /** The character edges that paths have reached, and the position at which each path began. */
  private Edge[] edges;

  private int[] origins;
  private Edge[] previousEdges;
  private int[] previousOrigins;
  private int pathCount;
  private long generation;
  private int stepCount;
  private boolean isForward;
  private int finalState;
  private int position;
  private int acceptedOrigin;

  Simulation(Regex regex, String text, IntConsumer workMeter) {
    this.automaton = regex.automaton;
    this.collation = regex.collation;
    this.text = text;
    this.workMeter = workMeter;
    int stateCount = automaton.forward.length;
    visits = new long[stateCount];
    stack = new int[stateCount];
    // At most one character edge leaves a state, and at most one enters it.
    edges = new Edge[stateCount];
    previousEdges = new Edge[stateCount];
    origins = new int[stateCount];
    previousOrigins = new int[stateCount];
    charge(stateCount);
  }

  /** Removes all paths. New ones start at {@code newPosition} and end at {@code newFinalState}. */
  void reset(int newPosition, int newFinalState, boolean newIsForward) {
    finalState = newFinalState;
    isForward = newIsForward;
    moveTo(newPosition);
  }

  int getPosition() {
    return position;
  }

  boolean hasPaths() {
    return pathCount > 0;
  }

  /** Returns where the first path that ends at this position began, or {@link #NO_PATH}. */
  int getAcceptedOrigin() {
    return acceptedOrigin;
  }

  void startPath(int state) {
    followEmptyEdges(state, position);
  }

  /** Consumes one character, and drops the paths that began after {@code lastOrigin}. */
  void advance(int lastOrigin) {
    int code = isForward ? text.codePointAt(position) : text.codePointBefore(position);
    Edge[] readyEdges = edges;
    int[] readyOrigins = origins;
    int readyCount = pathCount;
    edges = previousEdges;
    origins = previousOrigins;
    previousEdges = readyEdges;
    previousOrigins = readyOrigins;
    moveTo(position + (isForward ? 1 : -1) * Character.charCount(code));
    for (int index = 0; index < readyCount && readyOrigins[index] <= lastOrigin; index++) {
      if (Objects.requireNonNull(readyEdges[index].characters()).contains(code)) {
        followEmptyEdges(readyEdges[index].target(), readyOrigins[index]);
      }
    }
  }

  /**
   * Returns the distances from {@code start}, in the direction of {@code limit} and up to it, at
   * which a path from {@code fromState} is at {@code toState}.
   */
  BitSet findDistances(int fromState, int toState, int start, int limit, boolean forward) {
    BitSet distances = new BitSet();
    reset(start, toState, forward);
    startPath(fromState);
    while (true) {
      if (acceptedOrigin != NO_PATH) {
        distances.set(Math.abs(position - start));
      }
      if (position == limit || !hasPaths()) {
        return distances;
      }
      advance(start);
    }
  }

  private void moveTo(int newPosition) {
    position = newPosition;
    pathCount = 0;
    acceptedOrigin = NO_PATH;
    generation++;
  }

  private void followEmptyEdges(int firstState, int origin) {
    Edge[][] edgesByState = isForward ? automaton.forward : automaton.backward;
    int depth = push(firstState, 0);
    int visitCount = 0;
    while (depth > 0) {
      int state = stack[--depth];
      visitCount++;
      if (state == finalState) {
        acceptedOrigin = origin;
        continue;
      }
      for (Edge edge : edgesByState[state]) {
        if (edge.characters() != null) {
          edges[pathCount] = edge;
          origins[pathCount++] = origin;
        } else if (edge.anchor() == null || edge.anchor().matchesAt(text, position, collation)) {
          depth = push(edge.target(), depth);
        }
      }
    }
    charge(visitCount);
  }

  /** Returns the new depth of the stack. */
  private int push(int state, int depth) {
    if (visits[state] == generation) {
      return depth;
    }
    visits[state] = generation;
    stack[depth] = state;
    return depth + 1;
  }

  private void charge(int steps) {
    stepCount += steps;
    if (stepCount >= STEPS_PER_WORK_UNIT) {
      workMeter.accept(stepCount / STEPS_PER_WORK_UNIT);
      stepCount %= STEPS_PER_WORK_UNIT;
    }
  }
}
