package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Slot;
import java.util.Objects;
import java.util.concurrent.atomic.DoubleAdder;
import org.jspecify.annotations.Nullable;

/**
 * The inner side of a join that starts with probes of a stored index, and switches to a hash table
 * once the probes have cost as much as building one will. So it costs at most about twice as much
 * as the better of the two, whatever the number of outer rows turns out to be.
 *
 * @param state the progress on one frame
 * @param totalCost the cost of the probes of all partitions
 */
public record AdaptiveLookup(
    Operator indexed, Operator hashed, Policy policy, FrameCache state, FrameCache totalCost)
    implements Operator {
  /**
   * When to switch. Costs are in microseconds.
   *
   * @param probeKey if probes are cheap while this value ascends, since they then step instead of
   *     seeking; otherwise null
   * @param prefersHash whether to switch as soon as the probes are seen not to ascend
   */
  public record Policy(
      double probeCost, double buildCost, @Nullable Slot probeKey, boolean prefersHash) {}

  private static final double ASCENDING_PROBE_COST = 0.5;

  /** The choice is made again after this many probes. */
  private static final int ROUND_PROBE_COUNT = 64;

  /** Keeps a small table that has grown since it was planned for from being hashed at once. */
  private static final double MIN_TOTAL_COST = 2_000;

  private static final class State {
    int probeCount;
    int descentCount;
    @Nullable Object lastKey;
    boolean usesHash;
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    FrameCache.Entry entry = state.findEntry(frame);
    if (entry != null && entry.value() instanceof State progress) {
      if (!progress.usesHash) {
        countProbe(progress, frame, context);
      }
      return (progress.usesHash ? hashed : indexed).open(frame, context);
    }
    state.putValue(frame, new State());
    return indexed.open(frame, context);
  }

  private void countProbe(State progress, Object[] frame, QueryContext context) {
    Slot keySlot = policy.probeKey;
    Object key = keySlot == null ? null : frame[keySlot.index()];
    if (keySlot == null
        || (key != null
            && progress.lastKey != null
            && keySlot.type().compare(key, progress.lastKey) < 0)) {
      progress.descentCount++;
    }
    progress.lastKey = key;
    if (++progress.probeCount < ROUND_PROBE_COUNT) {
      return;
    }
    double roundCost =
        progress.descentCount <= 1
            ? ROUND_PROBE_COUNT * ASCENDING_PROBE_COST
            : policy.prefersHash ? Double.POSITIVE_INFINITY : ROUND_PROBE_COUNT * policy.probeCost;
    DoubleAdder total =
        (DoubleAdder) Objects.requireNonNull(totalCost.getValue(frame, context, DoubleAdder::new));
    total.add(roundCost);
    progress.usesHash = total.sum() > Math.max(policy.buildCost, MIN_TOTAL_COST);
    progress.probeCount = 0;
    progress.descentCount = 0;
  }

  @Override
  public OperatorDescription describe() {
    boolean hasSwitched =
        hashed instanceof Measured measured && measured.getTotals().loopCount() > 0;
    return hasSwitched || policy.prefersHash
        ? OperatorDescription.of("Adaptive Lookup", indexed, hashed)
        : indexed.describe();
  }
}
