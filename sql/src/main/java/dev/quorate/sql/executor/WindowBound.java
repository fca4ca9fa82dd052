package dev.quorate.sql.executor;

import dev.quorate.sql.ast.Window;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.type.NonFiniteNumeric;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of a window frame as the current row advances. It never moves backward. */
final class WindowBound {
  /** Larger than any partition, and small enough to add to a row index. */
  private static final long MAX_OFFSET = Long.MAX_VALUE / 4;

  private final Window.FrameUnit unit;
  private final WindowCall.Bound bound;
  private final boolean isEnd;
  private final WindowPartition partition;
  private final SpillingRowList.Reader reader;

  /** The ROWS or GROUPS offset, negative for PRECEDING. */
  private long signedOffset;

  private int keyColumn;
  private int limitColumn;
  private @Nullable RowOrder rangeOrder;
  private long position;
  private long groupIndex;

  WindowBound(
      WindowCall.Frame frame,
      boolean isEnd,
      WindowPartition partition,
      RowLayout layout,
      @Nullable Object offset) {
    this.unit = frame.unit();
    this.bound = isEnd ? frame.end() : frame.start();
    this.isEnd = isEnd;
    this.partition = partition;
    this.reader = partition.rows.createReader();
    if (bound.rangeKey() != null && bound.rangeLimit() != null) {
      keyColumn = layout.findColumn(bound.rangeKey());
      limitColumn = layout.findColumn(bound.rangeLimit());
      OrderKey key = partition.order.getKeys().getLast();
      rangeOrder = new RowOrder(List.of(key.withValue(bound.rangeKey())));
    } else if (offset instanceof Long count) {
      long distance = Math.min(count, MAX_OFFSET);
      signedOffset = bound.kind() == Window.BoundKind.PRECEDING ? -distance : distance;
    }
  }

  /** Returns the index of the frame's first row, or the index after its last row. */
  long getPosition() {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> 0;
      case UNBOUNDED_FOLLOWING -> partition.getRowCount();
      case CURRENT_ROW, PRECEDING, FOLLOWING ->
          switch (unit) {
            case ROWS ->
                partition.clampCount(
                    Math.max(partition.rowIndex + signedOffset + (isEnd ? 1 : 0), 0));
            case GROUPS -> advanceToGroup();
            case RANGE -> rangeOrder == null ? advanceToGroup() : advanceToLimit(rangeOrder);
          };
    };
  }

  private long advanceToGroup() {
    if (signedOffset == 0) {
      return isEnd ? partition.getPeerEnd() : partition.peerStart;
    }
    long targetGroup = partition.peerGroupIndex + signedOffset + (isEnd ? 1 : 0);
    while (groupIndex < targetGroup && partition.hasRow(position)) {
      position = partition.findPeerEnd(position, reader);
      groupIndex++;
    }
    return position;
  }

  static boolean isNaN(@Nullable Object value) {
    return value instanceof Double number ? number.isNaN() : NonFiniteNumeric.NAN.equals(value);
  }

  private long advanceToLimit(RowOrder order) {
    Object limit = partition.row[limitColumn];
    if (isNaN(limit) && !isNaN(partition.row[keyColumn])) {
      // An infinite offset from the opposite infinity bounds no number, as in PostgreSQL.
      boolean isUpper = isEnd != order.getKeys().getFirst().isDescending();
      if (limit instanceof Double) {
        limit = isUpper ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
      } else {
        limit = isUpper ? NonFiniteNumeric.POSITIVE_INFINITY : NonFiniteNumeric.NEGATIVE_INFINITY;
      }
    }
    while (partition.hasRow(position)) {
      int comparison = order.compareValues(0, reader.getRow(position)[keyColumn], limit);
      if (isEnd ? comparison > 0 : comparison >= 0) {
        break;
      }
      position++;
    }
    return position;
  }
}
