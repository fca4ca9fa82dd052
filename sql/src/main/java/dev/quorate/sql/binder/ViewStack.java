package dev.quorate.sql.binder;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.planner.BoundTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * The relation that a modification names, the automatically updatable views below it, and at the
 * bottom, the table or the view with an INSTEAD OF trigger that takes the write.
 */
final class ViewStack {
  /** {@code resolver} has the role that names {@code relation}: the caller, or a view's owner. */
  record Level(Relation relation, NameResolver resolver) {}

  /**
   * The views, bound over one row of the bottom relation. The lists start with the top view.
   *
   * @param source the columns of the top relation
   * @param sourcePositions for each column of a view, its position one level down, or -1
   */
  record Binding(Source source, List<Scalar> conditions, List<int[]> sourcePositions) {}

  final List<Level> levels = new ArrayList<>();
  private final List<StoredSelect> queries = new ArrayList<>();
  private final StatementState statement;
  private final Event event;

  /** Descends from {@code top} until a relation {@code takesWrite}. It checks no privilege. */
  ViewStack(StatementState statement, Level top, Event event, Predicate<Relation> takesWrite) {
    this.statement = statement;
    this.event = event;
    levels.add(top);
    while (levels.getLast().relation() instanceof ViewDefinition view && !takesWrite.test(view)) {
      StoredSelect query = StoredSelect.parse(view, statement);
      NameResolver resolver = statement.createViewResolver(levels.getLast().resolver(), view);
      Relation below = query.isSimple() ? resolver.resolveRelation(query.getFrom().name()) : null;
      if (!(below instanceof ViewDefinition
          || (below instanceof Table table && !table.isMaterializedView()))) {
        throw createNotUpdatableError(view);
      }
      queries.add(query);
      levels.add(new Level(below, resolver));
    }
  }

  static boolean hasInsteadTrigger(Catalog catalog, Relation view, Event event) {
    return catalog.getTriggers(view.oid()).stream()
        .map(Trigger::action)
        .anyMatch(action ->
            action.timing() == TriggerStatement.Timing.INSTEAD_OF
                && action.events().contains(event));
  }

  /** Returns the bottom relation as a table. For a view, that has no storage and no constraints. */
  Table getBottomTable() {
    Relation bottom = levels.getLast().relation();
    return bottom instanceof Table table
        ? table
        : Table.createTransient(bottom.oid(), bottom.schemaOid(), bottom.name(), bottom.columns())
            .withAcl(bottom.acl());
  }

  boolean isBottomOnly(QualifiedName topName) {
    return (queries.isEmpty() ? topName : queries.getLast().getFrom().name()).isOnly();
  }

  int getViewCount() {
    return queries.size();
  }

  ViewDefinition getView(int index) {
    return queries.get(index).view();
  }

  /** Returns the columns one level down that the view at {@code index} reads. */
  List<Integer> listUsedColumns(int index) {
    ViewDefinition.Reference reference =
        levels.get(index + 1).resolver().findViewReference(queries.get(index).getFrom().name());
    return reference == null ? List.of() : reference.usedColumns();
  }

  Binding bindViews(BoundTable row) {
    Source source = Source.ofTable(row, levels.getLast().resolver());
    List<Scalar> conditions = new ArrayList<>();
    List<int[]> sourcePositions = new ArrayList<>();
    for (int index = queries.size() - 1; index >= 0; index--) {
      StoredSelect query = queries.get(index);
      Level below = levels.get(index + 1);
      Scope scope = query.createScope(statement, below.resolver(), source);
      List<BoundColumn> outputs = query.bindOutputs(scope);
      if (outputs == null) {
        throw createNotUpdatableError(query.view());
      }
      int[] positions =
          outputs.stream()
              .mapToInt(
                  output -> output.relationOid() == below.relation().oid() ? output.position() : -1)
              .toArray();
      if (event != Event.DELETE && Arrays.stream(positions).allMatch(position -> position < 0)) {
        throw createNotUpdatableError(query.view());
      }
      conditions.addFirst(query.bindWhere(scope));
      sourcePositions.addFirst(positions);
      source =
          Source.ofRelation(
              row.getName(),
              query.view(),
              FromBinder.coerceToView(query.view(), outputs, statement),
              Lockable.NONE);
    }
    return new Binding(source, conditions, sourcePositions);
  }

  private SqlException createNotUpdatableError(ViewDefinition view) {
    String verb =
        switch (event) {
          case INSERT -> "insert into";
          case DELETE -> "delete from";
          default -> "update";
        };
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot " + verb + " view \"" + view.name() + "\"")
        .with(
            SqlException.Field.DETAIL,
            "A view is automatically updatable only if it selects columns of one table or view,"
                + " without WITH, DISTINCT, grouping, windows, set-returning functions, LIMIT or OFFSET.")
        .with(SqlException.Field.HINT, "Provide an INSTEAD OF " + event + " trigger.");
  }
}
