package dev.quorate.sql.system;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Expr.LiteralKind;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.Types;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spells a constant as PostgreSQL prints it. Schema tools parse the text of a default. */
final class PrintedConstants {
  /** The types with several spellings of a value, whose input needs no clock or catalog. */
  private static final List<DataType> NORMALIZED_TYPES =
      List.of(
          Types.BOOL,
          Types.INT2,
          Types.INT4,
          Types.INT8,
          Types.FLOAT4,
          Types.FLOAT8,
          Types.NUMERIC,
          Types.BYTEA,
          Types.INTERVAL,
          Types.UUID,
          Types.INET,
          Types.CIDR,
          Types.JSONB);

  private PrintedConstants() {}

  /** Returns {@code tree} with each constant in its type's output format. */
  static <T> T normalizeAll(T tree, ExecutionContext context) {
    // A key that became a number would be an ordinal.
    boolean hasConstantKey =
        Trees.findAll(tree, Query.class).stream()
            .flatMap(PrintedConstants::listKeys)
            .anyMatch(
                key -> key instanceof Expr.Cast cast && cast.operand() instanceof Expr.Literal);
    return hasConstantKey
        ? tree
        : Trees.rewrite(
            tree, node -> node instanceof Expr value ? normalize(value, context) : node);
  }

  private static Stream<Expr> listKeys(Query query) {
    Stream<Expr> keys = query.orderBy().stream().map(SortKey::expression);
    return query.body() instanceof Query.Select select
        ? Stream.concat(
            keys,
            Stream.concat(
                select.distinctOn().stream(),
                select.groupBy().stream().flatMap(PrintedConstants::listGroupKeys)))
        : keys;
  }

  private static Stream<Expr> listGroupKeys(Expr key) {
    return key instanceof Expr.GroupingSet || key instanceof Expr.Row
        ? Trees.getChildren(key).stream().flatMap(PrintedConstants::listGroupKeys)
        : Stream.of(key);
  }

  /** Returns the type of a number that PostgreSQL prints in another way, or null. */
  private static @Nullable String findQuotedType(Expr.Literal literal) {
    if (literal.kind() == LiteralKind.DECIMAL) {
      return literal.text().matches("\\d+\\.\\d+") ? null : "numeric";
    }
    if (literal.kind() != LiteralKind.INTEGER) {
      return null;
    }
    BigInteger value = new BigInteger(literal.text());
    if (value.bitLength() < Integer.SIZE) {
      return value.signum() < 0 ? "int4" : null;
    }
    return value.bitLength() < Long.SIZE ? "int8" : "numeric";
  }

  private static Expr normalize(Expr expression, ExecutionContext context) {
    if (expression instanceof Expr.Literal literal) {
      String typeName = findQuotedType(literal);
      return typeName == null
          ? literal
          : normalize(
              new Expr.Cast(
                  new Expr.Literal(LiteralKind.STRING, literal.text(), literal.position()),
                  TypeName.ofBuiltin(typeName),
                  literal.position()),
              context);
    }
    if (expression instanceof Expr.Cast(Expr.Cast inner, TypeName outerType, _)
        && inner.operand() instanceof Expr.Literal
        && inner.type().equals(outerType)) {
      return inner;
    }
    if (!(expression instanceof Expr.Cast cast && cast.operand() instanceof Expr.Literal literal)) {
      return expression;
    }
    ExecutionContext source = context.forStoredExpressions();
    DataType namedType = source.createResolver().findType(cast.type().name());
    if (namedType == null || !NORMALIZED_TYPES.contains(namedType)) {
      return expression;
    }
    DataType type = cast.type().isArray() ? namedType.getArrayType() : namedType;
    List<Integer> modifiers = cast.type().modifiers();
    if (!modifiers.isEmpty() && !type.is(Types.INTERVAL)) {
      return expression;
    }
    // Any other cast converts a value, and can round it.
    if (literal.kind() != LiteralKind.STRING && literal.kind() != getLiteralKind(type)) {
      return expression;
    }
    String text;
    try {
      DataType inputType = modifiers.isEmpty() ? type : type.withModifiers(modifiers);
      Object value = inputType.parseText(literal.text(), source);
      if (value instanceof Interval interval && interval.microseconds() == Long.MIN_VALUE) {
        // PostgreSQL 15 rejects its own output for this value.
        return expression;
      }
      text = value instanceof Boolean ? value.toString() : type.formatText(value, context);
    } catch (SqlException _) {
      // An earlier release may have accepted the text, and a dump must not fail.
      return expression;
    }
    boolean isUnquoted =
        switch (getLiteralKind(type)) {
          case BOOLEAN -> true;
          case INTEGER -> !text.startsWith("-");
          case DECIMAL -> text.matches("\\d+\\.\\d+");
          case STRING, NULL -> false;
        };
    return isUnquoted
        ? new Expr.Literal(getLiteralKind(type), text, literal.position())
        : new Expr.Cast(
            new Expr.Literal(LiteralKind.STRING, text, literal.position()),
            cast.type(),
            cast.position());
  }

  private static LiteralKind getLiteralKind(DataType type) {
    if (type.is(Types.BOOL)) {
      return LiteralKind.BOOLEAN;
    }
    if (type.is(Types.INT4)) {
      return LiteralKind.INTEGER;
    }
    return type.is(Types.NUMERIC) ? LiteralKind.DECIMAL : LiteralKind.STRING;
  }
}
