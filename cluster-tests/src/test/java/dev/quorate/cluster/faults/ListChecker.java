package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Operation;
import dev.quorate.cluster.faults.Attempt.Read;
import dev.quorate.cluster.faults.Attempt.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks the appends and reads. Lists only grow and elements are unique, so the final state gives
 * the order of all writes to a key, and the length of a read identifies the version that it saw.
 * The reads of aborted transactions must pass every check except serializability.
 */
final class ListChecker {
  private final History history;
  private final Violations violations;
  private final Map<Long, List<Long>> finalState;
  private final Map<Append, Attempt> writers = new HashMap<>();
  private final Map<Append, Integer> finalIndexes = new HashMap<>();
  private final DependencyGraph graph = new DependencyGraph();

  /** A read that returned the first {@code length} elements of the final list of {@code key}. */
  private record Observation(Attempt reader, long key, int length, long endNanos) {}

  ListChecker(History history, Violations violations) {
    this.history = history;
    this.violations = violations;
    this.finalState = history.finalStates.values().iterator().next();
  }

  void checkLists() {
    for (Attempt attempt : history.attempts) {
      attempt.getAppends().forEach(append -> writers.put(append, attempt));
    }
    checkFinalStates();
    history.revelations.forEach(this::checkRevelation);
    List<Observation> observations = new ArrayList<>();
    for (Attempt attempt : history.attempts) {
      checkWrites(attempt);
      List<Observation> ownObservations = checkReads(attempt);
      checkAtomicVisibility(ownObservations);
      ownObservations.forEach(this::checkDurability);
      observations.addAll(ownObservations);
    }
    observations.stream()
        .collect(Collectors.groupingBy(Observation::key))
        .forEach(this::checkRecency);
    checkSerializability(observations);
  }

  /** Returns whether an attempt took effect. Valid after {@link #checkLists}. */
  boolean isCommitted(Attempt attempt) {
    return attempt.result() == Result.ACKNOWLEDGED
        || attempt.getAppends().stream().anyMatch(finalIndexes::containsKey);
  }

  private void checkFinalStates() {
    history.finalStates.forEach((nodeId, state) -> {
      if (!state.equals(finalState)) {
        violations.add(Promise.SINGLE_ORDER, "the final state of node %d differs", nodeId);
      }
    });
    finalState.forEach((key, elements) -> {
      for (int index = 0; index < elements.size(); index++) {
        Append append = new Append(key, elements.get(index));
        if (finalIndexes.put(append, index) != null) {
          violations.add(Promise.EXACTLY_ONCE, "%s took effect twice", append);
        }
        checkOrigin(append, "the final state");
      }
    });
  }

  private void checkOrigin(Append append, Object observer) {
    Attempt writer = writers.get(append);
    if (append.element() == History.PARTIAL_BATCH) {
      violations.add(Promise.ATOMICITY, "part of batch %d is in %s", append.key(), observer);
    } else if (writer == null || writer.result() == Result.ABORTED) {
      Object origin = Objects.requireNonNullElse(writer, "a rolled back savepoint");
      violations.add(Promise.NO_ABORTED_WRITE, "%s of %s is in %s", append, origin, observer);
    }
  }

  /**
   * The server may repeat a transaction whose commit was lost, so the final state alone would miss
   * a reply that came before any commit could be durable.
   */
  private void checkRevelation(History.Revelation revelation) {
    Attempt writer = writers.get(revelation.append());
    if (precedesDurability(revelation.append(), revelation.nodeId(), revelation.endNanos())
        || !finalIndexes.containsKey(revelation.append())) {
      violations.add(Promise.NO_REVEALED_LOST_COMMIT, "%s of %s", revelation, writer);
    }
  }

  private void checkDurability(Observation read) {
    getFinalList(read.key()).subList(0, read.length()).stream()
        .map(element -> new Append(read.key(), element))
        .filter(append -> precedesDurability(append, read.reader().nodeId(), read.endNanos()))
        .findFirst()
        .ifPresent(append ->
            violations.add(Promise.NO_REVEALED_LOST_COMMIT, "%s saw %s", read.reader(), append));
  }

  /**
   * Returns whether a reply came within a quorum loss in which the append's writer began. Only the
   * loss's own nodes count: the others can commit what a coordinator that cannot receive has sent.
   */
  private boolean precedesDurability(Append append, int replyNodeId, long replyNanos) {
    Attempt writer = writers.get(append);
    return writer != null
        && history.quorumLosses.stream()
            .anyMatch(loss ->
                replyNanos < loss.endNanos()
                    && writer.startNanos() > loss.startNanos()
                    && loss.nodeIds().contains(writer.nodeId())
                    && loss.nodeIds().contains(replyNodeId));
  }

