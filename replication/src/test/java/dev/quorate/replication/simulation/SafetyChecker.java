package dev.quorate.replication.simulation;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.TransactionIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Holds the one true history, and checks every node's effects against it. It sees only what leaves
 * a replica and what is on the disks, never the protocol's own state.
 */
public final class SafetyChecker {
  private record SyncKey(int nodeId, long term) {}

  /** What a majority of {@code configuration} has promised. */
  private record Promise(
      String description, Configuration configuration, Predicate<SimulatedNode> isKeptBy) {}

  private final List<SimulatedNode> nodes;
  private final EventList history = new EventList();

  /** For each committed event, the term of the coordinator that first committed it. */
  private final List<Long> commitTerms = new ArrayList<>();

  private final Map<Long, SimulatedProcess> coordinatorsByTerm = new HashMap<>();
  private final Map<SyncKey, Long> highestSyncedLsns = new HashMap<>();
  private final Map<Long, Long> checksumsByLsn = new HashMap<>();
  private final Set<Long> openedTerms = new HashSet<>();
  private Configuration committedConfiguration;

  private Promise electionPromise;
  private Promise commitPromise;
  private long highestElectedTerm;

  SafetyChecker(Configuration initialConfiguration, List<SimulatedNode> nodes) {
    this.nodes = nodes;
    committedConfiguration = initialConfiguration;
  }

  public long getCommitLsn() {
    return history.getLastLsn();
  }

  public List<LogEvent> getHistory() {
    return history.getAll();
  }

  public Configuration getCommittedConfiguration() {
    return committedConfiguration;
  }

  public int getElectionCount() {
    return coordinatorsByTerm.size();
  }

  /** A term has one coordinator, whose log holds everything that earlier terms committed. */
  void checkElection(
      SimulatedProcess process, long term, Configuration configuration, EventList log) {
    if (term > highestElectedTerm) {
      highestElectedTerm = term;
      electionPromise =
          new Promise(
              "term " + term, configuration, node -> node.highWaterMark.metadata().term() >= term);
      checkPromises();
    }
    SimulatedProcess previous = coordinatorsByTerm.put(term, process);
    check(previous == null, "%s and %s were both elected in term %d", previous, process, term);
    for (long lsn = log.getFirstLsn(); lsn <= history.getLastLsn(); lsn++) {
      if (commitTerms.get((int) lsn - 1) < term) {
        LogEvent committed = history.get(lsn);
        check(
            log.contains(lsn) && log.get(lsn).equals(committed),
            "%s was elected in term %d without the committed %s",
            process,
            term,
            committed);
      }
    }
  }

  /** Disaster recovery takes a transaction's event in any log as proof that its term has opened. */
  void checkLogged(LogEvent event) {
    check(
        event.getTransactionId() == TransactionIds.NONE || openedTerms.contains(event.getTerm()),
        "%s is logged before the opening event of its term is committed",
        event);
  }

  void recordSync(int nodeId, SimulatedDisk disk) {
    if (disk.log.contains(disk.syncedLsn)) {
      SyncKey key = new SyncKey(nodeId, disk.log.get(disk.syncedLsn).getTerm());
      highestSyncedLsns.merge(key, disk.syncedLsn, Math::max);
    }
  }

  /** A commit is of the coordinator's term, was synced by a majority, and extends the history. */
  void checkCommit(long term, Configuration latest, EventList log, long from, long to) {
    check(log.get(to).getTerm() == term, "term %d commits the earlier %s", term, log.get(to));
    IntPredicate hasCopy = id -> highestSyncedLsns.getOrDefault(new SyncKey(id, term), 0L) >= to;
    Configuration configuration =
        !latest.hasMajority(hasCopy) && precedesPromotion(term, latest, log, to)
            ? committedConfiguration
            : latest;
    int copyCount = configuration.countVoters(hasCopy);
    check(
        2 * copyCount > configuration.getVoterCount(),
        "%s is committed with %d synced copies",
        log.get(to),
        copyCount);
    if (to > history.getLastLsn()) {
      LogEvent last = log.get(to);
      commitPromise = new Promise("LSN " + to, configuration, node -> node.disk.hasSynced(last));
      checkPromises();
    }
    for (long lsn = Math.max(from, log.getFirstLsn()); lsn <= to; lsn++) {
      LogEvent event = log.get(lsn);
      if (history.contains(lsn)) {
        checkInHistory(event);
      } else {
        history.append(event);
        commitTerms.add(term);
        openedTerms.add(event.getTerm());
        if (event.getStatus() == EventStatus.CONFIGURATION) {
          adoptConfiguration(Configuration.decode(event.getPayload()));
        }
      }
    }
  }

