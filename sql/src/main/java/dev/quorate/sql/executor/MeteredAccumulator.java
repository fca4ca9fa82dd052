package dev.quorate.sql.executor;

import dev.quorate.sql.function.Accumulator;
import dev.quorate.sql.function.Implementation;
import org.jspecify.annotations.Nullable;

/** Charges the state of an aggregate that grows with its input to the memory budget. */
final class MeteredAccumulator implements Accumulator {
  private final Accumulator state;
  private final Workspace.Reservation memory;

  private MeteredAccumulator(Accumulator state, Workspace workspace) {
    this.state = state;
    this.memory = workspace.createReservation();
  }

  /** Returns a new state of {@code aggregate}, which is metered if it can grow. */
  static Accumulator create(Implementation.Aggregate aggregate, QueryContext context) {
    Accumulator state = aggregate.createAccumulator(context);
    return state.isGrowing() ? new MeteredAccumulator(state, context.getWorkspace()) : state;
  }

  @Override
  public void add(Object[] arguments) {
    state.add(arguments);
    memory.require(state.estimateBytes());
  }

  @Override
  public boolean tryRemove(Object[] arguments) {
    return state.tryRemove(arguments);
  }

  @Override
  public @Nullable Object getResult() {
    memory.release();
    return state.getResult();
  }

  @Override
  public void discard() {
    memory.release();
  }

  @Override
  public long estimateBytes() {
    return state.estimateBytes();
  }
}