  private void checkWrites(Attempt attempt) {
    List<Append> appends = attempt.getAppends();
    long presentCount = appends.stream().filter(finalIndexes::containsKey).count();
    if (presentCount < appends.size() && attempt.result() == Result.ACKNOWLEDGED) {
      violations.add(Promise.DURABILITY, "the final state lacks writes of %s", attempt);
    }
    if (presentCount < appends.size() && presentCount > 0) {
      violations.add(
          Promise.ATOMICITY, "the final state has %d writes of %s", presentCount, attempt);
    }
  }

  private List<Observation> checkReads(Attempt attempt) {
    List<Observation> observations = new ArrayList<>();
    Map<Long, List<Long>> ownElementsByKey = new HashMap<>();
    for (Operation operation : attempt.operations()) {
      switch (operation) {
        case Append(long key, long element) ->
            ownElementsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(element);
        case Read(long key, List<Long> elements, long endNanos) -> {
          List<Long> ownElements = ownElementsByKey.getOrDefault(key, List.of());
          int length = Math.max(0, elements.size() - ownElements.size());
          List<Long> expected = new ArrayList<>(getFinalList(key).stream().limit(length).toList());
          expected.addAll(ownElements);
          if (elements.equals(expected)) {
            observations.add(new Observation(attempt, key, length, endNanos));
          } else {
            violations.add(
                Promise.SINGLE_ORDER, "key %d ends as %s: %s", key, getFinalList(key), attempt);
            elements.subList(0, length).forEach(id -> checkOrigin(new Append(key, id), attempt));
          }
        }
      }
    }
    return observations;
  }

  private void checkAtomicVisibility(List<Observation> observations) {
    for (Observation seen : observations) {
      for (long element : getFinalList(seen.key()).subList(0, seen.length())) {
        Attempt writer = writers.get(new Append(seen.key(), element));
        if (writer != null && observations.stream().anyMatch(other -> misses(other, writer))) {
          violations.add(Promise.ATOMICITY, "%s saw part of %s", seen.reader(), writer);
          return;
        }
      }
    }
  }

  private boolean misses(Observation observation, Attempt writer) {
    return writer.operations().stream()
        .anyMatch(operation ->
            operation instanceof Append append
                && append.key() == observation.key()
                && finalIndexes.getOrDefault(append, -1) >= observation.length());
  }

  private void checkRecency(long key, List<Observation> observations) {
    List<Long> elements = getFinalList(key);
    for (Observation observation : observations) {
      Attempt reader = observation.reader();
      elements.subList(observation.length(), elements.size()).stream()
          .map(element -> writers.get(new Append(key, element)))
          .filter(writer -> writer != null && writer.result() == Result.ACKNOWLEDGED)
          .filter(writer -> writer.endNanos() < reader.startNanos())
          .findFirst()
          .ifPresent(
              writer -> violations.add(Promise.NO_STALE_READ, "%s missed %s", reader, writer));
      observations.stream()
          .filter(other -> other.length() > observation.length())
          .filter(other -> other.reader().endNanos() < reader.startNanos())
          .findFirst()
          .ifPresent(other ->
              violations.add(
                  Promise.NO_BACKWARD_READ, "%s saw less than %s", reader, other.reader()));
    }
  }

  private void checkSerializability(List<Observation> observations) {
    history.attempts.stream().filter(this::isCommitted).forEach(graph::addTransaction);
    finalState.forEach((key, elements) -> {
      for (int index = 1; index < elements.size(); index++) {
        graph.addEdge(getWriter(key, index - 1), getWriter(key, index), "write-write");
      }
    });
    for (Observation read : observations) {
      graph.addEdge(getWriter(read.key(), read.length() - 1), read.reader(), "write-read");
      graph.addEdge(read.reader(), getWriter(read.key(), read.length()), "read-write");
    }
    graph.addRealTimeEdges();
    graph
        .findCycle()
        .ifPresent(cycle -> violations.add(Promise.STRICT_SERIALIZABILITY, "%s", cycle));
  }

  private @Nullable Attempt getWriter(long key, int index) {
    List<Long> elements = getFinalList(key);
    return index < 0 || index >= elements.size()
        ? null
        : writers.get(new Append(key, elements.get(index)));
  }

  private List<Long> getFinalList(long key) {
    return finalState.getOrDefault(key, List.of());
  }
}
