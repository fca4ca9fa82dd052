package dev.quorate.cluster.faults;

import java.util.HashSet;
import java.util.Set;

/** Checks a history against every {@link Promise}. */
final class HistoryChecker {
  private HistoryChecker() {}

  static Violations findViolations(History history) {
    Violations violations = new Violations();
    ListChecker lists = new ListChecker(history, violations);
    lists.checkLists();
    new OutcomeChecker(history, lists::isCommitted, violations).checkOutcomes();
    new AvailabilityChecker(history, violations).checkAvailability();
    checkValues(history, violations);
    return violations;
  }

  private static void checkValues(History history, Violations violations) {
    for (History.ValueCheck check : history.valueChecks) {
      if (!check.expected().equals(check.actual())) {
        violations.add(check.promise(), "%s", check);
      }
    }
    Set<Long> seenValues = new HashSet<>();
    for (long value : history.sequenceValues) {
      if (!seenValues.add(value)) {
        violations.add(Promise.UNIQUE_SEQUENCE_VALUES, "nextval returned %d again", value);
      }
    }
  }
}
