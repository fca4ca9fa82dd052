package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.MessageBody.Ping;
import dev.quorate.replication.MessageBody.PingReply;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures the round trip to each other member, through the control connections and both protocol
 * threads. Safety does not depend on it. See journal/slow-links.md.
 */
final class RoundTripMonitor {
  private static final int SAMPLE_COUNT = 7;

  /** The latest round trip to a peer, and the lowest that this process has measured. */
  record RoundTrip(long latestMillis, long minMillis) {}

  /** One sample for each ping interval, so that the replies that end a pause count only once. */
  private static final class Samples {
    private final long[] valuesMillis = new long[SAMPLE_COUNT];
    private long count;
    private long lastIntervalEndMillis = -1;
    private long latestMillis;
    private long minMillis = Long.MAX_VALUE;

    void add(long intervalEndMillis, long roundTripMillis) {
      count += intervalEndMillis == lastIntervalEndMillis ? 0 : 1;
      lastIntervalEndMillis = intervalEndMillis;
      latestMillis = roundTripMillis;
      minMillis = Math.min(minMillis, roundTripMillis);
      valuesMillis[(int) ((count - 1) % SAMPLE_COUNT)] = roundTripMillis;
    }

    long computeMedianMillis() {
      long[] sorted = Arrays.copyOf(valuesMillis, (int) Math.min(count, SAMPLE_COUNT));
      Arrays.sort(sorted);
      return sorted[(sorted.length - 1) / 2];
    }
  }

  private final ReplicaContext node;
  private final Map<Integer, Samples> samplesByPeer = new TreeMap<>();
  private Map<Integer, Long> millisByPeer = Map.of();
  private long electionMillis;
  private long nextPingMillis;

  RoundTripMonitor(ReplicaContext node) {
    this.node = node;
  }

  void tick() {
    if (node.nowMillis < nextPingMillis) {
      return;
    }
    nextPingMillis = node.nowMillis + node.settings.electionTimeoutMillis() / 2;
    Configuration configuration = node.getConfiguration();
    updateEstimates(configuration);
    for (int peerId : configuration.listNodeIds()) {
      if (peerId != node.nodeId) {
        node.send(peerId, new Ping(node.nowMillis));
      }
    }
  }

  private void updateEstimates(Configuration configuration) {
    samplesByPeer.keySet().retainAll(configuration.listNodeIds());
    Map<Integer, Long> medians = new TreeMap<>();
    samplesByPeer.forEach((peerId, samples) -> medians.put(peerId, samples.computeMedianMillis()));
    millisByPeer = Collections.unmodifiableMap(medians);
    long majorityMillis =
        medians.entrySet().stream()
            .filter(entry -> configuration.isVoter(entry.getKey()))
            .mapToLong(Map.Entry::getValue)
            .sorted()
            .limit(configuration.getMajority())
            .max()
            .orElse(0);
    electionMillis = Math.min(majorityMillis, node.settings.electionTimeoutMillis() / 2);
  }

  void onReply(int peerId, PingReply reply) {
    // A later timestamp is from this node's previous process.
    if (reply.sentMillis() <= node.nowMillis) {
      samplesByPeer
          .computeIfAbsent(peerId, _ -> new Samples())
          .add(nextPingMillis, node.nowMillis - reply.sentMillis());
    }
  }

  /** Returns the median of each member's recent samples. A silent member keeps its last value. */
  Map<Integer, Long> getMillisByPeer() {
    return millisByPeer;
  }

  /**
   * Returns the round trip within which a majority replies even if the nearest voter has failed.
   * One slow voter of five does not raise it.
   */
  long getElectionMillis() {
    return electionMillis;
  }

  /** Returns null if {@code peerId} has never answered. */
  @Nullable RoundTrip findRoundTrip(int peerId) {
    Samples samples = samplesByPeer.get(peerId);
    return samples == null ? null : new RoundTrip(samples.latestMillis, samples.minMillis);
  }
}
