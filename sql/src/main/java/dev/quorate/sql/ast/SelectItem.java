package dev.quorate.sql.ast;

import org.jspecify.annotations.Nullable;

/** An element of a select list or of {@code RETURNING}; it may be an {@link Expr.Star}. */
public record SelectItem(Expr expression, @Nullable String alias) {}