  /**
   * Returns true if {@code latest} adds a voter, and was appended in this term after {@code lsn}.
   */
  private boolean precedesPromotion(long term, Configuration latest, EventList log, long lsn) {
    return latest.getVoterCount() == committedConfiguration.getVoterCount() + 1
        && LongStream.rangeClosed(lsn + 1, log.getLastLsn())
            .mapToObj(log::get)
            .anyMatch(event ->
                event.getTerm() == term
                    && event.getStatus() == EventStatus.CONFIGURATION
                    && Configuration.decode(event.getPayload()).equals(latest));
  }

  /**
   * No majority of proven nodes may be ignorant of the last election or commit. This catches a
   * broken recovery rule at once, without the further faults that would turn it into data loss.
   */
  void checkPromises() {
    for (Promise promise : new Promise[] {electionPromise, commitPromise}) {
      if (promise != null) {
        Configuration configuration = promise.configuration();
        int keeperCount =
            configuration.countVoters(
                id -> !nodes.get(id - 1).isProven() || promise.isKeptBy().test(nodes.get(id - 1)));
        check(
            2 * keeperCount > configuration.getVoterCount(),
            "too many proven nodes have forgotten %s",
            promise.description());
      }
    }
  }

  private void adoptConfiguration(Configuration next) {
    long clusterId = committedConfiguration.clusterId();
    check(
        clusterId == Configuration.NO_CLUSTER || clusterId == next.clusterId(),
        "the cluster ID changes in %s",
        next);
    committedConfiguration = next;
  }

  void checkLearnedCommit(long commitLsn) {
    check(commitLsn <= getCommitLsn(), "a follower commits the undecided LSN %d", commitLsn);
  }

  /** The applier sees only the history, and only what its own disk has synced. */
  void checkDelivery(List<LogEvent> events, SimulatedDisk disk) {
    events.forEach(this::checkInHistory);
    check(events.getLast().getLsn() <= disk.syncedLsn, "%s is not synced", events.getLast());
  }

  private void checkInHistory(LogEvent event) {
    check(history.contains(event.getLsn()), "%s is not committed", event);
    LogEvent committed = history.get(event.getLsn());
    check(committed.equals(event), "%s replaces the committed %s", event, committed);
  }

  void checkRows(SimulatedApplier applier) {
    long checksum = applier.computeChecksum();
    long expected = checksumsByLsn.computeIfAbsent(applier.getAppliedLsn(), _ -> checksum);
    check(checksum == expected, "row stores differ at LSN %d", applier.getAppliedLsn());
  }

  /** A read sees every commit before its request, and nothing that is not committed. */
  void checkRead(long commitLsnAtRequest, long readLsn) {
    check(readLsn >= commitLsnAtRequest, "stale read at %d of %d", readLsn, commitLsnAtRequest);
    check(readLsn <= getCommitLsn(), "read at the uncommitted LSN %d", readLsn);
  }

  /** No message promises what the sender's disk does not hold. */
  void checkSend(int recipientId, PeerMessage message, SimulatedDisk disk) {
    switch (message.body()) {
      case MessageBody.Vote _ ->
          check(
              disk.metadata.term() > message.term()
                  || (disk.metadata.term() == message.term()
                      && disk.metadata.votedFor() == recipientId),
              "%s is sent with %s on disk",
              message,
              disk.metadata);
      case MessageBody.RecoveryReply _ ->
          check(
              disk.metadata.incarnations().getIncarnation(recipientId)
                  >= message.incarnations().getIncarnation(recipientId),
              "%s is sent with %s on disk",
              message,
              disk.metadata);
      case MessageBody.Acknowledgment acknowledgment ->
          check(
              acknowledgment.durableLsn()
                  <= Math.max(disk.syncedLsn, disk.flushedStore.getDescriptor().replayLsn() - 1),
              "%s is sent with LSN %d synced",
              message,
              disk.syncedLsn);
      default -> {} // Promises nothing about the disk.
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  static void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new AssertionError(String.format(format, arguments));
    }
  }
}
