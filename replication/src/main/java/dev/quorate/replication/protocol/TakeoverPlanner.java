package dev.quorate.replication.protocol;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.MessageBody.Vote;
import dev.quorate.replication.TakeoverDecision;
import dev.quorate.replication.TransactionEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Compares the winner's transaction table and log with its voters'. The winner's log decides: a
 * transaction is redone if that log has its commit record, and undone otherwise.
 */
final class TakeoverPlanner {
  private final ReplicatedLog log;
  private final Map<Long, TransactionEntry> ownEntries = new HashMap<>();

  /** In flight on a voter, but already settled here: the log has the outcome. */
  private final Set<Long> settledIds = new HashSet<>();

  /** In flight on a voter, in a tail that the voter has to cut. */
  private final Set<Long> divergentIds = new HashSet<>();

  private long firstUnsharedLsn = Long.MAX_VALUE;
  private long missingEventCount;
  private long divergentEventCount;

  private TakeoverPlanner(ReplicatedLog log) {
    this.log = log;
    TransactionTable table = log.getIndex().transactions;
    for (TransactionEntry entry : table.listUndecided(log.getCommitLsn(), Integer.MAX_VALUE)) {
      ownEntries.putIfAbsent(entry.transactionId(), entry);
    }
  }

  static TakeoverDecision decide(int coordinatorId, ReplicatedLog log, Map<Integer, Vote> votes) {
    TakeoverPlanner planner = new TakeoverPlanner(log);
    votes.forEach(planner::compare);
    return planner.summarize(coordinatorId);
  }

  private void compare(int voterId, Vote vote) {
    LogPosition voterEnd = vote.ballot().logEnd();
    long sharedLsn = log.getTerms().findMatchBound(voterEnd);
    missingEventCount += log.getLastLsn() - sharedLsn;
    divergentEventCount += voterEnd.lsn() - sharedLsn;
    boolean isPrefix = log.getTerms().contains(voterEnd);
    for (TransactionEntry reported : vote.undecided()) {
      TransactionEntry own = ownEntries.get(reported.transactionId());
      if (own != null) {
        if (isPrefix && own.lastLsn() == reported.lastLsn() && own.status() != reported.status()) {
          throw new IllegalStateException(
              "node " + voterId + " reports " + reported + ", but the local table has " + own);
        }
      } else if (reported.firstLsn() > sharedLsn) {
        divergentIds.add(reported.transactionId());
      } else {
        settledIds.add(reported.transactionId());
        firstUnsharedLsn = Math.min(firstUnsharedLsn, Math.min(reported.lastLsn(), sharedLsn));
      }
    }
  }

  private TakeoverDecision summarize(int coordinatorId) {
    long redoneCount = countOwnEntries(EventStatus.COMMITTED);
    long discardedCount = countOwnEntries(EventStatus.ABORTED) + divergentIds.size();
    // A decision that has left the cache is long committed, and not worth a disk read to count.
    EventCache cache = log.getCache();
    for (long lsn = Math.max(firstUnsharedLsn, cache.getFirstLsn());
        lsn <= log.getLastLsn();
        lsn++) {
      LogEvent event = cache.get(lsn);
      if (event.getStatus() != EventStatus.ACTIVE && settledIds.remove(event.getTransactionId())) {
        if (event.getStatus() == EventStatus.COMMITTED) {
          redoneCount++;
        } else {
          discardedCount++;
        }
      }
    }
    return new TakeoverDecision(
        coordinatorId,
        log.getIndex().transactions.listActive(),
        redoneCount,
        discardedCount,
        missingEventCount,
        divergentEventCount);
  }

  private long countOwnEntries(EventStatus status) {
    return ownEntries.values().stream().filter(entry -> entry.status() == status).count();
  }
}
