package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Case;
import dev.quorate.sql.expression.Coalesce;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Not;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.Parameter;
import dev.quorate.sql.expression.Relabel;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one clause. */
final class ExpressionBinder {
  /** Nested CASE expressions that repeat their operands grow exponentially without this limit. */
  private static final int MAX_REPEATED_OPERAND_NODES = 1_000;

  private final Scope scope;
  private final Coercions coercions;
  private final OperatorBinder operators;

  ExpressionBinder(Scope scope) {
    this.scope = scope;
    this.coercions = scope.statement.coercions;
    this.operators = new OperatorBinder(scope, this);
  }

  ExpressionBinder(Scope scope, Clause clause) {
    this(scope.withClause(clause));
  }

  /** Binds {@code expr}. A quoted literal, NULL or an untyped parameter has the unknown type. */
  Scalar bind(Expr expr) {
    scope.statement.countExpression();
    try {
      recordNames(expr, false);
      Scalar value = bindNode(expr);
      BindingTrace trace = scope.statement.findTrace();
      if (trace != null) {
        trace.recordType(value.type());
      }
      ImplicitCasts casts = scope.statement.implicitCasts;
      return casts == null ? value : casts.recordValue(expr, value);
    } catch (SqlException e) {
      throw expr.position().attachTo(e);
    }
  }

  List<Scalar> bindAll(List<Expr> exprs) {
    List<Scalar> bound = new ArrayList<>(exprs.size());
    for (Expr expr : exprs) {
      bound.add(bind(expr));
    }
    return bound;
  }

  /** Binds the argument of a {@code construct} that needs a value of {@code type}. */
  Scalar bindOperand(Expr expr, DataType type, String construct) {
    try {
      return coercions.coerceOperand(bind(expr), type, construct);
    } catch (SqlException e) {
      throw expr.position().attachTo(e);
    }
  }

  Scalar bindCondition(Expr expr, String construct) {
    return bindOperand(expr, Types.BOOL, construct);
  }

  /** Binds an element of a select list or of a row, which a star expands to several columns. */
  List<BoundColumn> bindColumns(Expr expr) {
    return bindColumns(expr, false);
  }

  /** With {@code isLastOutput}, no value follows {@code expr} that a new column would shift. */
  List<BoundColumn> bindColumns(Expr expr, boolean isLastOutput) {
    List<BoundColumn> columns = expandColumns(expr);
    BindingTrace trace = scope.statement.findTrace();
    // A view's stars keep their columns.
    if (trace != null && expr.expandsInList() && scope.resolver.isForStandardBody()) {
      trace.recordExpansion(expr, columns, isLastOutput, scope);
    }
    return columns;
  }

  private List<BoundColumn> expandColumns(Expr expr) {
    try {
      recordNames(expr, true);
      return switch (expr) {
        case Expr.Star star -> {
          Scalar row = VariableReferences.findVariable(scope, star.qualifier(), true);
          yield row == null ? scope.expandStar(star.qualifier()) : expandFields(row);
        }
        case Expr.ColumnRef reference -> List.of(resolveColumn(reference));
        case Expr.FieldSelect select when select.field() == null -> {
          List<BoundColumn> fields = expandFields(requireRecord(bind(select.operand()), "*"));
          if (scope.statement.resolvedNames != null) {
            scope.statement.resolvedNames.recordPositionalUse(fields);
          }
          yield fields;
        }
        default -> List.of(BoundColumn.of(ColumnNames.deriveName(expr), bind(expr)));
      };
    } catch (SqlException e) {
      throw expr.position().attachTo(e);
    }
  }

  private BoundColumn resolveColumn(Expr.ColumnRef reference) {
    Scalar variable = VariableReferences.findVariable(scope, reference.names(), false);
    BoundColumn column =
        variable == null
            ? scope.resolveColumn(reference.names())
            : BoundColumn.of(reference.getColumnName(), variable);
    BindingTrace trace = scope.statement.findTrace();
    if (trace != null) {
      trace.recordType(column.value().type());
      if (variable == null) {
        trace.recordColumn(reference, column, scope);
      } else {
        trace.recordParameter(reference);
      }
    }
    return column;
  }

