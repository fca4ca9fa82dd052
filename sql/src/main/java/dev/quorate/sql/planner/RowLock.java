package dev.quorate.sql.planner;

import dev.quorate.sql.ast.Query;
import dev.quorate.transaction.LockMode;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A request to lock the rows of a table.
 *
 * @param revealedSlots besides those of conditions, the slots on which the reply depends; null if
 *     it depends on all that are read
 */
public record RowLock(
    BoundTable table, LockMode mode, Query.WaitPolicy waitPolicy, @Nullable BitSet revealedSlots) {
  /** Only UPDATE and DELETE know their revealed slots. */
  boolean isForModification() {
    return revealedSlots != null;
  }
}
