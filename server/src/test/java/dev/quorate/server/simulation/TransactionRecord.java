package dev.quorate.server.simulation;

import dev.quorate.server.simulation.Operation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** What a client planned, sent and received in one transaction. */
final class TransactionRecord {
  enum Outcome {
    COMMITTED,
    ABORTED,
    UNKNOWN
  }

  /**
   * A statement that was sent.
   *
   * @param reply null if the statement's result is unknown
   * @param startLsn the commit LSN when it was sent
   * @param endLsn the commit LSN when it was answered
   */
  record Step(Operation operation, String reply, int startLsn, int endLsn) {
    boolean isError() {
      return reply != null && reply.startsWith("E(");
    }

    /** Returns whether the reply says something of the rows, as a constraint violation does. */
    boolean isResult() {
      return reply != null && (!isError() || reply.startsWith("E(23"));
    }

    boolean mayHaveWritten() {
      return operation.kind().writes() && !isError() && (reply == null || !reply.endsWith(" 0)"));
    }

    /** Returns the sequence value or transaction ID in the reply, or null if there is none. */
    Long findGeneratedValue() {
      return operation.kind().returnsGeneratedValue() && reply != null && reply.startsWith("D(")
          ? Long.valueOf(reply.substring(2, reply.indexOf(')')))
          : null;
    }

    /** Returns the reply in the form that the model gives. */
    String getComparableReply() {
      if (operation.kind() == Kind.COMMIT && reply.startsWith("E(23")) {
        return ModelState.DEFERRED_VIOLATION;
      }
      return findGeneratedValue() == null ? reply : reply.substring(reply.indexOf("C("));
    }

    @Override
    public String toString() {
      return "[%d, %d] %s -> %s".formatted(startLsn, endLsn, operation.formatWithLiterals(), reply);
    }
  }

  static final Pattern MARKER_PATTERN = Pattern.compile("<T[0-9]+>");

  final String marker;
  final List<Operation> plan;
  final boolean isReadCommitted;
  final List<Step> steps = new ArrayList<>();

  Outcome outcome = Outcome.UNKNOWN;
  String description = "";
  Object session;

  /** Whether its client cancels statements, sets a timeout or closes its connection. */
  boolean mayBeInterrupted;

  TransactionRecord(String marker, List<Operation> plan, boolean isReadCommitted) {
    this.marker = marker;
    this.plan = plan;
    this.isReadCommitted = isReadCommitted;
  }

  static String formatMarker(int number) {
    return "<T" + number + ">";
  }

  boolean isExplicit() {
    return plan.getFirst().kind() == Kind.BEGIN;
  }

  /** Returns those of the first {@code stepCount} steps that no ROLLBACK TO among them undid. */
  List<Step> getSurvivingSteps(int stepCount) {
    List<Step> surviving = new ArrayList<>();
    int savepointSize = 0;
    for (Step step : steps.subList(0, stepCount)) {
      if (step.isError()) {
        continue;
      }
      switch (step.operation().kind()) {
        case SAVEPOINT -> savepointSize = surviving.size();
        case ROLLBACK_TO_SAVEPOINT -> surviving.subList(savepointSize, surviving.size()).clear();
        default -> surviving.add(step);
      }
    }
    return surviving;
  }

  List<Step> getSurvivingWrites(int stepCount) {
    return getSurvivingSteps(stepCount).stream().filter(Step::mayHaveWritten).toList();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("%s %s, %s".formatted(marker, outcome, description));
    steps.forEach(step -> text.append("\n    ").append(step));
    return text.toString();
  }
}