  private void recordNames(Expr expr, boolean expandsStar) {
    if (scope.statement.resolvedNames != null) {
      scope.statement.resolvedNames.recordExpression(expr, expandsStar, scope);
    }
  }

  static List<BoundColumn> expandFields(Scalar row) {
    List<BoundColumn> columns = new ArrayList<>();
    for (DataType.Field field : row.type().getFields()) {
      columns.add(BoundColumn.of(field.name(), Constructs.createFieldAccess(row, columns.size())));
    }
    return columns;
  }

  List<Scalar> bindFields(Expr.Row row) {
    List<Scalar> fields = new ArrayList<>();
    row.fields().forEach(field -> fields.addAll(BoundColumn.getValues(bindColumns(field))));
    return fields;
  }

  private Scalar bindNode(Expr expr) {
    return switch (expr) {
      case Expr.Literal literal -> bindLiteral(literal);
      case Expr.Parameter(int number, Position position) -> {
        scope.statement.domainParameters.recordReference(number - 1, position.offset());
        yield scope.statement.bindParameter(number - 1);
      }
      case Expr.ColumnRef reference -> resolveColumn(reference).value();
      case Expr.Star star -> bindWholeRow(star);
      case Expr.FieldSelect select -> bindFieldSelect(select);
      case Expr.Subscript _, Expr.Slice _ ->
          new SubscriptBinder(scope.statement, this).bindSubscripts(expr);
      case Expr.Unary unary -> operators.bindPrefix(unary);
      case Expr.Binary binary -> operators.bindInfix(binary);
      case Expr.And and -> Junction.and(bindConditions(and.operands(), "AND"));
      case Expr.Or or -> Junction.or(bindConditions(or.operands(), "OR"));
      case Expr.Not not -> new Not(bindCondition(not.operand(), "NOT"));
      case Expr.Is is -> bindIs(is);
      case Expr.IsDistinct distinct -> operators.bindDistinctTest(distinct);
      case Expr.Between between -> operators.bindBetween(between);
      case Expr.InList in -> operators.bindInList(in);
      case Expr.QuantifiedArray quantified -> operators.bindQuantifiedArray(quantified);
      case Expr.QuantifiedSubquery quantified ->
          bindSubquery(expr, () -> operators.bindQuantifiedSubquery(quantified));
      case Expr.ScalarSubquery subquery ->
          bindSubquery(expr, () -> Subqueries.bindScalar(subquery.query(), scope));
      case Expr.Exists exists ->
          bindSubquery(expr, () -> Subqueries.bindExists(exists.query(), scope));
      case Expr.ArraySubquery subquery ->
          bindSubquery(expr, () -> Subqueries.bindArray(subquery.query(), scope));
      case Expr.ArrayConstructor array -> bindArray(array, null);
      case Expr.Row row -> coercions.createRow(bindFields(row));
      case Expr.Cast cast -> bindCast(cast);
      case Expr.Collate collate -> bindCollate(collate);
      case Expr.Case caseExpr -> bindCase(caseExpr);
      case Expr.Conditional conditional -> bindConditional(conditional);
      case Expr.ValueFunction function -> new FunctionBinder(scope, this).bindKeyword(function);
      case Expr.Grouping grouping -> new FunctionBinder(scope, this).bindGrouping(grouping);
      case Expr.GroupingSet _ ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "a grouping set is allowed only in GROUP BY");
      case Expr.FunctionCall call -> new FunctionBinder(scope, this).bindCall(call);
      case Expr.NamedArgument _ ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "a named argument is not allowed here");
      case Expr.Default _ ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
    };
  }

  /**
   * A bound subquery equals only itself, so a key reuses that of the select list or of another key.
   */
  private Scalar bindSubquery(Expr expr, Supplier<Scalar> binding) {
    Map<Expr, Scalar> selected = scope.level.selectedSubqueries;
    boolean isKey = scope.clause == Clause.GROUP_BY || scope.clause == Clause.ORDER_BY;
    Scalar bound = isKey ? selected.get(expr) : null;
    if (bound == null) {
      bound = binding.get();
      if (isKey || scope.clause == Clause.SELECT) {
        selected.putIfAbsent(expr, bound);
      }
      scope.level.subquerySyntax.put(bound, expr);
    } else if (scope.statement.resolvedNames != null) {
      var _ = binding.get();
    } else {
      scope.statement.literals.recordRepetition(expr, selected.keySet());
    }
    return bound;
  }

  private List<Scalar> bindConditions(List<Expr> operands, String construct) {
    List<Scalar> conditions = new ArrayList<>(operands.size());
    for (Expr operand : operands) {
      conditions.add(bindCondition(operand, construct));
    }
    return conditions;
  }

  private static Scalar bindLiteral(Expr.Literal literal) {
    String text = literal.text();
    return switch (literal.kind()) {
      case NULL -> new Constant(Types.UNKNOWN, null);
      case STRING -> new Constant(Types.UNKNOWN, text);
      case BOOLEAN -> Boolean.parseBoolean(text) ? Constant.TRUE : Constant.FALSE;
      case DECIMAL -> bindNumeric(text);
      case INTEGER -> {
        try {
          long value = Long.parseLong(text);
          yield new Constant(value == (int) value ? Types.INT4 : Types.INT8, value);
        } catch (NumberFormatException _) {
          yield bindNumeric(text);
        }
      }
    };
  }

  private static Scalar bindNumeric(String text) {
    return new Constant(Types.NUMERIC, Types.NUMERIC.parseText(text, TypeContext.DEFAULT));
  }

  private Scalar bindWholeRow(Expr.Star star) {
    if (star.qualifier().isEmpty()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "syntax error at or near \"*\"");
    }
    Scalar variable = VariableReferences.findVariable(scope, star.qualifier(), true);
    return variable != null ? variable : scope.bindWholeRow(scope.resolveSource(star.qualifier()));
  }

  /**
   * Binds {@code expr} for a cast to {@code target}. A row constructor passes the field types on,
   * so that its parameters get them.
   */
  Scalar bindForCast(Expr expr, DataType target, CastContext context) {
    if (!(expr instanceof Expr.Row row)
        || !target.isComposite()
        || row.fields().size() != target.getFields().size()
        || row.fields().stream().anyMatch(Expr::expandsInList)) {
      return bind(expr);
    }
    List<Scalar> fields = new ArrayList<>();
    for (Expr field : row.fields()) {
      fields.add(bindForCast(field, target.getFields().get(fields.size()).type(), context));
    }
    return coercions.coerceFields(fields, target, context);
  }

  private Scalar bindFieldSelect(Expr.FieldSelect select) {
    String name = select.field();
    if (name == null) {
      throw SqlException.unsupported("row expansion via \"*\" in an expression");
    }
    Scalar row = requireRecord(bind(select.operand()), name);
    int index = row.type().findField(name);
    if (index >= 0) {
      BindingTrace trace = scope.statement.findTrace();
      if (trace != null) {
        trace.recordField(row.type(), index, scope.resolver.getCatalog());
      }
      return Constructs.createFieldAccess(row, index);
    }
    throw new SqlException(
        SqlState.UNDEFINED_COLUMN,
        row.type().isComposite()
            ? "column \"" + name + "\" not found in data type " + row.type().getDisplayName()
            : "could not identify column \"" + name + "\" in record data type");
  }

  private static Scalar requireRecord(Scalar value, String fieldName) {
    if (!value.type().isRow()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "column notation .%s applied to type %s, which is not a composite type"
              .formatted(fieldName, value.type().getDisplayName()));
    }
    return value;
  }

  private Scalar bindIs(Expr.Is is) {
    if (is.kind() == Expr.IsKind.NULL) {
      return new NullTest(bind(is.operand()), is.negated());
    }
    Scalar operand = bindCondition(is.operand(), (is.negated() ? "IS NOT " : "IS ") + is.kind());
    if (is.kind() == Expr.IsKind.UNKNOWN) {
      return new NullTest(operand, is.negated());
    }
    Scalar tested = is.kind() == Expr.IsKind.TRUE ? operand : new Not(operand);
    Scalar test = new Coalesce(Types.BOOL, List.of(tested, Constant.FALSE));
    return is.negated() ? new Not(test) : test;
  }

  /** Binds {@code ARRAY[...]}; an enclosing cast supplies {@code castType} to the elements. */
  private Scalar bindArray(Expr.ArrayConstructor array, @Nullable DataType castType) {
    List<Scalar> elements = new ArrayList<>();
    for (Expr element : array.elements()) {
      elements.add(
          element instanceof Expr.ArrayConstructor nested
              ? bindArray(nested, castType)
              : castType == null
                  ? bind(element)
                  : bindForCast(element, castType.getElementType(), CastContext.EXPLICIT));
    }
    if (castType != null) {
      boolean isNested =
          !castType.getElementType().isArray()
              && elements.stream().anyMatch(element -> element.type().isSubarray());
      DataType elementType = isNested ? castType : castType.getElementType();
      return Constructs.createArray(
          castType,
          Scalars.mapAll(
              elements, item -> coercions.coerce(item, elementType, CastContext.EXPLICIT)));
    }
    if (elements.isEmpty()) {
      throw new SqlException(
              SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array")
          .with(
              SqlException.Field.HINT,
              "Explicitly cast to the desired type, for example ARRAY[]::integer[].");
    }
    List<Scalar> unified = coercions.unify(elements, "ARRAY");
    return Constructs.createArray(unified.getFirst().type().getArrayType(), unified);
  }

  private Scalar bindCast(Expr.Cast cast) {
    if (cast.operand() instanceof Expr.Star star && namesOwnRowType(star, cast.type())) {
      return bind(star);
    }
    DataType type = scope.resolver.resolveType(cast.type());
    if (type.needsVersion4()
        && !scope.statement.context.getBindingVersion().isAtLeast(ClusterVersion.V4)) {
      throw SqlException.unsupported("type " + type.getDisplayName() + " before cluster version 4");
    }
    Scalar operand =
        type.isArray() && cast.operand() instanceof Expr.ArrayConstructor array
            ? bindArray(array, type.getBaseType())
            : bindForCast(cast.operand(), type, CastContext.EXPLICIT);
    return coercions.coerce(operand, type, CastContext.EXPLICIT);
  }

  /** Returns whether {@code type} names the relation of {@code star}, as in pg_dump's t.*::t. */
  private boolean namesOwnRowType(Expr.Star star, TypeName type) {
    if (star.qualifier().isEmpty()
        || type.isArray()
        || !(scope.resolver.findTypeDefinition(type.name()) instanceof Relation named)) {
      return false;
    }
    Relation relation = scope.resolveSource(star.qualifier()).relation();
    return relation != null && relation.oid() == named.oid();
  }

  private Scalar bindCollate(Expr.Collate collate) {
    Scalar operand = bind(collate.operand());
    DataType type = operand.type();
    if (!type.isCollatable() && !type.is(Types.UNKNOWN)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + type.getDisplayName());
    }
    Scalar typed = operand instanceof Parameter ? coercions.resolveUnknown(operand) : operand;
    return new Relabel(
        typed.type().withCollation(Collation.resolve(collate.collation().name())), typed);
  }

  private Scalar bindCase(Expr.Case expr) {
    int setCallCount = scope.level.setCalls.size();
    Scalar operand = expr.operand() == null ? null : coercions.resolveUnknown(bind(expr.operand()));
    List<Scalar> tests = new ArrayList<>();
    List<Scalar> results = new ArrayList<>();
    for (Expr.When branch : expr.branches()) {
      tests.add(
          operand == null
              ? bindCondition(branch.condition(), "CASE/WHEN")
              : operators.resolveEquality(operand, bind(branch.condition())));
      results.add(bind(branch.result()));
    }
    Expr fallback = expr.elseResult();
    results.addFirst(fallback == null ? new Constant(Types.UNKNOWN, null) : bind(fallback));
    results = coercions.unify(results, "CASE");
    if (operand != null) {
      operand = extractCaseOperand(operand, tests);
    }
    List<Scalar> branches = new ArrayList<>();
    for (int i = 0; i < tests.size(); i++) {
      branches.add(tests.get(i));
      branches.add(results.get(i + 1));
    }
    rejectSetCallsSince(setCallCount, "CASE");
    return new Case(results.getFirst().type(), operand, branches, results.getFirst());
  }

  /**
   * Replaces the {@code equalities} of a simple CASE by their right operands, and returns what to
   * compare those with. If they cast {@code operand} differently, it keeps them and returns null,
   * unless the operand cannot be repeated.
   */
  private @Nullable Scalar extractCaseOperand(Scalar operand, List<Scalar> equalities) {
    Scalar common = equalities.getFirst().getChildren().getFirst();
    List<Scalar> values = Scalars.mapAll(equalities, equality -> equality.getChildren().getLast());
    if (!equalities.stream()
        .map(equality -> equality.getChildren().getFirst().type())
        .allMatch(common.type()::is)) {
      if (!Scalars.isVolatile(operand)
          && !Scalars.hasMoreNodes(operand, MAX_REPEATED_OPERAND_NODES)) {
        return null;
      }
      values.addFirst(operand);
      values = coercions.unify(values, "CASE/WHEN");
      common = values.removeFirst();
    }
    Collections.copy(equalities, values);
    return common;
  }

  /** PostgreSQL compares dates and timestamps without a cast, so the result keeps its type. */
  private Scalar bindNullIf(Expr.Conditional expr, Scalar value, Scalar other) {
    Compare equality = operators.resolveEquality(value, other);
    DataType castType = null;
    if ((value.type().is(Types.DATE) || value.type().is(Types.TIMESTAMP))
        && equality.left() instanceof Call cast
        && !cast.type().is(value.type())) {
      ExecutionContext context = scope.statement.context;
      if (context.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V3)) {
        return retainDomain(Constructs.createNullIfBeforeCast(cast, equality.right()));
      }
      // The upgrade writes the cast into the stored definition, which expects its type.
      castType = cast.type();
    }
    scope.statement.nullIfCasts.recordCall(expr, castType);
    return retainDomain(Constructs.createNullIf(equality));
  }

  /** See {@link Scope#keepsOperandDomain}. The domain of {@code nullIf} selects overloads. */
  private Scalar retainDomain(Scalar nullIf) {
    DataType operandType = nullIf.getChildren().getFirst().type();
    if (!operandType.isDomain() || !scope.keepsOperandDomain()) {
      return nullIf;
    }
    scope.statement.hasDomainNullIf = true;
    return new Relabel(operandType, nullIf);
  }

  private Scalar bindConditional(Expr.Conditional expr) {
    int setCallCount = scope.level.setCalls.size();
    List<Scalar> arguments = bindAll(expr.arguments());
    if (expr.kind() == Expr.ConditionalKind.NULLIF) {
      return bindNullIf(expr, arguments.get(0), arguments.get(1));
    }
    List<Scalar> operands = coercions.unify(arguments, expr.kind().name());
    DataType type = operands.getFirst().type();
    if (expr.kind() == Expr.ConditionalKind.COALESCE) {
      rejectSetCallsSince(setCallCount, "COALESCE");
      return new Coalesce(type, operands);
    }
    coercions.resolveKey(operands.getFirst(), "ordering");
    return Constructs.createExtremum(expr.kind() == Expr.ConditionalKind.GREATEST, type, operands);
  }

  private void rejectSetCallsSince(int setCallCount, String construct) {
    if (scope.level.setCalls.size() > setCallCount) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "set-returning functions are not allowed in " + construct);
    }
  }
}
