package dev.quorate.replication.protocol;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Remembers the coordinators and candidates that have failed since the last commit of a write, so
 * that a faulty node prolongs an outage only once. The voters keep this, because a faulty node may
 * not know of its own failure. See journal/outage-bound.md.
 */
final class FailoverHistory {
  /** One faulty successor explains one failed term, so the back-off begins with the third term. */
  private static final int MIN_BACKOFF_TERM_COUNT = 3;

  private static final int OUTAGE_BOUND_IN_ELECTION_TIMEOUTS = 6;

  private final ReplicaContext node;
  private final Map<Integer, Long> failureMillisByNode = new HashMap<>();
  private final Set<Integer> failedCoordinatorIds = new HashSet<>();

  /** A write does not clear this: it shows that some session is served, not that all are. */
  private final Map<Integer, Long> failureMillisByCoordinator = new HashMap<>();

  private final Map<Integer, Long> withdrawalTermsByNode = new HashMap<>();

  /** The candidates of the current term that have not withdrawn. */
  private final NavigableSet<Candidacy> candidacies = new TreeSet<>(Candidacy.ORDER);

  private long lastWriteMillis;
  private long contestedTerm;

  /** The terms that this node has entered since it last saw one commit an event. */
  private int uncommittedTermCount;

  private long firstUncommittedTermMillis;

  FailoverHistory(ReplicaContext node) {
    this.node = node;
  }

  /** Records that this node has stopped supporting {@code nodeId}, which it did in {@code term}. */
  void onSupportEnded(int nodeId, long term, boolean wasCoordinator) {
    // A split vote is no candidate's fault. If each voter suspected its own candidate, they would
    // rank the nodes differently and split again.
    if (wasCoordinator || (contestedTerm != term && !hasWithdrawn(nodeId, term))) {
      failureMillisByNode.put(nodeId, node.nowMillis);
    }
    if (!wasCoordinator && term == node.state.getTerm() && node.getRole() instanceof Candidate) {
      suspectOutrankedCandidates();
    }
    if (wasCoordinator) {
      failedCoordinatorIds.add(nodeId);
      failureMillisByCoordinator.put(nodeId, node.nowMillis);
    }
  }

  /**
   * Rivals that do not hear each other neither defer nor withdraw, so their voters choose one of
   * them for the next term.
   */
  private void suspectOutrankedCandidates() {
    candidacies.descendingSet().stream()
        .map(Candidacy::nodeId)
        .filter(id -> !isSuspected(id))
        .skip(1)
        .toList()
        .forEach(id -> failureMillisByNode.put(id, node.nowMillis));
  }

  void onVoteRequest(Candidacy candidacy) {
    candidacies.add(candidacy);
  }

  /** The successor's vote request overtook the resignation, so the coordinator has not failed. */
  void onLateHandover(int coordinatorId) {
    failureMillisByNode.remove(coordinatorId);
    failedCoordinatorIds.remove(coordinatorId);
    failureMillisByCoordinator.remove(coordinatorId);
  }

  /** Records that the current term has more than one candidate. */
  void onRivalCandidate() {
    contestedTerm = node.state.getTerm();
  }

  /** Records that a candidate of the current term has withdrawn, which ends a contest. */
  void onWithdrawal(int candidateId) {
    withdrawalTermsByNode.put(candidateId, node.state.getTerm());
    candidacies.removeIf(candidacy -> candidacy.nodeId() == candidateId);
    contestedTerm = 0;
  }

  boolean hasWithdrawn(int candidateId, long term) {
    return withdrawalTermsByNode.getOrDefault(candidateId, -1L) == term;
  }

  void onTermStarted() {
    candidacies.clear();
    if (uncommittedTermCount++ == 0) {
      firstUncommittedTermMillis = node.nowMillis;
    }
  }

  /** Records the commit of any event of the current term. */
  void onTermCommitted() {
    uncommittedTermCount = 0;
  }

  /**
   * Returns true if several terms have failed and the outage has passed its bound. A majority is
   * then probably slow, and short timeouts would only end each further takeover too.
   */
  boolean shouldBackOff() {
    return uncommittedTermCount >= MIN_BACKOFF_TERM_COUNT
        && node.nowMillis - firstUncommittedTermMillis
            >= OUTAGE_BOUND_IN_ELECTION_TIMEOUTS * node.settings.electionTimeoutMillis();
  }

  /** Records the commit of an event that follows the opening event of the current term. */
  void onWriteCommitted() {
    lastWriteMillis = node.nowMillis;
    if (!failureMillisByNode.isEmpty()) {
      failureMillisByNode.clear();
      failedCoordinatorIds.clear();
    }
  }

  /** Returns true if a node has failed, and no write has committed since. */
  boolean isOutageOpen() {
    return !failureMillisByNode.isEmpty();
  }

  boolean isSuspected(int nodeId) {
    Long failureMillis = failureMillisByNode.get(nodeId);
    return failureMillis != null && isRecent(failureMillis);
  }

  /**
   * Returns true if exactly one coordinator has just failed. After two, a third would exceed the
   * fault model, and replacing it early could only start a series of elections. A failure that is
   * over {@code separationMillis} before the last belongs to another outage, and does not count.
   */
  boolean isFirstSuccession(long separationMillis) {
    List<Long> latestFirst =
        failureMillisByCoordinator.values().stream().sorted(Comparator.reverseOrder()).toList();
    return !latestFirst.isEmpty()
        && isRecent(latestFirst.getFirst())
        && (latestFirst.size() == 1 || latestFirst.get(0) - latestFirst.get(1) > separationMillis);
  }

  private boolean isRecent(long failureMillis) {
    return node.nowMillis - failureMillis < node.settings.getSuspicionMillis();
  }

  /**
   * Returns true if one coordinator or candidate has failed and used up most of the outage bound.
   * Its successor then gets less time, which leaves the time for a second successor.
   */
  boolean isUrgent() {
    long timeoutMillis = node.settings.electionTimeoutMillis();
    long outageMillis = node.nowMillis - lastWriteMillis;
    return isOutageOpen()
        && failedCoordinatorIds.size() <= 1
        && outageMillis >= 3 * timeoutMillis
        && outageMillis < node.settings.stallTimeoutMillis() + 2 * timeoutMillis;
  }

  /** Returns the election timeout, which is halved in an urgent failover. */
  long getTimeoutMillis() {
    return node.settings.electionTimeoutMillis() / (isUrgent() ? 2 : 1);
  }

  /** Returns the timeout for the heartbeats of {@code coordinatorId}, which may have returned. */
  long getTimeoutMillis(int coordinatorId) {
    return failedCoordinatorIds.contains(coordinatorId)
        ? node.settings.electionTimeoutMillis()
        : getTimeoutMillis();
  }
}
