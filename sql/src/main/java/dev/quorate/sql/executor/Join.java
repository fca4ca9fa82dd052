package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Slot;
import org.jspecify.annotations.Nullable;

/**
 * An inner or left join. The inner operator is opened for each outer row and applies the join
 * condition itself, reading the outer row from the frame. So the same loop is an index join over a
 * parameterized scan, and a hash join over a {@link HashLookup}. Output keeps the outer order.
 *
 * @param nullSlots for a left join, the slots to clear when there is no match; otherwise null
 */
public record Join(Operator outer, Operator inner, int @Nullable [] nullSlots, boolean isHashed)
    implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(outer.open(frame, context)) {
      private Cursor matches = EMPTY;

      @Override
      public boolean next() {
        if (matches.next()) {
          return true;
        }
        closeMatches();
        while (source.next()) {
          matches = inner.open(frame, context);
          if (matches.next()) {
            return true;
          }
          closeMatches();
          if (nullSlots != null) {
            Slot.clearAll(nullSlots, frame);
            return true;
          }
        }
        return false;
      }

      private void closeMatches() {
        matches.close();
        matches = EMPTY;
      }

      @Override
      public void close() {
        closeMatches();
        super.close();
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    String title =
        nullSlots == null
            ? (isHashed ? "Hash Join" : "Nested Loop")
            : (isHashed ? "Hash Left Join" : "Nested Loop Left Join");
    return OperatorDescription.of(title, outer, inner);
  }
}
