package dev.quorate.cluster.faults;

/** Checks a history against every {@link Promise}. */
final class HistoryChecker {
  private HistoryChecker() {}

  static Violations findViolations(History history) {
    Violations violations = new Violations();
    ListChecker lists = new ListChecker(history, violations);
    lists.checkLists();
    new OutcomeChecker(history, lists::isCommitted, violations).checkOutcomes();
    new AvailabilityChecker(history, violations).checkAvailability();
    return violations;
  }
}
