package dev.quorate.sql.ast;

/**
 * An element of {@code ORDER BY} or of an index; a plain column is an {@link Expr.ColumnRef}.
 *
 * @param nullsFirst as written, or else equal to {@code descending}
 */
public record SortKey(Expr expression, boolean descending, boolean nullsFirst) {}
