package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.MessageBody.HealthReport;
import dev.quorate.replication.MessageBody.Readiness;
import dev.quorate.replication.MessageBody.SwitchoverNotice;
import dev.quorate.replication.NodeHealth;
import dev.quorate.replication.health.HealthSample;
import dev.quorate.replication.health.SlowNodeDetector;
import dev.quorate.replication.health.SwitchoverPolicy;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Measures this node, exchanges {@link NodeHealth} with the other members, and carries out the
 * decisions of {@link SlowNodeDetector} and {@link SwitchoverPolicy}.
 */
final class HealthMonitor {
  private static final int MAX_REPORT_AGE_SAMPLES = 4;

  /** For how long a node must be ready for an election before it offers to take over. */
  private static final int MIN_READY_SAMPLES = 8;

  /** For how long the queues of the links may stay full after bulk traffic was last seen. */
  private static final int BULK_DRAIN_SAMPLES = 8;

  private record Report(NodeHealth health, long sampleIndex) {}

  final SlowNodeDetector detector;

  private final ReplicaContext node;
  private final SwitchoverPolicy switchoverPolicy;
  private final Map<Integer, Report> reportsByPeer = new TreeMap<>();

  private long sampleIndex;
  private long sampleStartMillis;
  private long stallMillis;
  private long cpuPercent;
  private long readySampleCount;
  private long bulkEndSampleIndex;

  HealthMonitor(ReplicaContext node) {
    this.node = node;
    detector = new SlowNodeDetector(node.settings);
    switchoverPolicy = new SwitchoverPolicy(node.settings);
  }

  void onReport(int peerId, HealthReport report) {
    reportsByPeer.put(peerId, new Report(report.health(), sampleIndex));
  }

  void onSwitchoverNotice(SwitchoverNotice notice) {
    switchoverPolicy.recordAttempt(notice.reason(), node.nowMillis);
  }

  void setCpuPercent(long percent) {
    cpuPercent = percent;
  }

  boolean isPeerSlow(int peerId) {
    Report report = reportsByPeer.get(peerId);
    return report != null && report.health().isSlow();
  }

  void tick(long elapsedMillis) {
    if (elapsedMillis > node.settings.getHeartbeatIntervalMillis()) {
      stallMillis += elapsedMillis;
    }
    if (node.nowMillis - sampleStartMillis < node.settings.electionTimeoutMillis() / 2) {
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
      }
    }

    if (detector.isSlow() != wasSlow) {
      node.effects.logNotice(
          "%s (%d%% stalled, %d%% CPU, added round trips in ms %s)"
              .formatted(
                  Objects.requireNonNullElse(
                      detector.findSlowReason(), "this node is no longer slow"),
                  sample.health().stallPercent(),
                  cpuPercent,
                  sample.addedRoundTripMillisByVoter()));
    }
    boolean isCoordinator = node.getRole() instanceof CoordinatorRole role && role.isReady();
    SwitchoverPolicy.Decision decision =
        switchoverPolicy.decideSwitchover(sample, isCoordinator, node.nowMillis);
    if (decision != null) {
      node.sendToVoters(sample.configuration(), new SwitchoverNotice(decision.reason()));
      node.effects.requestSwitchover(decision.successorId(), decision.reason());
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
        addedMillisByVoter.put(peerId, roundTrip.latestMillis() - roundTrip.minMillis());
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
            majorityMillis,
            stallPercent,
            detector.isSlow(),
            readySampleCount >= MIN_READY_SAMPLES,
            sampleIndex < bulkEndSampleIndex);
    return new HealthSample(
        node.nodeId, configuration, health, addedMillisByVoter, cpuPercent, healthByPeer);
  }
}
