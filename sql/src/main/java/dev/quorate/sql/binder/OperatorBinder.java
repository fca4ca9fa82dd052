package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Subplan;
import dev.quorate.sql.expression.ArrayCompare;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Case;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Not;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.Parameter;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.ResolvedFunction;
import dev.quorate.sql.planner.Subquery;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds operators, and the predicates that expand to them: BETWEEN, IN, ANY and row comparisons.
 */
final class OperatorBinder {
  /** Expansions repeat an operand, so nested ones grow exponentially without this limit. */
  private static final int MAX_REPEATED_NODE_COUNT = 10_000;

  private final Scope scope;
  private final ExpressionBinder expressions;
  private final FunctionRegistry functions;
  private final Coercions coercions;

  OperatorBinder(Scope scope, ExpressionBinder expressions) {
    this.scope = scope;
    this.expressions = expressions;
    this.functions = scope.statement.functions;
    this.coercions = scope.statement.coercions;
  }

  Scalar bindPrefix(Expr.Unary unary) {
    Scalar operand = expressions.bind(unary.operand());
    ResolvedFunction operator = functions.resolvePrefixOperator(unary.operator(), operand.type());
    return Call.create(Routine.of(operator), coercions.coerceArguments(List.of(operand), operator));
  }

  Scalar bindInfix(Expr.Binary binary) {
    if (binary.left() instanceof Expr.Row row) {
      if (binary.right() instanceof Expr.Row other) {
        return compareRows(
            binary.operator(), expressions.bindFields(row), expressions.bindFields(other));
      }
      if (binary.right() instanceof Expr.ScalarSubquery subquery) {
        SharedValues shared = new SharedValues(scope);
        return shared.prependTo(
            compareRows(
                binary.operator(),
                expressions.bindFields(row),
                Subqueries.bindRow(subquery.query(), scope, shared)));
      }
    }
    return applyOperator(
        binary.operator(), expressions.bind(binary.left()), expressions.bind(binary.right()));
  }

  Scalar applyOperator(String symbol, Scalar left, Scalar right) {
    recordOperand(left);
    recordOperand(right);
    ResolvedFunction operator = functions.resolveOperator(symbol, left.type(), right.type());
    Comparison comparison = operator.comparison();
    List<Scalar> operands =
        coercions.coerceArguments(
            comparison == null
                ? List.of(left, right)
                : List.of(coerceToVector(left, right.type()), coerceToVector(right, left.type())),
            operator);
    return comparison == null
        ? Call.create(Collations.createRoutine(operator, operands), operands)
        : new Compare(comparison, operands.get(0).type(), operands.get(0), operands.get(1));
  }

  /** A vector has the operators of arrays, but an untyped operand is in the vector's format. */
  private Scalar coerceToVector(Scalar operand, DataType otherType) {
    if (!isVector(otherType) || !operand.type().is(Types.UNKNOWN)) {
      return operand;
    }
    boolean keepsDomain =
        otherType.isDomain() && !(operand instanceof Parameter) && scope.keepsOperandDomain();
    if (keepsDomain && scope.statement.implicitCasts != null) {
      scope.statement.implicitCasts.recordArrayDomain(operand, otherType);
    }
    return coercions.coerceArgument(operand, keepsDomain ? otherType : otherType.getBaseType());
  }

  private static boolean isVector(DataType type) {
    return type.isArray() && !type.isSubarray();
  }

  Compare resolveEquality(Scalar left, Scalar right) {
    if (applyOperator("=", left, right) instanceof Compare equality) {
      return equality;
    }
    throw SqlException.unsupported(
        "matching type " + left.type().getDisplayName() + " with " + right.type().getDisplayName());
  }

