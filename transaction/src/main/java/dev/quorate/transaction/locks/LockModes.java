package dev.quorate.transaction.locks;

import dev.quorate.transaction.LockMode;
import java.util.List;
import java.util.StringJoiner;

/** Sets of lock modes as bits: the {@link LockMode}s, and the modes that only tables have. */
public final class LockModes {
  public static final int KEY_SHARE = of(LockMode.KEY_SHARE);
  public static final int SHARE = of(LockMode.SHARE);
  public static final int UPDATE = of(LockMode.UPDATE);

  /** On a table, this is PostgreSQL's ACCESS EXCLUSIVE. */
  public static final int EXCLUSIVE = of(LockMode.EXCLUSIVE);

  /** On a table, this is PostgreSQL's SHARE. */
  public static final int FAIR_SHARE = of(LockMode.FAIR_SHARE);

  /** PostgreSQL's ROW EXCLUSIVE. */
  public static final int INTENT_WRITE = FAIR_SHARE << 1;

  public static final int ACCESS_SHARE = FAIR_SHARE << 2;
  public static final int ROW_SHARE = FAIR_SHARE << 3;
  public static final int SHARE_UPDATE_EXCLUSIVE = FAIR_SHARE << 4;
  public static final int SHARE_ROW_EXCLUSIVE = FAIR_SHARE << 5;
  public static final int ROW_ACCESS_EXCLUSIVE = FAIR_SHARE << 6;

  /** The name of each bit, lowest first. */
  private static final List<String> NAMES =
      List.of(
          "KEY_SHARE",
          "SHARE",
          "UPDATE",
          "EXCLUSIVE",
          "SHARE",
          "INTENT_WRITE",
          "ACCESS_SHARE",
          "ROW_SHARE",
          "SHARE_UPDATE_EXCLUSIVE",
          "SHARE_ROW_EXCLUSIVE",
          "ROW_ACCESS_EXCLUSIVE");

  /** For each bit, the modes that conflict with it. */
  private static final int[] CONFLICTS = new int[Integer.SIZE];

  static {
    int writeModes = INTENT_WRITE | SHARE_UPDATE_EXCLUSIVE | SHARE_ROW_EXCLUSIVE;
    addConflicts(EXCLUSIVE, (1 << NAMES.size()) - 1);
    addConflicts(UPDATE, SHARE | UPDATE);
    addConflicts(FAIR_SHARE, writeModes);
    addConflicts(SHARE_UPDATE_EXCLUSIVE, SHARE_UPDATE_EXCLUSIVE);
    addConflicts(SHARE_ROW_EXCLUSIVE, writeModes);
    addConflicts(ROW_ACCESS_EXCLUSIVE, writeModes | ROW_SHARE | FAIR_SHARE | ROW_ACCESS_EXCLUSIVE);
  }

  private LockModes() {}

  public static int of(LockMode mode) {
    return 1 << mode.ordinal();
  }

  /** Returns the modes that conflict with at least one of {@code modes}. */
  static int getConflicts(int modes) {
    int conflicts = 0;
    for (int remaining = modes; remaining != 0; remaining &= remaining - 1) {
      conflicts |= CONFLICTS[Integer.numberOfTrailingZeros(remaining)];
    }
    return conflicts;
  }

  static boolean conflict(int leftModes, int rightModes) {
    return (getConflicts(leftModes) & rightModes) != 0;
  }

  /** Returns whether {@code heldModes} already keep out all that {@code mode} would. */
  static boolean cover(int heldModes, int mode) {
    return (getConflicts(mode) & ~getConflicts(heldModes)) == 0;
  }

  /**
   * Returns whether a request for {@code mode} queues behind the conflicting requests that wait. As
   * in PostgreSQL, a row lock does not: only a holder blocks it.
   */
  static boolean isFair(int mode) {
    return mode >= EXCLUSIVE;
  }

  static String describe(int modes) {
    StringJoiner names = new StringJoiner(", ");
    for (int bit = 0; bit < NAMES.size(); bit++) {
      if ((modes & 1 << bit) != 0) {
        names.add(NAMES.get(bit));
      }
    }
    return names.toString();
  }

  private static void addConflicts(int mode, int conflictingModes) {
    CONFLICTS[Integer.numberOfTrailingZeros(mode)] |= conflictingModes;
    for (int remaining = conflictingModes; remaining != 0; remaining &= remaining - 1) {
      CONFLICTS[Integer.numberOfTrailingZeros(remaining)] |= mode;
    }
  }
}
