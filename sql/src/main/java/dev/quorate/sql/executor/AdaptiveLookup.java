package dev.quorate.sql.executor;

import dev.quorate.sql.table.TableLayout;

/**
 * The inner side of a join that starts with probes of a stored index, and switches to a hash table
 * once the probes have cost as much as building one will. So it costs at most about twice as much
 * as the better of the two, whatever the number of outer rows turns out to be.
 *
 * @param probesPerRow the number of probes that cost as much as hashing one row of {@code table}
 */
public record AdaptiveLookup(
    Operator indexed, Operator hashed, TableLayout table, double probesPerRow, int stateSlot)
    implements Operator {
  /** The size of the table is estimated only after this many probes. */
  private static final int MIN_PROBE_COUNT = 500;

  private static final class State {
    long probeCount;
    double probeLimit = MIN_PROBE_COUNT;
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    if (frame[stateSlot] == null) {
      frame[stateSlot] = new State();
    }
    State state = (State) frame[stateSlot];
    if (++state.probeCount == MIN_PROBE_COUNT) {
      state.probeLimit =
          probesPerRow
              * context.getTransaction().estimateKeyCount(table.getStartKey(), table.getEndKey());
    }
    return (state.probeCount <= state.probeLimit ? indexed : hashed).open(frame, context);
  }

  @Override
  public Description describe() {
    boolean hasSwitched =
        hashed instanceof Measured measured && measured.getTotals().loopCount() > 0;
    return hasSwitched ? Description.of("Adaptive Lookup", indexed, hashed) : indexed.describe();
  }
}
