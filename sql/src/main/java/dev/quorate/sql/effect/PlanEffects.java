package dev.quorate.sql.effect;

import java.util.Arrays;

/** An immutable set of the {@link Effect}s that a function or statement may have. */
public record PlanEffects(long bits) {
  public static final PlanEffects NONE = of();

  /** The effects of a locking clause. */
  public static final PlanEffects LOCKING_READ =
      of(Effect.LOCKS_READ_ROWS, Effect.LOCKS_STORED_ROWS);

  /** The effects that are valid only if the coordinator validates the transaction's reads. */
  public static final PlanEffects DATA_EFFECTS =
      of(Effect.WRITES_ROWS, Effect.CHANGES_SCHEMA, Effect.LOCKS_READ_ROWS);

  /** The effects of functions on state that only the coordinator has, and no snapshot includes. */
  public static final PlanEffects COORDINATOR_CALLS =
      of(
          Effect.TAKES_TRANSACTION_LOCK,
          Effect.CHANGES_SESSION_LOCKS,
          Effect.READS_SEQUENCE,
          Effect.CHANGES_SEQUENCE,
          Effect.ASSIGNS_TRANSACTION_ID);

  private static final PlanEffects COORDINATOR_EFFECTS =
      DATA_EFFECTS.union(COORDINATOR_CALLS).with(Effect.LOCKS_TABLES);

  /**
   * The effects of a procedural body or of dynamic SQL: all, except those that only a top-level
   * statement can have or that would keep it from the coordinator.
   */
  public static final PlanEffects UNANALYZED =
      of(Effect.values())
          .subtract(
              of(Effect.COMMITS_IN_STEPS, Effect.ADMINISTERS_CLUSTER, Effect.READS_NODE_STATUS));

  public static PlanEffects of(Effect... effects) {
    long bits = 0;
    for (Effect effect : effects) {
      bits |= toBit(effect);
    }
    return new PlanEffects(bits);
  }

  public boolean contains(Effect effect) {
    return (bits & toBit(effect)) != 0;
  }

  public boolean containsAny(PlanEffects other) {
    return (bits & other.bits) != 0;
  }

  public boolean containsAll(PlanEffects other) {
    return (bits & other.bits) == other.bits;
  }

  /** Returns whether a replica's snapshot alone cannot provide one of the effects. */
  public boolean needsCoordinator() {
    return containsAny(COORDINATOR_EFFECTS);
  }

  /** Returns whether it has no effect other than {@link Effect#GENERATES_VALUES}. */
  public boolean onlyComputesValues() {
    return (bits & ~toBit(Effect.GENERATES_VALUES)) == 0;
  }

  public PlanEffects with(Effect effect) {
    return new PlanEffects(bits | toBit(effect));
  }

  /** It allocates nothing if one set contains the other. */
  public PlanEffects union(PlanEffects other) {
    if (containsAll(other)) {
      return this;
    }
    return other.containsAll(this) ? other : new PlanEffects(bits | other.bits);
  }

  public PlanEffects subtract(PlanEffects other) {
    return new PlanEffects(bits & ~other.bits);
  }

  @Override
  public String toString() {
    return Arrays.stream(Effect.values()).filter(this::contains).toList().toString();
  }

  @SuppressWarnings("EnumOrdinal") // The bits never leave the process.
  private static long toBit(Effect effect) {
    return 1L << effect.ordinal();
  }
}
