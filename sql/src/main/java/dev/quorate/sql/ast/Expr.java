package dev.quorate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value expression.
 *
 * <p>As in PostgreSQL, special syntax is a {@link FunctionCall} in {@code pg_catalog}: {@code
 * EXTRACT} is {@code extract('field', x)}; {@code SUBSTRING}, {@code OVERLAY} and {@code POSITION}
 * take positional arguments ({@code position(string, substring)}); {@code TRIM} is {@code btrim},
 * {@code ltrim} or {@code rtrim}; {@code x AT TIME ZONE z} is {@code timezone(z, x)}; {@code
 * OVERLAPS} is {@code overlaps(a, b, c, d)}. {@code LIKE} and {@code ILIKE} are the operators
 * {@code ~~}, {@code !~~}, {@code ~~*} and {@code !~~*}, whose right operand is {@code
 * like_escape(pattern, escape)} if there is an {@code ESCAPE}. {@code SIMILAR TO} is {@code ~} or
 * {@code !~} over {@code similar_to_escape(pattern[, escape])}. {@code date '2027-01-01'} is a
 * {@link Cast}, and {@code !=} is {@code <>}.
 */
public sealed interface Expr {
  Position position();

  /**
   * Returns whether this is {@code t.*} or {@code (row).*}, which a list expands to its columns.
   */
  default boolean expandsInList() {
    return this instanceof Star || (this instanceof FieldSelect select && select.field() == null);
  }

  enum LiteralKind {
    /** Digits with an optional minus sign, of any magnitude. */
    INTEGER,
    /** A number with a decimal point or an exponent, and an optional minus sign. */
    DECIMAL,
    /** A quoted string, of unknown type, with its escapes decoded. */
    STRING,
    /** The text is {@code true} or {@code false}. */
    BOOLEAN,
    /** The text is empty. */
    NULL
  }

  record Literal(LiteralKind kind, String text, Position position) implements Expr {}

  /** {@code $number}, counted from 1. */
  record Parameter(int number, Position position) implements Expr {}

  /** {@code column}, {@code table.column} or {@code schema.table.column}; or a whole row. */
  record ColumnRef(List<String> names, Position position) implements Expr {
    public String getColumnName() {
      return names.getLast();
    }
  }

  /** {@code *}, {@code table.*} or {@code schema.table.*}. */
  record Star(List<String> qualifier, Position position) implements Expr {}

  /** {@code (operand).field}, or {@code (operand).*} if {@code field} is null. */
  record FieldSelect(Expr operand, @Nullable String field, Position position) implements Expr {}

  /** {@code operand[index]}. */
  record Subscript(Expr operand, Expr index, Position position) implements Expr {}

  /** {@code operand[lower:upper]}. */
  record Slice(Expr operand, @Nullable Expr lower, @Nullable Expr upper, Position position)
      implements Expr {}

  /** A prefix operator. A minus sign before a number is part of the {@link Literal} instead. */
  record Unary(String operator, Expr operand, Position position) implements Expr {}

  /** An infix operator, comparisons included. {@code OPERATOR(pg_catalog.=)} is {@code =}. */
  record Binary(String operator, Expr left, Expr right, Position position) implements Expr {}

  /** Two or more operands; a chain is flattened. */
  record And(List<Expr> operands, Position position) implements Expr {}

  /** Two or more operands; a chain is flattened. */
  record Or(List<Expr> operands, Position position) implements Expr {}

  record Not(Expr operand, Position position) implements Expr {}

  enum IsKind {
    NULL,
    TRUE,
    FALSE,
    UNKNOWN
  }

  /** {@code operand IS [NOT] kind}. */
  record Is(Expr operand, IsKind kind, boolean negated, Position position) implements Expr {}

  /** {@code left IS [NOT] DISTINCT FROM right}. */
  record IsDistinct(Expr left, Expr right, boolean negated, Position position) implements Expr {}

  record Between(
      Expr operand, Expr lower, Expr upper, boolean negated, boolean symmetric, Position position)
      implements Expr {}

  record InList(Expr operand, List<Expr> values, boolean negated, Position position)
      implements Expr {}

  enum Quantifier {
    ANY,
    ALL
  }

  /** {@code operand operator ANY|ALL (array)}. */
  record QuantifiedArray(
      Expr operand, String operator, Quantifier quantifier, Expr array, Position position)
      implements Expr {}

