package dev.quorate.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Failure;
import dev.quorate.cluster.faults.Attempt.Kind;
import dev.quorate.cluster.faults.Attempt.Operation;
import dev.quorate.cluster.faults.Attempt.Read;
import dev.quorate.cluster.faults.Attempt.Result;
import dev.quorate.cluster.faults.History.Round;
import dev.quorate.cluster.faults.History.StatusQuery;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** Builds a history by hand. Times are in seconds, and the client has ID 0 and is on node 1. */
abstract class HistoryFixture {
  static final long X = 1;
  static final long Y = 2;
  static final long BATCH = -1;
  static final String ID = "77";
  static final String KEY = "key-1";

  final History history = new History();
  final Map<Long, List<Long>> finalState = new HashMap<>();

  @BeforeEach
  void addFinalState() {
    history.finalStates.put(1, finalState);
  }

  void assertBroken(Promise... expected) {
    Violations violations = HistoryChecker.findViolations(history);
    assertThat(violations.getBrokenPromises())
        .as("%s", violations)
        .containsExactlyInAnyOrder(expected);
  }

  void add(int start, int end, Result result, Operation... operations) {
    addAttempt(start, end, Kind.READ_WRITE, result, null, null, null, operations);
  }

  /** Adds a transaction from 0 to 1 s whose write is in the final state. */
  void addCommit(Result result, @Nullable String id, @Nullable String key, long element) {
    addAttempt(0, 1, Kind.READ_WRITE, result, null, id, key, append(element, element));
    setFinalList(element, element);
  }

  void addAttempt(
      int start,
      int end,
      Kind kind,
      Result result,
      @Nullable String sqlState,
      @Nullable String id,
      @Nullable String key,
      Operation... operations) {
    Failure failure = sqlState == null ? null : new Failure(sqlState, "");
    history.attempts.add(
        new Attempt(
            0,
            1,
            kind,
            0,
            toNanos(start),
            toNanos(end),
            result,
            failure,
            List.of(operations),
            id,
            key));
  }

  void addOutcome(int start, @Nullable String answer) {
    history.outcomeQueries.add(new StatusQuery(1, ID, toNanos(start), toNanos(start + 1), answer));
  }

  /** Adds a round from 0 to {@code end} that changes the term. */
  void addRound(Fault fault, Set<Integer> faultyNodeIds, int end) {
    history.rounds.add(new Round(fault, faultyNodeIds, 0, toNanos(end), 1, 2, -1));
  }

  void setFinalList(long key, long... elements) {
    finalState.put(key, read(key, elements).elements());
  }

  static Append append(long key, long element) {
    return new Append(key, element);
  }

  static Read read(long key, long... elements) {
    return readAt(0, key, elements);
  }

  static Read readAt(int end, long key, long... elements) {
    return new Read(key, Arrays.stream(elements).boxed().toList(), toNanos(end));
  }

  static long toNanos(int seconds) {
    return TimeUnit.SECONDS.toNanos(seconds);
  }
}
