package dev.quorate.server.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.server.simulation.Operation.Kind;
import dev.quorate.server.simulation.TransactionRecord.Outcome;
import dev.quorate.server.simulation.TransactionRecord.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;

/** Checks what clients saw against a serial execution of the transactions in log order. */
final class SerialChecker {
  /** The errors that need no fault and no interrupt. */
  private static final Set<String> CONFLICT_ERRORS = Set.of("E(40001)", "E(40P01)");

  private final List<TransactionRecord> history;
  private final boolean hasFaults;

  /** The commit records of the clients' transactions, in log order. */
  private final Map<TransactionRecord, LogEvent> commits = new LinkedHashMap<>();

  private final Set<Long> committedIds = new HashSet<>();
  private final TreeMap<Long, ModelState> statesByLsn = new TreeMap<>();

  SerialChecker(List<TransactionRecord> history, List<LogEvent> log, boolean hasFaults) {
    this.history = history;
    this.hasFaults = hasFaults;
    findCommits(log);
  }

  /** Runs all checks, and returns the final state. */
  ModelState check() {
    history.forEach(this::checkOutcome);
    statesByLsn.put(0L, ModelState.createInitial());
    commits.forEach(this::applyCommit);
    checkMutualExclusion(Kind.ADVISORY_LOCK);
    for (TransactionRecord transaction : history) {
      checkErrors(transaction);
      checkRevealedIds(transaction);
      if (transaction.isReadCommitted) {
        checkEachStatement(transaction);
      } else if (!hasCommittedWrites(transaction)) {
        checkOneSnapshot(transaction);
      }
    }
    return statesByLsn.lastEntry().getValue();
  }

  /** A step of {@code lockKind} is answered only after the commit of its lock's previous holder. */
  void checkMutualExclusion(Kind lockKind) {
    Map<Integer, TransactionRecord> holdersBySubject = new HashMap<>();
    for (TransactionRecord transaction : commits.keySet()) {
      for (Step step : transaction.getSurvivingSteps(transaction.steps.size())) {
        Operation operation = step.operation();
        if (operation.kind() == lockKind
            && operation.subject() != 0
            && step.isResult()
            && step.reply().startsWith("D(")) {
          TransactionRecord previous = holdersBySubject.put(operation.subject(), transaction);
          require(
              previous == null
                  || previous.equals(transaction)
                  || commits.get(previous).getLsn() <= step.endLsn(),
              "two committed transactions held one lock at once",
              Arrays.asList(previous, transaction));
        }
      }
    }
  }

  Collection<TransactionRecord> getCommitOrder() {
    return commits.keySet();
  }

  static void require(boolean condition, String rule, Object evidence) {
    if (!condition) {
      throw new AssertionError(rule + ": " + evidence);
    }
  }

  private void findCommits(List<LogEvent> log) {
    Map<String, TransactionRecord> transactionsByMarker = new HashMap<>();
    history.forEach(transaction -> transactionsByMarker.put(transaction.marker, transaction));
    Map<Long, TransactionRecord> transactionsById = new HashMap<>();
    for (LogEvent event : log) {
      long id = event.getTransactionId();
      Matcher marker =
          TransactionRecord.MARKER_PATTERN.matcher(ISO_8859_1.decode(event.getPayload()));
      while (marker.find()) {
        TransactionRecord writer = transactionsByMarker.get(marker.group());
        TransactionRecord previous = transactionsById.put(id, writer);
        require(previous == null || previous.equals(writer), "an ID has two transactions", writer);
      }
      if (event.getStatus() == EventStatus.COMMITTED) {
        require(committedIds.add(id), "an ID has two commit records", event);
        TransactionRecord transaction = transactionsById.get(id);
        require(
            transaction == null || commits.put(transaction, event) == null,
            "a transaction committed twice",
            transaction);
      }
    }
  }

  /** A transaction that has undone all of its writes is serialized at its snapshot instead. */
  private boolean hasCommittedWrites(TransactionRecord transaction) {
    return commits.containsKey(transaction) && hasWrites(transaction);
  }

  private static boolean hasWrites(TransactionRecord transaction) {
    return !transaction.getSurvivingWrites(transaction.steps.size()).isEmpty();
  }

  private void checkOutcome(TransactionRecord transaction) {
    LogEvent commit = commits.get(transaction);
    if (transaction.outcome == Outcome.ABORTED) {
      require(commit == null, "a transaction that was reported as aborted committed", transaction);
    } else if (transaction.outcome == Outcome.COMMITTED && hasWrites(transaction)) {
      require(hasCommittedWrites(transaction), "an acknowledged commit is lost", transaction);
      // Log order then agrees with real time.
      Step last = transaction.steps.getLast();
      require(
          last.startLsn() < commit.getLsn() && commit.getLsn() <= last.endLsn(),
          "the commit record at LSN " + commit.getLsn() + " is outside its request",
          transaction);
    } else if (transaction.outcome == Outcome.UNKNOWN) {
      require(
          hasFaults || transaction.mayBeInterrupted,
          "an outcome is unknown without a fault",
          transaction);
    }
  }

