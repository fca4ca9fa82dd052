package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Effects;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.MessageBody.Ballot;
import dev.quorate.replication.MessageBody.Readiness;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.Startup;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The state that outlives a role, and the operations that all roles share. */
final class ReplicaContext {
  /** An incarnation is a millisecond count above random bits, which make it unique. */
  private static final int INCARNATION_RANDOM_BITS = 20;

  final int nodeId;
  final ReplicaSettings settings;
  final Effects effects;
  final SplittableRandom random;
  final ReplicatedLog log;
  final DurableState state;
  final ApplyFeed applyFeed;
  final LogRetention retention;
  final ReadRounds readRounds;
  final HealthMonitor health;
  final FailoverHistory failover = new FailoverHistory(this);
  final HeartbeatMonitor heartbeats = new HeartbeatMonitor(this);
  final ApplyLagMonitor applyLag = new ApplyLagMonitor();
  final RemovalDetector removal = new RemovalDetector(this);
  final RoundTripMonitor roundTrips = new RoundTripMonitor(this);
  final CommitLatency commitLatency = new CommitLatency();

  private final Startup startup;

  /** The time since the first tick. */
  long nowMillis;

  /** Present exactly while the node is unproven. */
  @Nullable Recovery recovery;

  /** The last term whose coordinator resigned, so that its late messages are ignored. */
  long resignedTerm;

  /** See {@link Replica#isIsolated}. It outlives a role, and the protocol does not read it. */
  boolean isolated;

  // See Replica#onStorageWaits.
  long readStallMillis;
  boolean awaitsApplier;

  /** See {@link Replica#onRowDiskWait}. */
  long rowDiskWaitMillis;

  /** When {@link #awaitsApplier} last became true. */
  long applierWaitStartMillis;

  /** The operator's word holds until the cluster commits again. */
  private boolean diskTrusted;

  private Readiness readinessLimit = Readiness.READY;
  private long readinessLimitEndMillis;
  private ReplicaRole role;

  ReplicaContext(Startup startup, RecoveredLog recovered, Effects effects) {
    this.startup = startup;
    this.effects = effects;
    nodeId = startup.nodeId();
    settings = recovered.settings;
    random = new SplittableRandom(startup.randomSeed());
    log = new ReplicatedLog(recovered, effects);
    state = new DurableState(startup, log.getTerms(), effects);
    applyFeed = new ApplyFeed(log, recovered.getConsumedLsn(), settings, effects);
    retention = new LogRetention(log, settings, effects);
    readRounds = new ReadRounds(random.nextLong(), settings, effects);
    health = new HealthMonitor(this);
    diskTrusted = startup.mode() == Startup.Mode.TRUST_DISK && !hasLostData();
    // Acknowledgments do not wait for the metadata, so the log may know a later term.
    state.advanceTerm(Math.max(log.getEnd().term(), recovered.store.appliedTerm()));
    role = new Follower(this);
  }

  ReplicaRole getRole() {
    return role;
  }

  void transitionTo(ReplicaRole next) {
    ReplicaRole previous = role;
    role = next;
    previous.exit();
    commitLatency.cancelSample();
    isolated &= next.getCoordinatorId() == Member.NO_NODE;
    if (next.getCoordinatorId() != previous.getCoordinatorId()
        || next.getCoordinatorId() != Member.NO_NODE) {
      readRounds.retryNow();
      effects.onCoordinatorChanged(state.getTerm(), next.getCoordinatorId());
    }
  }

  /** Adopts {@code term} if it is new, as a follower with no coordinator. */
  void observeTerm(long term) {
    if (state.advanceTerm(term)) {
      failover.onTermStarted();
      transitionTo(new Follower(this));
    }
  }

  /** Takes an incarnation above every known one, which voids the promises of the earlier ones. */
  void startIncarnation(String reason) {
    state.setProven(false);
    long counter =
        Math.max(
            startup.wallClockMillis() + nowMillis,
            (getIncarnation(nodeId) >> INCARNATION_RANDOM_BITS) + 1);
    long incarnation =
        (counter << INCARNATION_RANDOM_BITS) | random.nextInt(1 << INCARNATION_RANDOM_BITS);
    state.setIncarnations(state.getIncarnations().withIncarnation(nodeId, incarnation));
    transitionTo(new Follower(this));
    if (diskTrusted) {
      markProven("the operator vouched for the disk, although " + reason);
    } else {
      recovery = new Recovery(this, startup.initialConfiguration());
      effects.logNotice("recovering, because " + reason);
    }
  }

  void markProven(String reason) {
    recovery = null;
    state.setProven(true);
    effects.logNotice("proven current at LSN " + log.getDurableLsn() + ": " + reason);
  }

  boolean isDiskTrusted() {
    return diskTrusted;
  }

  long getIncarnation(int peerId) {
    return state.getIncarnations().getIncarnation(peerId);
  }

