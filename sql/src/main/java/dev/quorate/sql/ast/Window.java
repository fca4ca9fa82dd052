package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A window specification.
 *
 * @param baseName the window of the {@code WINDOW} clause that this one extends
 * @param isReference whether this is {@code OVER baseName}, without parentheses, which also takes
 *     that window's frame
 */
public record Window(
    @Nullable String baseName,
    boolean isReference,
    List<Expr> partitionBy,
    List<SortKey> orderBy,
    @Nullable Frame frame) {
  public enum FrameUnit {
    ROWS,
    RANGE,
    GROUPS
  }

  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  /** One end of a frame; {@code offset} is set for {@code PRECEDING} and {@code FOLLOWING}. */
  public record Bound(BoundKind kind, @Nullable Expr offset) {}

  /** A frame whose combination of bounds the parser has validated. */
  public record Frame(FrameUnit unit, Bound start, Bound end, Exclusion exclusion) {}
}
