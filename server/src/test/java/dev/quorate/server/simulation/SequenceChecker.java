package dev.quorate.server.simulation;

import static dev.quorate.server.simulation.SerialChecker.require;

import dev.quorate.server.simulation.Operation.Kind;
import dev.quorate.server.simulation.TransactionRecord.Step;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the IDs that entries took from their sequence. */
final class SequenceChecker {
  private final List<TransactionRecord> history;

  /** The IDs that are stored, and those that RETURNING reported. */
  private final Map<Integer, Long> idsByTag;

  SequenceChecker(List<TransactionRecord> history, Map<Integer, Long> storedIdsByTag) {
    this.history = history;
    idsByTag = new HashMap<>(storedIdsByTag);
  }

  void checkUniqueness() {
    for (TransactionRecord transaction : history) {
      for (Step step : transaction.steps) {
        Long id = step.findGeneratedValue();
        if (step.operation().kind() == Kind.INSERT_ENTRY && id != null) {
          Long storedId = idsByTag.put(step.operation().subject(), id);
          require(
              storedId == null || storedId.equals(id),
              "RETURNING differs from stored ID " + storedId,
              transaction);
        }
      }
    }
    Set<Long> usedIds = new HashSet<>();
    idsByTag.values().forEach(id -> require(usedIds.add(id), "a sequence repeated a value", id));
  }

  /** A lost reply can make currval undefined, so {@code hasFaults} allows 55000. */
  void checkCurrval(boolean hasFaults) {
    Map<Object, Long> expectedBySession = new HashMap<>();
    for (TransactionRecord transaction : history) {
      for (Step step : transaction.steps) {
        Long expected = expectedBySession.get(transaction.session);
        if (step.operation().kind() == Kind.INSERT_ENTRY) {
          expectedBySession.put(
              transaction.session,
              step.reply() == null ? null : idsByTag.get(step.operation().subject()));
        } else if (step.operation().kind() == Kind.READ_CURRVAL && expected != null) {
          Long actual = step.findGeneratedValue();
          require(
              actual == null
                  ? hasFaults || !"E(55000)".equals(step.reply())
                  : actual.equals(expected),
              "currval is not " + expected,
              transaction);
        }
      }
      // A pipeline that failed may have run inserts whose replies the error replaced.
      if (transaction.outcome == TransactionRecord.Outcome.UNKNOWN) {
        expectedBySession.remove(transaction.session);
      }
    }
  }

  /** Values that transactions draw after they have updated one row ascend in commit order. */
  void checkLockOrder(Collection<TransactionRecord> commitOrder) {
    Map<Integer, Long> lastIdsByAccount = new HashMap<>();
    for (TransactionRecord transaction : commitOrder) {
      Set<Integer> lockedAccounts = new HashSet<>();
      for (Step step : transaction.getSurvivingWrites(transaction.steps.size())) {
        int subject = step.operation().subject();
        if (step.operation().kind() == Kind.UPDATE_ACCOUNT && step.reply() != null) {
          lockedAccounts.add(subject);
        } else if (step.operation().kind() == Kind.INSERT_ENTRY) {
          long id = idsByTag.get(subject);
          for (int accountId : lockedAccounts) {
            Long lastId = lastIdsByAccount.put(accountId, id);
            require(
                lastId == null || lastId < id,
                "ID %d follows %d under the lock of account %d".formatted(id, lastId, accountId),
                transaction);
          }
        }
      }
    }
  }
}
