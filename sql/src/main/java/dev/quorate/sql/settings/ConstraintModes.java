package dev.quorate.sql.settings;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The effect of a transaction's SET CONSTRAINTS statements.
 *
 * @param defersAll the mode of the last SET CONSTRAINTS ALL, or null if there was none
 * @param deferredByOid the mode of each constraint that was named since
 */
public record ConstraintModes(@Nullable Boolean defersAll, Map<Integer, Boolean> deferredByOid) {
  public static final ConstraintModes DEFAULT = new ConstraintModes(null, Map.of());

  public ConstraintModes {
    deferredByOid = Map.copyOf(deferredByOid);
  }

  public ConstraintModes withMode(int constraintOid, boolean isDeferred) {
    Map<Integer, Boolean> changed = new HashMap<>(deferredByOid);
    changed.put(constraintOid, isDeferred);
    return new ConstraintModes(defersAll, changed);
  }

  public ConstraintModes withoutMode(int constraintOid) {
    Map<Integer, Boolean> changed = new HashMap<>(deferredByOid);
    changed.remove(constraintOid);
    return new ConstraintModes(defersAll, changed);
  }

  /** Returns whether a deferrable constraint is deferred. */
  public boolean isDeferred(int constraintOid, boolean isInitiallyDeferred) {
    return deferredByOid.getOrDefault(
        constraintOid, defersAll == null ? isInitiallyDeferred : defersAll);
  }
}