  /** Returns true if the sender knew this incarnation, and so sent after it began. */
  boolean isAddressedToThisIncarnation(PeerMessage message) {
    return message.incarnations().getIncarnation(nodeId) == getIncarnation(nodeId);
  }

  /** Returns the last configuration in the log, committed or not. */
  Configuration getConfiguration() {
    Configuration logged = log.getIndex().findConfiguration(Long.MAX_VALUE);
    return logged != null ? logged : startup.initialConfiguration();
  }

  List<Integer> getCommandLineIds() {
    return startup.initialConfiguration().listNodeIds();
  }

  Ballot getBallot() {
    boolean blank = log.getLastLsn() == 0 && !state.isBootstrapVoter();
    return new Ballot(log.getEnd(), state.isProven(), state.isInitialized(), blank);
  }

  /** Returns true if only the metadata shows that this node has belonged to a cluster. */
  boolean hasLostData() {
    return state.isInitialized() && getBallot().blank();
  }

  Readiness getReadiness() {
    boolean mayStand =
        getConfiguration().isVoter(nodeId)
            && (log.getLastLsn() > 0 || startup.mode() == Startup.Mode.BOOTSTRAP)
            && !isDiskStalled()
            && !applyFeed.isInstalling()
            && !log.isBehindKnownCommits()
            && !lacksReportedCommits(log.getEnd());
    if (!mayStand) {
      return Readiness.INELIGIBLE;
    }
    if (nowMillis < readinessLimitEndMillis) {
      return readinessLimit;
    }
    return state.isProven()
            && !applyFeed.isLagging(nowMillis)
            && !health.detector.isSlow()
            && !getConfiguration().hasRole(nodeId, Member.Role.OUTGOING_VOTER)
        ? Readiness.READY
        : Readiness.DEGRADED;
  }

  /** Returns true if this unproven node has been told of commits beyond {@code logEnd}. */
  boolean lacksReportedCommits(LogPosition logEnd) {
    return logEnd.lsn() < state.getEvidence().commitLsn();
  }

  /** Returns the {@link Witnesses} of this node's candidacy. A proven node needs none. */
  Set<Integer> getWitnessIds() {
    return recovery == null ? Set.of() : recovery.witnesses.getOwnIds();
  }

  /** Makes this node defer to healthier ones for a while. */
  void limitReadiness(Readiness limit) {
    if (nowMillis >= readinessLimitEndMillis || limit.compareTo(readinessLimit) <= 0) {
      readinessLimit = limit;
      readinessLimitEndMillis = nowMillis + settings.getSuspicionMillis();
    }
  }

  private boolean isDiskStalled() {
    return Math.max(log.getSyncWaitMillis(nowMillis), state.getWriteWaitMillis(nowMillis))
        > settings.electionTimeoutMillis() / 2;
  }

  /** Returns when an election that starts now has failed; it is random, to break ties. */
  long drawElectionDeadline() {
    long minMillis = failover.getTimeoutMillis() * 3 / 10;
    return nowMillis + roundTrips.getElectionMillis() + minMillis + random.nextLong(minMillis);
  }

  void advanceCommit(long lsn) {
    if (log.advanceCommit(lsn)) {
      diskTrusted = false;
      if (log.getTerms().getPosition(lsn).term() == state.getTerm()) {
        failover.onTermCommitted();
      }
      if (log.getTerms().getPosition(lsn - 1).term() == state.getTerm()) {
        failover.onWriteCommitted();
      }
      adoptClusterId();
      effects.onCommitted(lsn);
    }
  }

  /** The cluster ID binds only once it is committed, since a failed bootstrap mints another. */
  void adoptClusterId() {
    if (state.isInitialized()) {
      return;
    }
    LogIndex index = log.getIndex();
    Configuration committed =
        index.findConfiguration(Math.max(log.getCommitLsn(), index.snapshot.configurationLsn()));
    if (committed != null) {
      state.setClusterId(committed.clusterId());
    }
  }

  void truncateLog(long lastKeptLsn) {
    state.setDurableEnd(log.getTerms().getPosition(Math.min(lastKeptLsn, log.getDurableLsn())));
    log.truncateAfter(lastKeptLsn);
  }

  void recordDurableEnd() {
    state.setDurableEnd(log.getTerms().getPosition(log.getDurableLsn()));
  }

  PeerMessage createMessage(MessageBody body) {
    return new PeerMessage(nodeId, state.getTerm(), state.getIncarnations(), body);
  }

  void send(int recipientId, MessageBody body) {
    effects.send(recipientId, createMessage(body));
  }

  void sendToVoters(Configuration configuration, MessageBody body) {
    for (Member member : configuration.members()) {
      if (member.voter() && member.nodeId() != nodeId) {
        send(member.nodeId(), body);
      }
    }
  }
}