  private void applyCommit(TransactionRecord transaction, LogEvent commit) {
    if (!hasCommittedWrites(transaction)) {
      return;
    }
    List<Step> steps = transaction.steps;
    if (transaction.isReadCommitted) {
      // Its locks keep these results true until the commit.
      steps =
          transaction.getSurvivingSteps(steps.size()).stream()
              .filter(step -> step.mayHaveWritten() || step.operation().kind() == Kind.LOCKING_READ)
              .toList();
    }
    ModelState before = statesByLsn.lastEntry().getValue();
    ModelState after = execute(steps, before);
    require(
        after != null,
        "replies differ from a serial execution at LSN %d, on %s"
            .formatted(commit.getLsn(), before.accounts.values()),
        transaction);
    statesByLsn.put(commit.getLsn(), after);
  }

  /** The state must have been current at some time during the transaction. */
  private void checkOneSnapshot(TransactionRecord transaction) {
    List<Step> answered = transaction.steps.stream().takeWhile(s -> s.reply() != null).toList();
    requireSomeState(answered, transaction.steps.getFirst().startLsn(), transaction);
  }

  private void checkEachStatement(TransactionRecord transaction) {
    for (int index = 0; index < transaction.steps.size(); index++) {
      Step step = transaction.steps.get(index);
      if (step.isResult() && step.operation().kind() == Kind.DECLARE_CURSOR) {
        checkCursor(transaction, index);
      } else if (step.isResult()) {
        List<Step> steps = new ArrayList<>(transaction.getSurvivingWrites(index));
        steps.add(step);
        if (step.operation().kind().compareTo(Kind.READ) >= 0) {
          requireSomeState(steps, step.startLsn(), transaction);
        }
      }
    }
  }

  /** At READ COMMITTED, every fetch reads the state of the DECLARE at {@code declareIndex}. */
  private void checkCursor(TransactionRecord transaction, int declareIndex) {
    Step declare = transaction.steps.get(declareIndex);
    List<Step> steps = new ArrayList<>(transaction.getSurvivingWrites(declareIndex));
    steps.add(declare);
    transaction.steps.stream()
        .filter(step -> step.operation().kind() == Kind.FETCH && step.isResult())
        .forEach(steps::add);
    requireSomeState(steps, declare.startLsn(), declare.endLsn(), transaction);
  }

  private void requireSomeState(List<Step> steps, long startLsn, TransactionRecord transaction) {
    if (!steps.isEmpty()) {
      requireSomeState(steps, startLsn, steps.getLast().endLsn(), transaction);
    }
  }

  private void requireSomeState(
      List<Step> steps, long startLsn, long endLsn, TransactionRecord transaction) {
    Map<Long, ModelState> candidates =
        statesByLsn.subMap(statesByLsn.floorKey(startLsn), true, endLsn, true);
    if (candidates.values().stream().allMatch(state -> execute(steps, state) == null)) {
      StringBuilder evidence = new StringBuilder(transaction.toString());
      candidates.forEach((lsn, state) ->
          evidence.append("\n  at LSN ").append(lsn).append(": ").append(state.accounts.values()));
      require(false, "no committed state gives the replies up to " + steps.getLast(), evidence);
    }
  }

  /** Returns the state after {@code steps}, or null if the model gives another reply to one. */
  private static ModelState execute(List<Step> steps, ModelState initial) {
    ModelState state = initial.copy();
    ModelState savepoint = initial;
    for (Step step : steps) {
      if (step.isError() && !step.isResult()) {
        continue;
      }
      String expected = step.operation().model().apply(state);
      if (step.reply() == null
          ? expected.startsWith("E(")
          : !expected.equals(step.getComparableReply())) {
        return null;
      }
      switch (step.operation().kind()) {
        case SAVEPOINT -> savepoint = state.copy();
        case ROLLBACK_TO_SAVEPOINT -> state = savepoint.copy();
        default -> {}
      }
    }
    return state;
  }

  private void checkErrors(TransactionRecord transaction) {
    boolean onlyReads =
        transaction.plan.stream().allMatch(operation -> operation.kind().compareTo(Kind.READ) <= 0);
    for (Step step : transaction.steps) {
      if (step.isError() && !step.isResult()) {
        boolean isAllowed =
            switch (step.reply()) {
              case "E(57014)" -> transaction.mayBeInterrupted;
              case "E(57P03)" -> hasFaults;
              case "E(55000)" -> step.operation().kind() == Kind.READ_CURRVAL;
              default -> CONFLICT_ERRORS.contains(step.reply()) && (hasFaults || !onlyReads);
            };
        require(isAllowed, "unexpected error " + step.reply(), transaction);
      }
    }
  }

  private void checkRevealedIds(TransactionRecord transaction) {
    List<Long> ids =
        transaction.steps.stream()
            .filter(step -> step.operation().kind() == Kind.REVEAL_ID)
            .map(Step::findGeneratedValue)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    require(ids.size() <= 1, "a transaction revealed two IDs", transaction);
    for (long id : ids) {
      LogEvent commit = commits.get(transaction);
      require(
          commit == null || commit.getTransactionId() == id,
          "a transaction committed with another ID than it revealed",
          transaction);
      require(
          transaction.outcome == Outcome.UNKNOWN
              || committedIds.contains(id) == (transaction.outcome == Outcome.COMMITTED),
          "the log has another outcome for a revealed ID",
          transaction);
    }
  }
}
