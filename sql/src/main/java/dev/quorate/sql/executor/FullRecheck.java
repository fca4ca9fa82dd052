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
 * @param capture stores what {@code steps} need of the scanned versions
 * @param unions for each joined UNION ALL of constants, the scalars that load its rows. PostgreSQL
 *     tries them all again, and takes the first that matches
 * @param steps a condition that also writes the slots that it computes again
 */
public record FullRecheck(
    List<LockedTable> tables, Scalar capture, List<List<Scalar>> unions, Scalar steps)
    implements Condition {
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

  private boolean findMatch(int unionIndex, Object[] frame, EvaluationContext context) {
    if (unionIndex == unions.size()) {
      return steps.test(frame, context);
    }
    for (Scalar row : unions.get(unionIndex)) {
      row.evaluate(frame, context);
      if (findMatch(unionIndex + 1, frame, context)) {
        return true;
      }
    }
    return false;
  }
}
