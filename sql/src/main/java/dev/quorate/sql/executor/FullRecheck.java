package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Condition;
import dev.quorate.sql.expression.EvaluationContext;
import dev.quorate.sql.expression.Scalar;
import java.util.ArrayList;
import java.util.List;

/**
 * Repeats the joins, projections and conditions of one row with the newest versions of its locked
 * tables, as PostgreSQL does at READ COMMITTED. The other relations keep the rows that were joined.
 *
 * @param capture stores what {@code stages} need of the scanned versions
 * @param writtenSlots the slots that {@code stages} compute again
 * @param overwrittenSlots those of them that a stage can read before a later one writes them
 */
public record FullRecheck(
    List<LockedTable> tables,
    Scalar capture,
    List<Stage> stages,
    RowLayout writtenSlots,
    RowLayout overwrittenSlots)
    implements Condition {
  /**
   * Conditions that also write slots. A joined UNION ALL of constants has an alternative for each
   * row, since PostgreSQL tries them all again, and takes the first that passes the later stages.
   *
   * @param fallback applies if no alternative holds
   */
  public record Stage(List<Scalar> alternatives, Scalar fallback) {}

  /** See {@link LockRows.Recheck} for {@code scannedValueSlot}. */
  public record LockedTable(TableReader reader, int scannedValueSlot) {}

  boolean isNeeded(Object[] frame) {
    for (LockedTable table : tables) {
      if (frame[table.scannedValueSlot] != null) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Object evaluate(Object[] frame, EvaluationContext context) {
    List<byte[]> newestValues = new ArrayList<>();
    for (LockedTable table : tables) {
      newestValues.add((byte[]) frame[table.reader.getValueSlot()]);
      table.reader.loadValue(
          frame[table.scannedValueSlot] instanceof byte[] scanned
              ? scanned
              : newestValues.getLast(),
          frame);
    }
    capture.evaluate(frame, context);
    for (int index = 0; index < tables.size(); index++) {
      tables.get(index).reader.loadValue(newestValues.get(index), frame);
    }
    return findMatch(0, frame, context);
  }

  private boolean findMatch(int stageIndex, Object[] frame, EvaluationContext context) {
    if (stageIndex == stages.size()) {
      return true;
    }
    Stage stage = stages.get(stageIndex);
    Object[] savedSlots = overwrittenSlots.captureRow(frame);
    boolean hasRow = false;
    for (Scalar alternative : stage.alternatives) {
      if (alternative.test(frame, context)) {
        if (findMatch(stageIndex + 1, frame, context)) {
          return true;
        }
        hasRow = true;
      }
      overwrittenSlots.restoreRow(savedSlots, frame);
    }
    return !hasRow
        && stage.fallback.test(frame, context)
        && findMatch(stageIndex + 1, frame, context);
  }
}