  /**
   * {@code operand operator ANY|ALL (query)}. {@code IN (query)} is {@code = ANY}, and {@code NOT
   * IN (query)} is a {@link Not} of that. {@code operand} is a {@link Row} for several columns.
   */
  record QuantifiedSubquery(
      Expr operand, String operator, Quantifier quantifier, Query query, Position position)
      implements Expr {}

  record ScalarSubquery(Query query, Position position) implements Expr {}

  record Exists(Query query, Position position) implements Expr {}

  /** {@code ARRAY(query)}. */
  record ArraySubquery(Query query, Position position) implements Expr {}

  /** {@code ARRAY[elements]}; a nested {@code [...]} is another constructor. */
  record ArrayConstructor(List<Expr> elements, Position position) implements Expr {}

  /** {@code ROW(fields)} or {@code (a, b, ...)}. */
  record Row(List<Expr> fields, Position position) implements Expr {}

  record Cast(Expr operand, TypeName type, Position position) implements Expr {}

  record Collate(Expr operand, QualifiedName collation, Position position) implements Expr {}

  record When(Expr condition, Expr result) {}

  /** {@code CASE [operand] WHEN ... [ELSE elseResult] END}. */
  record Case(
      @Nullable Expr operand, List<When> branches, @Nullable Expr elseResult, Position position)
      implements Expr {}

  enum ConditionalKind {
    COALESCE,
    NULLIF,
    GREATEST,
    LEAST
  }

  /** The constructs that look like functions but unify the types of their arguments. */
  record Conditional(ConditionalKind kind, List<Expr> arguments, Position position)
      implements Expr {}

  /** The lower-case name of each constant is its keyword, and its default column name. */
  enum ValueFunctionKind {
    CURRENT_DATE,
    CURRENT_TIME,
    CURRENT_TIMESTAMP,
    LOCALTIME,
    LOCALTIMESTAMP,
    CURRENT_USER,
    CURRENT_ROLE,
    USER,
    SESSION_USER,
    CURRENT_CATALOG,
    CURRENT_SCHEMA
  }

  /** A function that is written as a keyword; {@code precision} is -1 if absent. */
  record ValueFunction(ValueFunctionKind kind, int precision, Position position) implements Expr {}

  /**
   * A call of a scalar, aggregate, window or set-returning function.
   *
   * @param star whether the call is {@code name(*)}; {@code arguments} is then empty
   * @param variadic whether the last argument is marked {@code VARIADIC}
   * @param withinGroup whether {@code orderBy} was written as {@code WITHIN GROUP (ORDER BY ...)}
   */
  record FunctionCall(
      QualifiedName name,
      List<Expr> arguments,
      boolean star,
      boolean distinct,
      boolean variadic,
      List<SortKey> orderBy,
      boolean withinGroup,
      @Nullable Expr filter,
      @Nullable Window over,
      Position position)
      implements Expr {
    public FunctionCall withName(QualifiedName newName) {
      return withTarget(newName, arguments);
    }

    public FunctionCall withTarget(QualifiedName newName, List<Expr> newArguments) {
      return new FunctionCall(
          newName,
          newArguments,
          star,
          distinct,
          variadic,
          orderBy,
          withinGroup,
          filter,
          over,
          position);
    }

    /** Returns a call with no aggregate or window clauses. */
    public static FunctionCall of(QualifiedName name, List<Expr> arguments) {
      return new FunctionCall(
          name, arguments, false, false, false, List.of(), false, null, null, name.position());
    }
  }

  /** {@code name => value}; it occurs only as an argument of a {@link FunctionCall}. */
  record NamedArgument(String name, Expr value, Position position) implements Expr {}

  /** {@code DEFAULT}. It parses anywhere, and is valid only as a value that is assigned. */
  record Default(Position position) implements Expr {}

  enum GroupingKind {
    ROLLUP,
    CUBE,
    SETS
  }

  /**
   * An element of {@code GROUP BY}. {@code GROUP BY ()} is {@code GROUPING SETS (())}.
   *
   * @param elements expressions, parenthesized lists as {@link Row}s, and, within {@code SETS},
   *     empty rows and further grouping sets
   */
  record GroupingSet(GroupingKind kind, List<Expr> elements, Position position) implements Expr {}

  /** {@code GROUPING(arguments)}. */
  record Grouping(List<Expr> arguments, Position position) implements Expr {}
}
