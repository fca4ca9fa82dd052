package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MessageBody.HealthReport;
import dev.quorate.replication.MessageBody.LoginBacklogNotice;
import dev.quorate.replication.MessageBody.Readiness;
import dev.quorate.replication.MessageBody.SwitchoverNotice;
import dev.quorate.replication.NodeHealth;
import dev.quorate.replication.Placement;
import dev.quorate.replication.Shedding;
import dev.quorate.replication.health.DeadVoterDetector;
import dev.quorate.replication.health.HealthSample;
import dev.quorate.replication.health.SlowNodeDetector;
import dev.quorate.replication.health.SwitchoverPolicy;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures this node, exchanges {@link NodeHealth} with the other members, and carries out the
 * decisions of {@link SlowNodeDetector}, {@link DeadVoterDetector} and {@link SwitchoverPolicy}.
 */
final class HealthMonitor {
  private static final int MAX_REPORT_AGE_SAMPLES = 4;

  /** For how long a node must be ready for an election before it offers to take over. */
  private static final int MIN_READY_SAMPLES = 8;

  /** For how long the queues of the links may stay full after bulk traffic was last seen. */
  private static final int BULK_DRAIN_SAMPLES = 8;

  /** For how long a notice throttles the shedding. One is sent in each interval. */
  private static final int LOGIN_BACKLOG_SAMPLES = 2;

  /** The round trip between two regions that is normal even if it has been lower. */
  private static final long REGION_ROUND_TRIP_MILLIS = 150;

  private record Report(NodeHealth health, long sampleIndex) {}

  final SlowNodeDetector detector;

  private final ReplicaContext node;
  private final SwitchoverPolicy switchoverPolicy;
  private final Map<Integer, Report> reportsByPeer = new TreeMap<>();

  private final DeadVoterDetector deadVoters;

  /** The senders of any message in this interval. A node with an empty disk sends no report. */
  private final BitSet heardNodeIds = new BitSet();

  private Placement placement = Placement.NONE;
  private long sampleIndex;
  private long sampleStartMillis;
  private long stallMillis;
  private long cpuPercent;
  private long corePercent;
  private long avoidingSessionCount;
  private boolean isWarmingUp;
  private boolean hasLoginBacklog;
  private long peerBacklogEndSampleIndex;
  private long readySampleCount;
  private long bulkEndSampleIndex;
  private long loadEndSampleIndex;

  HealthMonitor(ReplicaContext node) {
    this.node = node;
    detector = new SlowNodeDetector(node.settings);
    switchoverPolicy = new SwitchoverPolicy(node.settings);
    deadVoters = new DeadVoterDetector(node.settings);
  }

  void onMessage(int senderId) {
    heardNodeIds.set(senderId);
  }

  void onReport(int peerId, HealthReport report) {
    reportsByPeer.put(peerId, new Report(report.health(), sampleIndex));
  }

  void onSwitchoverNotice(SwitchoverNotice notice) {
    switchoverPolicy.recordAttempt(notice.reason(), node.nowMillis);
  }

  void onLoginBacklogNotice() {
    peerBacklogEndSampleIndex = sampleIndex + LOGIN_BACKLOG_SAMPLES;
  }

  void setLoginBacklog(boolean hasLoginBacklog) {
    this.hasLoginBacklog = hasLoginBacklog;
  }

  Shedding getShedding() {
    if (!detector.needsShedding()) {
      return Shedding.NONE;
    }
    return sampleIndex < peerBacklogEndSampleIndex ? Shedding.THROTTLED : Shedding.FULL;
  }

  void setAvoidingSessionCount(long sessionCount) {
    avoidingSessionCount = sessionCount;
  }

  void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  void setCpuPercent(long percent) {
    cpuPercent = percent;
  }

  void setCorePercent(long percent) {
    corePercent = percent;
  }

  void setPlacement(Placement placement) {
    this.placement = placement;
  }

  @Nullable Placement findPlacement(int nodeId) {
    if (nodeId == node.nodeId) {
      return placement;
    }
    Report report = reportsByPeer.get(nodeId);
    if (report != null) {
      return report.health().placement();
    }
    Member member = node.getConfiguration().findMember(nodeId);
    return member == null || member.placement().equals(Placement.NONE) ? null : member.placement();
  }

  int getCoordinatorPriority(int nodeId) {
    return Objects.requireNonNullElse(findPlacement(nodeId), Placement.NONE).coordinatorPriority();
  }

  boolean isPeerSlow(int peerId) {
    Report report = reportsByPeer.get(peerId);
    return report != null && report.health().isSlow();
  }

