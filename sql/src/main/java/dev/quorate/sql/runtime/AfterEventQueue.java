package dev.quorate.sql.runtime;

import dev.quorate.sql.executor.SpillingList;
import dev.quorate.sql.executor.Workspace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The work that one statement has scheduled for the time when it has written all its rows. */
public final class AfterEventQueue {
  private record EndBatch<T>(EndAction<T> action, List<T> items) {
    void run(ExecutionContext context) {
      if (items instanceof SpillingList<T> spilling) {
        spilling.drainBatches(batch -> action.run(context, batch));
      } else {
        action.run(context, items);
      }
    }
  }

  private final Supplier<Workspace> workspace;
  private @Nullable Map<EndAction<?>, EndBatch<?>> endBatches;
  private @Nullable Map<EndAction<?>, EndBatch<?>> finalBatches;

  private @Nullable Map<Object, Object> statesByKey;

  AfterEventQueue(Supplier<Workspace> workspace) {
    this.workspace = workspace;
  }

  /** Returns what the statement's events have stored under {@code key}, if anything. */
  public <T> @Nullable T findState(Class<T> kind, Object key) {
    return statesByKey == null ? null : kind.cast(statesByKey.get(key));
  }

  public void putState(Object key, Object state) {
    if (statesByKey == null) {
      statesByKey = new HashMap<>();
    }
    statesByKey.put(key, state);
  }

  /** Schedules {@code action} to handle {@code item} when the statement has written its rows. */
  public <T> void addEndAction(EndAction<T> action, T item) {
    endBatches = addToBatch(endBatches, action, item);
  }

  /** Schedules {@code action}, which must write nothing, to follow all end actions. */
  public <T> void addFinalAction(EndAction<T> action, T item) {
    finalBatches = addToBatch(finalBatches, action, item);
  }

  @SuppressWarnings("unchecked") // A batch is stored under its own action.
  private <T> Map<EndAction<?>, EndBatch<?>> addToBatch(
      @Nullable Map<EndAction<?>, EndBatch<?>> batches, EndAction<T> action, T item) {
    Map<EndAction<?>, EndBatch<?>> result = batches == null ? new LinkedHashMap<>() : batches;
    ((EndBatch<T>) result.computeIfAbsent(action, _ -> createBatch(action))).items().add(item);
    return result;
  }

  private <T> EndBatch<T> createBatch(EndAction<T> action) {
    SpillingList.Codec<T> codec = action.createCodec();
    return new EndBatch<>(
        action, codec == null ? new ArrayList<>() : new SpillingList<>(codec, workspace));
  }

  /** Runs the scheduled actions, then those that they schedule, and then the final ones. */
  void runActions(ExecutionContext context) {
    while (endBatches != null) {
      Collection<EndBatch<?>> round = endBatches.values();
      endBatches = null;
      round.forEach(batch -> batch.run(context));
    }
    if (finalBatches != null) {
      Collection<EndBatch<?>> round = finalBatches.values();
      finalBatches = null;
      round.forEach(batch -> batch.run(context));
    }
  }
}
