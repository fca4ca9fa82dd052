package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code SELECT}, {@code VALUES} or a set operation, with the clauses that apply to its result.
 * {@code TABLE t} is {@code SELECT * FROM t}, and {@code LIMIT ALL} is no limit.
 */
public record Query(
    @Nullable With with,
    Body body,
    List<SortKey> orderBy,
    @Nullable Expr limit,
    @Nullable Expr offset,
    boolean withTies,
    List<Locking> locking)
    implements DataStatement {
  /** Returns {@code body} with no other clause. */
  public static Query of(Body body) {
    return new Query(null, body, List.of(), null, null, false, List.of());
  }

  public sealed interface Body {}

  /**
   * One {@code SELECT}.
   *
   * @param distinct true for both {@code DISTINCT} and {@code DISTINCT ON}
   */
  public record Select(
      boolean distinct,
      List<Expr> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable Expr where,
      List<Expr> groupBy,
      @Nullable Expr having,
      List<NamedWindow> windows)
      implements Body {}

  public record Values(List<List<Expr>> rows) implements Body {}

  public enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  public record SetOperation(SetOperator operator, boolean all, Query left, Query right)
      implements Body {}

  public record NamedWindow(String name, Window window) {}

  public enum LockStrength {
    KEY_SHARE,
    SHARE,
    NO_KEY_UPDATE,
    UPDATE
  }

  public enum WaitPolicy {
    WAIT,
    NOWAIT,
    SKIP_LOCKED
  }

  /** {@code FOR strength [OF tables] [waitPolicy]}; an empty {@code tables} means all. */
  public record Locking(LockStrength strength, List<QualifiedName> tables, WaitPolicy waitPolicy) {}
}