  void tick(long elapsedMillis) {
    if (elapsedMillis > node.settings.getHeartbeatIntervalMillis()) {
      stallMillis += elapsedMillis;
    }
    if (node.nowMillis - sampleStartMillis < node.settings.getSampleIntervalMillis()) {
      return;
    }
    HealthSample sample = takeSample();
    boolean wasSlow = detector.isSlow();
    detector.addSample(sample);
    if (detector.isSlow()) {
      sample = sample.withHealth(sample.health().markSlow());
    }
    for (int peerId : sample.configuration().listNodeIds()) {
      if (peerId != node.nodeId) {
        node.send(peerId, new HealthReport(sample.health()));
        if (hasLoginBacklog && !detector.isSlow() && isPeerSlow(peerId)) {
          node.send(peerId, new LoginBacklogNotice());
        }
      }
    }

    if (detector.isSlow() != wasSlow) {
      node.effects.logNotice(
          "%s (%d%% stalled, %d%% CPU, %d%% of the cores, added round trips in ms %s)"
              .formatted(
                  Objects.requireNonNullElse(
                      detector.findSlowReason(), "this node is no longer slow"),
                  sample.health().stallPercent(),
                  cpuPercent,
                  corePercent,
                  sample.addedRoundTripMillisByVoter()));
    }
    boolean isCoordinator = node.getRole() instanceof CoordinatorRole role && role.isReady();
    SwitchoverPolicy.Decision decision =
        switchoverPolicy.decideSwitchover(sample, isCoordinator, node.nowMillis);
    if (decision != null) {
      node.sendToVoters(sample.configuration(), new SwitchoverNotice(decision.reason()));
      node.effects.requestSwitchover(decision.successorId(), decision.reason());
    }
    deadVoters.addSample(sample);
    if (node.getRole() instanceof CoordinatorRole coordinator && coordinator.isReady()) {
      coordinator.repair.advance(deadVoters.listDeadVoterIds());
    }
  }

  private HealthSample takeSample() {
    long stallPercent = 100 * stallMillis / (node.nowMillis - sampleStartMillis);
    stallMillis = 0;
    sampleStartMillis = node.nowMillis;
    sampleIndex++;
    readySampleCount = node.getReadiness() == Readiness.READY ? readySampleCount + 1 : 0;
    if (node.getRole() instanceof CoordinatorRole coordinator && coordinator.sendsBulkData()) {
      bulkEndSampleIndex = sampleIndex + BULK_DRAIN_SAMPLES;
      if (coordinator.runsBulkLoad()) {
        loadEndSampleIndex = bulkEndSampleIndex;
      }
    }

    Configuration configuration = node.getConfiguration();
    reportsByPeer.keySet().retainAll(configuration.listNodeIds());
    Map<Integer, NodeHealth> healthByPeer = new TreeMap<>();
    Map<Integer, Long> millisByVoter = new TreeMap<>();
    Map<Integer, Long> addedMillisByVoter = new TreeMap<>();
    reportsByPeer.forEach((peerId, report) -> {
      if (sampleIndex - report.sampleIndex() > MAX_REPORT_AGE_SAMPLES) {
        return;
      }
      healthByPeer.put(peerId, report.health());
      RoundTripMonitor.RoundTrip roundTrip = node.roundTrips.findRoundTrip(peerId);
      if (roundTrip != null && configuration.isVoter(peerId)) {
        millisByVoter.put(peerId, roundTrip.latestMillis());
        long expectedMillis = getExpectedMillis(report.health().placement(), roundTrip);
        addedMillisByVoter.put(peerId, Math.max(0, roundTrip.latestMillis() - expectedMillis));
      }
    });
    if (configuration.isVoter(node.nodeId)) {
      millisByVoter.put(node.nodeId, 0L);
    }
    long majorityMillis =
        millisByVoter.values().stream()
            .sorted()
            .skip(configuration.getMajority() - 1)
            .findFirst()
            .orElse(NodeHealth.UNREACHABLE_MILLIS);
    NodeHealth health =
        new NodeHealth(
            placement,
            majorityMillis,
            stallPercent,
            isWarmingUp && !(node.getRole() instanceof CoordinatorRole)
                ? NodeHealth.COLD_SESSION_COUNT
                : avoidingSessionCount,
            detector.isSlow(),
            readySampleCount >= MIN_READY_SAMPLES
                && majorityMillis <= node.settings.electionTimeoutMillis() / 2,
            sampleIndex < bulkEndSampleIndex,
            configuration.listNodeIds().stream().filter(heardNodeIds::get).toList());
    heardNodeIds.clear();
    boolean needsNewTerm = node.getRole() instanceof CoordinatorRole role && role.needsNewTerm();
    return new HealthSample(
        node.nodeId,
        configuration,
        health,
        addedMillisByVoter,
        cpuPercent,
        corePercent,
        needsNewTerm,
        sampleIndex < loadEndSampleIndex,
        healthByPeer);
  }

  /** Returns the part of a round trip that distance explains. */
  private long getExpectedMillis(Placement peer, RoundTripMonitor.RoundTrip roundTrip) {
    if (placement.region().isEmpty() || peer.region().isEmpty()) {
      return roundTrip.minMillis();
    }
    return placement.region().equals(peer.region())
        ? 0
        : Math.max(roundTrip.minMillis() - findMinMillisInRegion(), REGION_ROUND_TRIP_MILLIS);
  }

  /**
   * Returns the delay that even the nearest link has always had, which is therefore no distance.
   */
  private long findMinMillisInRegion() {
    return reportsByPeer.entrySet().stream()
        .filter(entry -> entry.getValue().health().placement().region().equals(placement.region()))
        .map(entry -> node.roundTrips.findRoundTrip(entry.getKey()))
        .filter(Objects::nonNull)
        .mapToLong(RoundTripMonitor.RoundTrip::minMillis)
        .min()
        .orElse(0);
  }
}
