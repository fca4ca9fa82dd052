package dev.quorate.cluster.faults;

import static java.util.stream.Collectors.groupingBy;

import dev.quorate.cluster.faults.Attempt.Result;
import dev.quorate.cluster.faults.History.StatusQuery;
import dev.quorate.replication.TransactionIds;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Checks the answers about transaction IDs and idempotency keys against the data. */
final class OutcomeChecker {
  static final String COMMITTED = "committed";
  static final String ABORTED = "aborted";
  static final String IN_PROGRESS = "in progress";
  static final String NOT_COMMITTED = "not committed";

  private final History history;
  private final Predicate<Attempt> isCommitted;
  private final Violations violations;

  OutcomeChecker(History history, Predicate<Attempt> isCommitted, Violations violations) {
    this.history = history;
    this.isCommitted = isCommitted;
    this.violations = violations;
  }

  void checkOutcomes() {
    Map<String, List<StatusQuery>> queriesById = groupQueries(history.outcomeQueries);
    groupAttempts(Attempt::transactionId)
        .forEach((id, attempts) -> checkId(id, attempts, queriesById.getOrDefault(id, List.of())));
    Map<String, List<StatusQuery>> queriesByKey = groupQueries(history.idempotencyQueries);
    groupAttempts(Attempt::idempotencyKey)
        .forEach(
            (key, attempts) -> checkKey(key, attempts, queriesByKey.getOrDefault(key, List.of())));
  }

  private void checkId(String id, List<Attempt> attempts, List<StatusQuery> queries) {
    if (attempts.size() > 1) {
      violations.add(Promise.SINGLE_OUTCOME, "ID %s was reused: %s", id, attempts);
    }
    String outcome = attempts.stream().anyMatch(isCommitted) ? COMMITTED : ABORTED;
    List<StatusQuery> knownQueries =
        queries.stream()
            .filter(query -> !(outcome.equals(ABORTED) && isUnknownAfterRecovery(query)))
            .toList();
    checkAnswers(Promise.SINGLE_OUTCOME, attempts, knownQueries, outcome, Set.of(IN_PROGRESS));
    if (!queries.isEmpty() && queries.stream().allMatch(q -> IN_PROGRESS.equals(q.answer()))) {
      violations.add(Promise.SINGLE_OUTCOME, "ID %s was never resolved: %s", id, attempts);
    }
  }

  private boolean isUnknownAfterRecovery(StatusQuery query) {
    return query.answer() == null
        && history.disasterRecoveries.stream()
            .anyMatch(recovery ->
                query.endNanos() > recovery.startNanos()
                    && TransactionIds.getTerm(Long.parseLong(query.subject()))
                        == recovery.lastTerm());
  }

  private void checkKey(String key, List<Attempt> attempts, List<StatusQuery> queries) {
    List<Attempt> commits = attempts.stream().filter(isCommitted).toList();
    if (commits.size() > 1) {
      violations.add(Promise.IDEMPOTENCY, "key %s committed repeatedly: %s", key, commits);
    }
    for (Attempt attempt : attempts) {
      if (attempt.failure() != null
          && attempt.failure().sqlState().equals(SqlStates.UNIQUE_VIOLATION)
          && commits.stream().noneMatch(commit -> commit.startNanos() < attempt.endNanos())) {
        violations.add(Promise.IDEMPOTENCY, "key %s had not committed: %s", key, attempt);
      }
    }
    Set<String> provisionalAnswers = Set.of(IN_PROGRESS, NOT_COMMITTED);
    String outcome = commits.isEmpty() ? null : COMMITTED;
    checkAnswers(Promise.IDEMPOTENCY, attempts, queries, outcome, provisionalAnswers);
  }

  /** An answer is {@code outcome}, or is provisional and was requested before anyone knew it. */
  private void checkAnswers(
      Promise promise,
      List<Attempt> attempts,
      List<StatusQuery> queries,
      @Nullable String outcome,
      Set<String> provisionalAnswers) {
    Predicate<StatusQuery> isFinal = query -> outcome != null && outcome.equals(query.answer());
    long knownNanos =
        LongStream.concat(
                queries.stream().filter(isFinal).mapToLong(StatusQuery::endNanos),
                attempts.stream()
                    .filter(attempt -> attempt.result() == Result.ACKNOWLEDGED)
                    .mapToLong(Attempt::endNanos))
            .min()
            .orElse(Long.MAX_VALUE);
    for (StatusQuery query : queries) {
      boolean isProvisional = query.answer() != null && provisionalAnswers.contains(query.answer());
      if (!isFinal.test(query) && !(isProvisional && query.startNanos() <= knownNanos)) {
        violations.add(promise, "%s contradicts %s", query, attempts);
      }
    }
  }

  private Map<String, List<Attempt>> groupAttempts(Function<Attempt, @Nullable String> getSubject) {
    return history.attempts.stream()
        .filter(attempt -> getSubject.apply(attempt) != null)
        .collect(groupingBy(attempt -> String.valueOf(getSubject.apply(attempt))));
  }

  private static Map<String, List<StatusQuery>> groupQueries(Collection<StatusQuery> queries) {
    return queries.stream().collect(groupingBy(StatusQuery::subject));
  }
}
