package dev.quorate.transaction.locks;

import dev.quorate.transaction.LockMode;
import java.util.StringJoiner;

/** Sets of lock modes as bits: the four {@link LockMode}s, and a table's intent-to-write lock. */
public final class LockModes {
  static final int KEY_SHARE = of(LockMode.KEY_SHARE);
  public static final int SHARE = of(LockMode.SHARE);
  public static final int UPDATE = of(LockMode.UPDATE);
  public static final int EXCLUSIVE = of(LockMode.EXCLUSIVE);
  static final int INTENT_WRITE = EXCLUSIVE << 1;

  private LockModes() {}

  public static int of(LockMode mode) {
    return 1 << mode.ordinal();
  }

  /** Returns the modes that conflict with at least one of {@code modes}. */
  static int getConflicts(int modes) {
    int conflicts = modes == 0 ? 0 : EXCLUSIVE;
    conflicts |= (modes & SHARE) == 0 ? 0 : UPDATE | INTENT_WRITE;
    conflicts |= (modes & UPDATE) == 0 ? 0 : SHARE | UPDATE;
    conflicts |= (modes & INTENT_WRITE) == 0 ? 0 : SHARE;
    return (modes & EXCLUSIVE) == 0 ? conflicts : -1;
  }

  static boolean conflict(int leftModes, int rightModes) {
    return (getConflicts(leftModes) & rightModes) != 0;
  }

  /** Returns whether {@code heldModes} already keep out all that {@code mode} would. */
  static boolean cover(int heldModes, int mode) {
    return (getConflicts(mode) & ~getConflicts(heldModes)) == 0;
  }

  static String describe(int modes) {
    StringJoiner names = new StringJoiner(", ");
    for (LockMode mode : LockMode.values()) {
      if ((modes & of(mode)) != 0) {
        names.add(mode.name());
      }
    }
    return ((modes & INTENT_WRITE) == 0 ? names : names.add("INTENT_WRITE")).toString();
  }
}
