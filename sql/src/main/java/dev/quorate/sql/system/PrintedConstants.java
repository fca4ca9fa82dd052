package dev.quorate.sql.system;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Expr.LiteralKind;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.Types;
import java.util.List;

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

  /** Returns the stored {@code expression}, in its type's output format if it is a constant. */
  static Expr normalize(Expr expression, ExecutionContext context) {
    if (expression instanceof Expr.Literal literal
        && literal.kind() == LiteralKind.DECIMAL
        && !literal.text().matches("-?\\d+\\.\\d+")) {
      return normalize(
          new Expr.Cast(literal, TypeName.ofBuiltin("numeric"), literal.position()), context);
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
