package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.parser.Parser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The query of an updatable view or of a policy, whose expressions are bound over a row of its only
 * relation that the statement already has.
 */
record StoredSelect(ViewDefinition view, Query query) {
  static StoredSelect parse(ViewDefinition view, StatementState statement) {
    statement.planSize.addText(view.query());
    return new StoredSelect(view, Parser.parseQuery(view.query()));
  }

  /** Returns whether the syntax makes each row of the query one row of one relation. */
  boolean isSimple() {
    return query.with() == null
        && query.limit() == null
        && query.offset() == null
        && query.body() instanceof Query.Select select
        && !select.distinct()
        && select.groupBy().isEmpty()
        && select.having() == null
        && select.from().size() == 1
        && select.from().getFirst() instanceof FromItem.Relation;
  }

  Query.Select getSelect() {
    return (Query.Select) query.body();
  }

  FromItem.Relation getFrom() {
    return (FromItem.Relation) getSelect().from().getFirst();
  }

  /** Returns the scope of the query's clauses, in which {@code source} is its relation. */
  Scope createScope(StatementState statement, NameResolver resolver, Source source) {
    Scope root = Scope.createRoot(statement, resolver);
    root.level.tree = query;
    FromItem.Relation item = getFrom();
    return root.createChild()
        .withSources(
            List.of(
                source
                    .withAlias(new FromItem.Alias(item.name().name(), List.of()))
                    .asSeenByView(resolver.findViewReference(item.name()))
                    .withAlias(item.alias())));
  }

  Scalar bindWhere(Scope scope) {
    Expr where = getSelect().where();
    return where == null
        ? Constant.TRUE
        : scope.statement.bindStoredQuery(
            () -> new ExpressionBinder(scope, Clause.WHERE).bindCondition(where, "WHERE"));
  }

  /** Returns the outputs, or null if the query has an aggregate, window or set-returning call. */
  @Nullable List<BoundColumn> bindOutputs(Scope scope) {
    WindowBinder.defineWindows(getSelect().windows(), scope.level);
    List<BoundColumn> outputs =
        scope.statement.bindStoredQuery(() -> {
          // A key that is a name or an ordinal has no call.
          query.orderBy().stream()
              .map(SortKey::expression)
              .filter(key -> !(key instanceof Expr.ColumnRef))
              .forEach(key -> {
                var _ = new ExpressionBinder(scope, Clause.ORDER_BY).bind(key);
              });
          return SelectBinder.bindItems(getSelect().items(), scope.withClause(Clause.SELECT));
        });
    return scope.level.isPlain() ? outputs : null;
  }
}
