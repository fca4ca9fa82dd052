package dev.quorate.replication.health;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.NodeHealth;
import dev.quorate.replication.ReplicaSettings;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node is slow: past an absolute limit, and several times worse than a
 * majority of the voters that does not include it. Uniform slowness therefore marks no node.
 *
 * <p>It counts samples and not time, so one pause or partition is one sample however long it is.
 */
public final class SlowNodeDetector {
  private static final int PEER_FACTOR = 4;
  private static final int MAX_STALL_PERCENT = 60;
  private static final int SEVERE_STALL_PERCENT = 80;

  /** A process that stalls while its own work takes this much of the time is busy, not slow. */
  private static final int BUSY_PERCENT = 25;

  /**
   * The same for severe stalls. A throttled process can reach {@link #BUSY_PERCENT} in its bursts,
   * or by being stopped within a collection pause.
   */
  private static final int SEVERE_BUSY_PERCENT = 60;

  /** A process that gets this share of all cores is running, whatever delays its ticks. */
  private static final int RUNNING_PERCENT = 30;

  /** The share in this many samples can be from before the stalls, and must not delay a verdict. */
  private static final int CORE_SHARE_LAG_SAMPLES = 2;

  /** With this share, its packets queue on its own host, whose kernel needs most of the rest. */
  private static final int SATURATED_PERCENT = 50;

  /** A slow node stops shedding after this many samples without a symptom. */
  private static final int SHEDDING_SAMPLE_COUNT = 2;

  private static final int RECOVERY_SAMPLE_COUNT = 20;
  private static final int MAX_RECOVERY_SAMPLE_COUNT = 8 * RECOVERY_SAMPLE_COUNT;

  /** A node that is slow again this soon takes twice as long to recover. */
  private static final int RELAPSE_SAMPLE_COUNT = 240;

  private enum Symptom {
    /** It outlasts the delay of the peers' reports, when all links become slow at once. */
    SLOW_LINKS(5, "its round trips to the voters are much longer than theirs to each other"),
    STALLS(8, "its process is stalled most of the time, and theirs are not"),
    SEVERE_STALLS(4, "its process is stalled almost all the time, and theirs are not");

    final int minScore;
    final String description;

    Symptom(int minScore, String description) {
      this.minScore = minScore;
      this.description = description;
    }
  }

  private final long maxAddedRoundTripMillis;

  private @Nullable Symptom confirmedSymptom;

  /** Rises by 1 with each sample that has a symptom, and falls by 2 with any other. */
  private int score;

  private int healthySampleCount;

  /** The consecutive samples that had no symptom, or one that the node's load explains. */
  private int excusedSampleCount;

  private int recoverySampleCount = RECOVERY_SAMPLE_COUNT;
  private long sampleCountSinceRecovery = RELAPSE_SAMPLE_COUNT;

  public SlowNodeDetector(ReplicaSettings settings) {
    maxAddedRoundTripMillis = settings.electionTimeoutMillis() / 5;
  }

  /** Returns why this node is slow, or null if it is not. */
  public @Nullable String findSlowReason() {
    return confirmedSymptom == null
        ? null
        : "this node is slower than its peers: " + confirmedSymptom.description;
  }

  public boolean isSlow() {
    return confirmedSymptom != null;
  }

  /** Returns whether this node is slow, and still has a symptom that its load does not explain. */
  public boolean needsShedding() {
    return isSlow() && excusedSampleCount < SHEDDING_SAMPLE_COUNT;
  }

  public void addSample(HealthSample sample) {
    // Nodes that are still recovering count too, so that a majority always accepts sessions.
    boolean isMinority =
        sample.countPeerVoters(NodeHealth::isSlow) + getOwnVoteCount(sample)
            < sample.configuration().getMajority();
    Symptom symptom = isMinority ? findSymptom(sample) : null;
    boolean isExcused = symptom == null || isExplainedByLoad(symptom, sample);
    excusedSampleCount = isExcused ? Math.min(excusedSampleCount + 1, SHEDDING_SAMPLE_COUNT) : 0;
    if (isSlow()) {
      // Load excuses a symptom, but does not show that a slow node has recovered.
      healthySampleCount = symptom == null ? healthySampleCount + 1 : 0;
      if (healthySampleCount >= recoverySampleCount || !isMinority) {
        confirmedSymptom = null;
        sampleCountSinceRecovery = 0;
      }
      return;
    }
    sampleCountSinceRecovery++;
    score = isExcused ? Math.max(0, score - 2) : score + 1;
    if (symptom != null && score >= symptom.minScore) {
      confirmedSymptom = symptom;
      score = 0;
      healthySampleCount = 0;
      recoverySampleCount =
          sampleCountSinceRecovery < RELAPSE_SAMPLE_COUNT
              ? Math.min(2 * recoverySampleCount, MAX_RECOVERY_SAMPLE_COUNT)
              : RECOVERY_SAMPLE_COUNT;
    }
  }

  private boolean isExplainedByLoad(Symptom symptom, HealthSample sample) {
    long stallPercent = sample.health().stallPercent();
    int busyPercent = stallPercent >= SEVERE_STALL_PERCENT ? SEVERE_BUSY_PERCENT : BUSY_PERCENT;
    if (Math.min(stallPercent, sample.cpuPercent()) >= busyPercent) {
      return true;
    }
    return symptom == Symptom.SLOW_LINKS
        ? sample.corePercent() >= SATURATED_PERCENT
        : sample.corePercent() >= RUNNING_PERCENT && (isSlow() || score >= CORE_SHARE_LAG_SAMPLES);
  }

  private @Nullable Symptom findSymptom(HealthSample sample) {
    long stallPercent = sample.health().stallPercent();
    if (isOutlier(sample, stallPercent, MAX_STALL_PERCENT, NodeHealth::stallPercent)) {
      return stallPercent >= SEVERE_STALL_PERCENT ? Symptom.SEVERE_STALLS : Symptom.STALLS;
    }
    boolean hasBulkTraffic =
        sample.health().sendsBulkData() || sample.countPeerVoters(NodeHealth::sendsBulkData) > 0;
    return (isSlow() || !hasBulkTraffic) && hasSlowLinks(sample) ? Symptom.SLOW_LINKS : null;
  }

  /** A node that has a fast link may be in a remote zone, so its limit is twice as high. */
  private boolean hasSlowLinks(HealthSample sample) {
    List<Long> addedMillis =
        sample.addedRoundTripMillisByVoter().values().stream().sorted().toList();
    int requiredCount = sample.configuration().getMajority() - getOwnVoteCount(sample);
    if (requiredCount == 0 || addedMillis.size() < requiredCount) {
      return false;
    }
    ToLongFunction<NodeHealth> measure = NodeHealth::majorityRoundTripMillis;
    return isOutlier(sample, addedMillis.getFirst(), maxAddedRoundTripMillis, measure)
        || isOutlier(
            sample, addedMillis.get(requiredCount - 1), 2 * maxAddedRoundTripMillis, measure);
  }

  private boolean isOutlier(
      HealthSample sample, long value, long limit, ToLongFunction<NodeHealth> measure) {
    // A slow node must get well below the limits to recover.
    long weightedValue = isSlow() ? value * 3 / 2 : value;
    Configuration configuration = sample.configuration();
    return weightedValue >= limit
        && sample.countPeerVoters(peer -> measure.applyAsLong(peer) <= weightedValue / PEER_FACTOR)
            >= configuration.getMajority();
  }

  private static int getOwnVoteCount(HealthSample sample) {
    return sample.configuration().isVoter(sample.nodeId()) ? 1 : 0;
  }
}
