package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Query;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Subplan;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.planner.Subquery;
import dev.quorate.sql.planner.UnusedOutputs;
import java.util.List;

/** Binds the subqueries that appear in expressions. */
final class Subqueries {
  private Subqueries() {}

  /** As in PostgreSQL, an unused output of a derived table does not repeat a side effect. */
  static BoundQuery bindQuery(Query query, Scope scope) {
    requireSubqueriesAllowed(scope);
    BoundQuery bound =
        QueryBinder.resolveUnknownColumns(QueryBinder.bindQuery(query, scope), scope);
    if (!bound.hasSideEffects() || !SelectBinder.usesPostgresqlCallCounts(scope)) {
      return bound;
    }
    return new BoundQuery(
        UnusedOutputs.removeFrom(bound.node(), Scalars.getSlots(bound.getValues())),
        bound.columns(),
        bound.lockable());
  }

  private static void requireSubqueriesAllowed(Scope scope) {
    if (scope.clause.isRowExpression()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot use subquery in " + scope.clause);
    }
  }

  static Scalar bindScalar(Query query, Scope scope) {
    BoundQuery bound = bindQuery(query, scope);
    Scalar value = getOnlyValue(bound);
    return limitRuns(
        new Subquery(Subplan.Kind.SCALAR, Collations.deriveType(value), bound.node(), value),
        scope);
  }

  static Scalar bindExists(Query query, Scope scope) {
    requireSubqueriesAllowed(scope);
    return limitRuns(createExists(query, scope), scope);
  }

  private static Subquery createExists(Query query, Scope scope) {
    if (!(query.body() instanceof Query.Select select)) {
      return Subquery.createExists(bindQuery(query, scope).node(), false);
    }
    if (query.with() == null) {
      return SelectBinder.bindExists(query, select, scope);
    }
    scope.statement.context.chargeWork(1);
    BoundQuery bound =
        CteBinding.bindUnderWith(
            query.with(), scope, inner -> SelectBinder.bindExistsUnderWith(query, select, inner));
    return Subquery.createExists(bound.node(), false);
  }

  static Scalar bindArray(Query query, Scope scope) {
    BoundQuery bound = bindQuery(query, scope);
    Scalar value = getOnlyValue(bound);
    return limitRuns(
        new Subquery(
            Subplan.Kind.ARRAY,
            Collations.applyTo(value.type().getArrayType(), List.of(value)),
            bound.node(),
            value),
        scope);
  }

  /** Returns the columns of the only row of {@code query}. They share one execution. */
  static List<Scalar> bindRow(Query query, Scope scope, SharedValues shared) {
    BoundQuery bound = bindQuery(query, scope);
    Scalar row = scope.statement.coercions.createRow(bound.getValues());
    return BoundColumn.getValues(
        ExpressionBinder.expandFields(
            shared.shareValue(new Subquery(Subplan.Kind.SCALAR, row.type(), bound.node(), row))));
  }

  /**
   * As in PostgreSQL, a volatile subquery that reads only the columns of queries around the
   * enclosing SELECT runs once for each run of that SELECT, and not for each of its rows.
   */
  private static Scalar limitRuns(Subquery subquery, Scope scope) {
    if (!Scalars.isVolatile(subquery)
        || (scope.clause != Clause.SELECT && scope.clause != Clause.WHERE)) {
      return subquery;
    }
    return scope.readsOnlyOuterColumns(subquery)
        ? subquery.withRunCounter(scope.level.requireRunCounter(scope.statement.slots))
        : subquery;
  }

  private static Scalar getOnlyValue(BoundQuery query) {
    if (query.columns().size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    return query.columns().getFirst().value();
  }
}