  Scalar bindDistinctTest(Expr.IsDistinct expr) {
    List<Scalar> left;
    List<Scalar> right;
    if (expr.left() instanceof Expr.Row row && expr.right() instanceof Expr.Row other) {
      left = expressions.bindFields(row);
      right = expressions.bindFields(other);
      requireEqualWidth(left, right);
    } else {
      left = List.of(expressions.bind(expr.left()));
      right = List.of(expressions.bind(expr.right()));
      // A comparison with the NULL literal needs no equality operator. IS NULL differs for a row.
      Scalar operand = isNullLiteral(expr.left()) ? right.getFirst() : left.getFirst();
      if ((isNullLiteral(expr.left()) || isNullLiteral(expr.right()))
          && !operand.type().isRow()
          && !operand.type().is(Types.UNKNOWN)) {
        return new NullTest(operand, !expr.negated());
      }
    }
    List<Scalar> differences = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      differences.add(Constructs.createDistinctTest(resolveEquality(left.get(i), right.get(i))));
    }
    return expr.negated() ? new Not(Junction.or(differences)) : Junction.or(differences);
  }

  private static boolean isNullLiteral(Expr expr) {
    return expr instanceof Expr.Literal literal && literal.kind() == Expr.LiteralKind.NULL;
  }

  Scalar bindBetween(Expr.Between expr) {
    List<Scalar> operand = bindComparand(expr.operand());
    boolean isComposite =
        !(expr.operand() instanceof Expr.Row)
            && operand.size() == 1
            && operand.getFirst().type().isComposite();
    List<Scalar> lower = bindBound(expr.lower(), isComposite);
    List<Scalar> upper = bindBound(expr.upper(), isComposite);
    Scalar test = testRange(operand, lower, upper);
    if (expr.symmetric()) {
      test = Junction.or(List.of(test, testRange(operand, upper, lower)));
    }
    return expr.negated() ? new Not(test) : test;
  }

  /** A composite value is compared with a whole row, not with its fields. */
  private List<Scalar> bindBound(Expr bound, boolean isOperandComposite) {
    // An earlier release could not bind such a definition.
    return isOperandComposite
            && bound instanceof Expr.Row
            && scope.resolver.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5)
        ? requireRepeatable(List.of(expressions.bind(bound)))
        : bindComparand(bound);
  }

  private Scalar testRange(List<Scalar> operand, List<Scalar> lower, List<Scalar> upper) {
    return Junction.and(
        List.of(compareRows(">=", operand, lower), compareRows("<=", operand, upper)));
  }

  Scalar bindInList(Expr.InList expr) {
    List<Scalar> operand = bindComparand(expr.operand());
    String symbol = expr.negated() ? "<>" : "=";
    List<Scalar> tests = new ArrayList<>();
    if (expr.operand() instanceof Expr.Row) {
      for (Expr value : expr.values()) {
        tests.add(compareRows(symbol, operand, bindComparand(value)));
      }
      return Junction.create(expr.negated(), tests);
    }
    List<Scalar> values = expressions.bindAll(expr.values());
    // The values that read no column of this query level get a common type. Those that read no
    // column at all form one array, and the others are compared one by one.
    List<Scalar> commonValues = values.stream().filter(scope::readsOnlyOuterColumns).toList();
    DataType elementType =
        commonValues.size() > 1 ? findElementType(operand.getFirst(), commonValues) : null;
    List<Scalar> fixedValues =
        values.stream().filter(value -> Scalars.getSlots(value).isEmpty()).toList();
    if (elementType != null && !fixedValues.isEmpty()) {

      List<Scalar> elements =
          Scalars.mapAll(
              fixedValues, value -> coercions.coerce(value, elementType, CastContext.IMPLICIT));
      Scalar array = Constructs.createArray(elementType.getArrayType(), elements);
      if (scope.statement.implicitCasts != null) {
        scope.statement.implicitCasts.recordArrayList(
            expr,
            array,
            IntStream.range(0, values.size())
                .filter(index -> Scalars.getSlots(values.get(index)).isEmpty())
                .boxed()
                .collect(Collectors.toSet()));
      }
      tests.add(compareWithArray(symbol, expr.negated(), operand.getFirst(), array));
      values.removeIf(value -> Scalars.getSlots(value).isEmpty());
    }
    for (Scalar value : values) {
      Scalar typed =
          elementType != null && scope.readsOnlyOuterColumns(value)
              ? coercions.coerce(value, elementType, CastContext.IMPLICIT)
              : value;
      tests.add(applyOperator(symbol, operand.getFirst(), typed));
    }
    return Junction.create(expr.negated(), tests);
  }

  /** Returns the type of an array that can hold {@code values}, or null if there is none. */
  private static @Nullable DataType findElementType(Scalar operand, List<Scalar> values) {
    List<DataType> types = Scalars.getTypes(values);
    types.addFirst(operand.type());
    DataType type = Casts.findCommonType(types);
    return type == null || type.isArray() || type.is(Types.RECORD) || type.getArrayOid() == 0
        ? null
        : type;
  }

  Scalar bindQuantifiedArray(Expr.QuantifiedArray expr) {
    return compareWithArray(
        expr.operator(),
        expr.quantifier() == Expr.Quantifier.ALL,
        expressions.bind(expr.operand()),
        expressions.bind(expr.array()));
  }

  private void recordOperand(Scalar operand) {
    if (scope.statement.implicitCasts != null) {
      scope.statement.implicitCasts.recordOperand(operand);
    }
  }

  private Scalar compareWithArray(String symbol, boolean isAll, Scalar operand, Scalar array) {
    DataType arrayType = array.type();
    if (!arrayType.isArray() && !arrayType.is(Types.UNKNOWN)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    DataType elementType = arrayType.isArray() ? arrayType.getElementType() : arrayType;
    recordOperand(operand);
    ResolvedFunction operator = functions.resolveOperator(symbol, operand.type(), elementType);
    if (!operator.resultType().is(Types.BOOL)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
    }
    DataType rightType = operator.parameterTypes().get(1);
    if (rightType.isArray() && isVector(arrayType.isArray() ? elementType : operand.type())) {
      rightType = arrayType.isArray() ? elementType : operand.type();
    }
    if (rightType.isSubarray() || !(operator.implementation() instanceof Implementation.Binary)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "could not find array type for data type " + rightType.getDisplayName());
    }
    // Version 3 takes a nested array for a nonempty one.
    if (scope.statement.context.usesVersion3Results()
        && Simplifier.simplify(operand) instanceof Constant constant
        && constant.value() == null
        && elementType.is(rightType)
        && Constructs.isNestedArray(Simplifier.simplify(array))) {
      return new Constant(Types.BOOL, null);
    }
    return new ArrayCompare(
        Collations.createRoutine(operator, List.of(operand, array)),
        operator.comparison(),
        isAll,
        coercions.coerceArgument(
            coerceToVector(operand, rightType), operator.parameterTypes().get(0)),
        elementType.is(rightType)
            ? array
            : coercions.coerceArgument(array, rightType.getArrayType()),
        false);
  }

  Scalar bindQuantifiedSubquery(Expr.QuantifiedSubquery expr) {
    SharedValues shared = new SharedValues(scope);
    List<Scalar> operand = Scalars.mapAll(bindComparand(expr.operand()), shared::shareValue);
    BoundQuery query = Subqueries.bindQuery(expr.query(), scope);
    if (operand.size() != query.columns().size()) {
      String amount = operand.size() < query.columns().size() ? "many" : "few";
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery has too " + amount + " columns");
    }
    BoundQuery rows = QueryBinder.materializeColumns(query, scope);
    Scalar test =
        coercions.coerceOperand(
            compareRows(expr.operator(), operand, rows.getValues()), Types.BOOL, "ANY/ALL");
    // As in PostgreSQL, the operand is evaluated for each comparison or probe, so not without rows.
    boolean isAny = expr.quantifier() == Expr.Quantifier.ANY;
    Scalar value = shared.prependTo(isAny ? test : new Not(test));
    Scalar any = new Subquery(Subplan.Kind.ANY, Types.BOOL, rows.node(), value);
    return isAny ? any : new Not(any);
  }

  /** Binds the fields of a row, or one value, for a comparison that may repeat them. */
  private List<Scalar> bindComparand(Expr expr) {
    return requireRepeatable(
        expr instanceof Expr.Row row
            ? expressions.bindFields(row)
            : List.of(expressions.bind(expr)));
  }

  private static List<Scalar> requireRepeatable(List<Scalar> operands) {
    for (Scalar operand : operands) {
      if (Scalars.hasMoreNodes(operand, MAX_REPEATED_NODE_COUNT)) {
        throw new SqlException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "an operand of BETWEEN, IN or a row comparison has more than %d nodes"
                .formatted(MAX_REPEATED_NODE_COUNT));
      }
    }
    return operands;
  }

  /**
   * Expands a row comparison. {@code (a, b) < (c, d)} becomes {@code a <= c AND (a < c OR b < d)},
   * whose first conjunct an index can serve.
   */
  private Scalar compareRows(String symbol, List<Scalar> left, List<Scalar> right) {
    requireEqualWidth(left, right);
    int last = left.size() - 1;
    if (symbol.equals("=") || symbol.equals("<>") || last == 0) {
      List<Scalar> tests = new ArrayList<>();
      for (int i = 0; i <= last; i++) {
        tests.add(applyOperator(symbol, left.get(i), right.get(i)));
      }
      return Junction.create(symbol.equals("="), tests);
    }
    if (!Set.of("<", "<=", ">", ">=").contains(symbol)) {
      throw SqlException.unsupported("row comparison operator " + symbol);
    }
    requireRepeatable(left);
    requireRepeatable(right);
    String strictSymbol = symbol.substring(0, 1);
    Scalar test = applyOperator(symbol, left.get(last), right.get(last));
    for (int i = last - 1; i >= 0; i--) {
      Scalar decides = applyOperator(strictSymbol, left.get(i), right.get(i));
      if (decides instanceof Compare compare && Scalars.isVolatile(compare)) {
        test = compareOnce(compare, test);
        continue;
      }
      Scalar admits = applyOperator(strictSymbol + "=", left.get(i), right.get(i));
      test = Junction.and(List.of(admits, Junction.or(List.of(decides, test))));
    }
    return test;
  }

  /** Returns the strict {@code comparison}, or {@code tieBreaker} if its operands are equal. */
  private static Scalar compareOnce(Compare comparison, Scalar tieBreaker) {
    List<Scalar> branches = new ArrayList<>();
    for (int sign = -1; sign <= 1; sign++) {
      branches.add(new Constant(Types.INT4, (long) sign));
      branches.add(
          sign == 0 ? tieBreaker : new Constant(Types.BOOL, comparison.comparison().test(sign)));
    }
    return new Case(
        Types.BOOL,
        Constructs.createOrdering(comparison),
        branches,
        new Constant(Types.BOOL, null));
  }

  private static void requireEqualWidth(List<Scalar> left, List<Scalar> right) {
    if (left.size() != right.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    if (left.isEmpty()) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cannot compare rows of zero length");
    }
  }
}
