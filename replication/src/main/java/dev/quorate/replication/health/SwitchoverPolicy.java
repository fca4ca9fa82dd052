package dev.quorate.replication.health;

import dev.quorate.replication.Member;
import dev.quorate.replication.NodeHealth;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.SwitchoverReason;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides every automatic switchover. A further reason is one more {@link Rule}.
 *
 * <p>Every node records the attempts of every coordinator, so a rate limit outlasts the switchover.
 * Each reason has its own, so that failed attempts for a minor one never delay an urgent one.
 */
public final class SwitchoverPolicy {
  /** An attempt to make {@code successorId} the coordinator. */
  public record Decision(SwitchoverReason reason, int successorId) {}

  private static final int ZONE_ROUND_TRIP_MILLIS = 10;

  /** The best successor is the least. Round trips within one zone count as equal. */
  private static final Comparator<NodeHealth> SUCCESSOR_ORDER =
      Comparator.comparingInt((NodeHealth health) -> -health.placement().coordinatorPriority())
          .thenComparingLong(health -> health.majorityRoundTripMillis() / ZONE_ROUND_TRIP_MILLIS)
          .thenComparingLong(NodeHealth::avoidingSessionCount);

  /** Fewer sessions log in again too fast for a switchover to be worth its delay. */
  private static final int MIN_AVOIDING_SESSION_COUNT = 100;

  private static final int AVOIDING_SESSION_FACTOR = 4;

  private static final class Rule {
    final SwitchoverReason reason;

    /** For how many samples the rule must have a successor. */
    final int minSampleCount;

    /** Whether the coordinator, the first argument, should hand over to the second. */
    final BiPredicate<HealthSample, NodeHealth> condition;

    final Backoff backoff;
    long sampleCount;

    Rule(
        SwitchoverReason reason,
        int minSampleCount,
        long minIntervalMillis,
        BiPredicate<HealthSample, NodeHealth> condition) {
      this.reason = reason;
      this.minSampleCount = minSampleCount;
      this.condition = condition;
      backoff = new Backoff(minIntervalMillis);
    }
  }

  /** In order of precedence. */
  private final List<Rule> rules;

  public SwitchoverPolicy(ReplicaSettings settings) {
    long timeoutMillis = settings.electionTimeoutMillis();
    rules =
        List.of(
            new Rule(
                SwitchoverReason.SLOW_COORDINATOR,
                1,
                10 * timeoutMillis,
                (own, _) -> own.health().isSlow()),
            new Rule(
                SwitchoverReason.OUTGOING_VOTER,
                1,
                10 * timeoutMillis,
                (own, _) -> own.configuration().hasRole(own.nodeId(), Member.Role.OUTGOING_VOTER)),
            new Rule(
                SwitchoverReason.TRANSACTION_IDS,
                1,
                60 * timeoutMillis,
                (own, _) -> own.needsNewTerm()),
            // The delay lets an operator stop or remove the node that has just handed over.
            new Rule(
                SwitchoverReason.COORDINATOR_PRIORITY,
                40,
                60 * timeoutMillis,
                SwitchoverPolicy::prefersPeer),
            new Rule(
                SwitchoverReason.AVOIDING_SESSIONS,
                40,
                60 * timeoutMillis,
                SwitchoverPolicy::hasFarFewerSessions));
  }

  /**
   * Takes each sample, in any role. Returns the attempt to make, which it has recorded, or null.
   */
  public @Nullable Decision decideSwitchover(
      HealthSample sample, boolean isCoordinator, long nowMillis) {
    Decision decision = null;
    for (Rule rule : rules) {
      Integer successorId = isCoordinator ? findSuccessorId(sample, rule) : null;
      // Load makes single round trips long, and that rule has no successor in such a sample.
      boolean toleratesGaps = isCoordinator && rule.reason == SwitchoverReason.AVOIDING_SESSIONS;
      rule.sampleCount =
          successorId == null && !toleratesGaps
              ? 0
              : Math.clamp(
                  rule.sampleCount + (successorId == null ? -1 : 1), 0, rule.minSampleCount);
      if (decision == null
          && successorId != null
          && rule.sampleCount >= rule.minSampleCount
          && rule.backoff.allowsAttempt(nowMillis)) {
        rule.backoff.recordAttempt(nowMillis);
        decision = new Decision(rule.reason, successorId);
      }
    }
    return decision;
  }

  /** Records an attempt of another node. */
  public void recordAttempt(SwitchoverReason reason, long nowMillis) {
    rules.stream()
        .filter(rule -> rule.reason == reason)
        .forEach(rule -> rule.backoff.recordAttempt(nowMillis));
  }

  private static @Nullable Integer findSuccessorId(HealthSample sample, Rule rule) {
    return sample.healthByPeer().entrySet().stream()
        .filter(peer -> sample.configuration().isVoter(peer.getKey()))
        .filter(peer -> peer.getValue().canTakeOver())
        .filter(peer -> rule.condition.test(sample, peer.getValue()))
        .min(
            Map.Entry.<Integer, NodeHealth>comparingByValue(SUCCESSOR_ORDER)
                .thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /** A bulk load would outlast the drain, which would then only delay other transactions. */
  private static boolean prefersPeer(HealthSample sample, NodeHealth peer) {
    return peer.placement().coordinatorPriority()
            > sample.health().placement().coordinatorPriority()
        && !sample.runsBulkLoad();
  }

  /** The peer must be as good a coordinator in every other respect. */
  private static boolean hasFarFewerSessions(HealthSample sample, NodeHealth peer) {
    NodeHealth own = sample.health();
    return own.avoidingSessionCount() >= MIN_AVOIDING_SESSION_COUNT
        && peer.avoidingSessionCount() <= own.avoidingSessionCount() / AVOIDING_SESSION_FACTOR
        && peer.placement().coordinatorPriority() >= own.placement().coordinatorPriority()
        && peer.majorityRoundTripMillis() < own.majorityRoundTripMillis() + ZONE_ROUND_TRIP_MILLIS
        && !own.sendsBulkData();
  }
}
