package dev.quorate.sql.binder;

import dev.quorate.sql.ast.DataStatement.TargetColumn;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.PolicyStatement.Command;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.binder.ViewStack.Level;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Case;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The target of a modification: the table that takes the write, and the views, privileges and
 * policies on the way to it. SELECT policies apply only if the statement reads a column of its
 * target, so bind all of the statement's expressions before its rows and its checks.
 */
public final class WriteTarget {
  /**
   * The conditions on each row that a statement stores. They run on a frame of their own.
   *
   * @param columns the positions of the columns that they read
   */
  public record Checks(
      List<RowCheck> policies,
      List<RowCheck> views,
      BitSet columns,
      int firstSlot,
      int frameSize) {}

  private final StatementState statement;
  private final ViewStack stack;
  private final BoundTable table;
  private final ViewStack.Binding binding;
  private final ColumnReads reads;

  private WriteTarget(StatementState statement, ViewStack stack, FromItem.Relation item) {
    this.statement = statement;
    this.stack = stack;
    table =
        statement.binder.bindTableWithPartitions(
            stack.getBottomTable(), item.getReferenceName(), stack.isBottomOnly(item.name()));
    binding = stack.bindViews(table);
    reads = new ColumnReads(getRelation(), stack.levels.getFirst().resolver());
    reads.trackSource(binding.source(), statement);
  }

  /** Binds {@code relation}, a table or a view that {@code item} names. It checks no privilege. */
  public static WriteTarget bind(
      Scope scope, FromItem.Relation item, Relation relation, Event event) {
    Catalog catalog = scope.resolver.getCatalog();
    ViewStack stack =
        new ViewStack(
            scope.statement,
            new Level(relation, scope.resolver),
            event,
            view ->
                scope.statement.ignoresWriteMechanisms
                    || ViewStack.hasInsteadTrigger(catalog, view, event));
    for (Level level : stack.levels) {
      if (level.relation() instanceof ViewDefinition view) {
        scope.statement.writtenViewOids.add(view.oid());
      }
    }
    return new WriteTarget(scope.statement, stack, item);
  }

  public static boolean hasInsteadTrigger(Catalog catalog, Relation view, Event event) {
    return ViewStack.hasInsteadTrigger(catalog, view, event);
  }

  /**
   * Returns whether the query of {@code view} is updatable, whether or not the view below it is.
   */
  public static boolean hasUpdatableQuery(ViewDefinition view, ExecutionContext context) {
    return findWritableColumns(
            view, Event.UPDATE, context, relation -> relation.oid() != view.oid())
        != null;
  }

  /**
   * Returns the positions of the columns of {@code view} that {@code event} can write, or null if
   * the view does not support it.
   *
   * @param takesWrite tests whether a view handles the write by itself
   */
  public static @Nullable List<Integer> findWritableColumns(
      ViewDefinition view, Event event, ExecutionContext context, Predicate<Relation> takesWrite) {
    Scope scope = Binder.createForDefinitions(context).createScope();
    try {
      WriteTarget target =
          new WriteTarget(
              scope.statement,
              new ViewStack(scope.statement, new Level(view, scope.resolver), event, takesWrite),
              new FromItem.Relation(QualifiedName.of(view.name()), null));
      return view.getLivePositions().stream()
          .filter(position -> target.toTablePosition(position) >= 0)
          .toList();
    } catch (SqlException e) {
      if (e.getState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        throw e;
      }
      return null;
    }
  }

  /** Returns the table that takes the write, or a view with an INSTEAD OF trigger as a table. */
  public BoundTable getTable() {
    return table;
  }

  /** Returns {@code scope} with the columns of the named relation. */
  public Scope addToScope(Scope scope) {
    return scope.withSources(List.of(binding.source()));
  }

  /** Is {@link #addToScope} for the RETURNING of an INSERT, which also has {@code xmax}. */
  public Scope addInsertedRow(Scope scope, @Nullable Slot xmax) {
    if (xmax != null) {
      statement.xmaxBySource.put(binding.source(), xmax);
    }
    return addToScope(scope);
  }

  /**
   * Returns {@code scope} with {@code excluded}, another row of the table, as one of the named
   * relation.
   */
  public Scope addExcludedRow(Scope scope, BoundTable excluded) {
    Source source = stack.bindViews(excluded).source();
    reads.trackSource(source, statement);
    return scope.withSources(List.of(source));
  }

  /** Checks that the statement may write any column with {@code privilege}, or delete rows. */
  public void requirePrivilege(Privilege privilege) {
    if (privilege == Privilege.SELECT) {
      reads.recordColumns(List.of());
    } else {
      stack.levels.forEach(
          level -> level.resolver().requireColumnPrivilege(level.relation(), privilege, List.of()));
    }
  }

  /** Returns the table's position for {@code column}, after checking that it can be written. */
  public int resolveColumn(TargetColumn column, Privilege privilege) {
    try {
      int position = getRelation().resolveColumn(column.name());
      BindingTrace trace = statement.findTrace();
      if (trace != null) {
        trace.recordNamedColumn(getRelation().oid(), position);
      }
      return checkWrite(position, privilege);
    } catch (SqlException e) {
      throw e.getState() == SqlState.UNDEFINED_COLUMN ? column.position().attachTo(e) : e;
    }
  }

  /**
   * Returns the stored default that the topmost view gives the table's column at {@code
   * tablePosition}, if any. It counts as an insertion by that view into the levels below.
   */
  public @Nullable String findInsertDefault(int tablePosition) {
    for (int index = 0; index < stack.getViewCount(); index++) {
      ViewDefinition view = stack.getView(index);
      for (int position : view.getLivePositions()) {
        String text = view.columns().get(position).expression();
        int mappedPosition = text == null ? -1 : toTablePosition(index, position);
        if (text != null && mappedPosition < 0) {
          throw createComputedColumnError(view, position, Privilege.INSERT);
        }
        if (mappedPosition == tablePosition) {
          requireWrite(index + 1, binding.sourcePositions().get(index)[position], Privilege.INSERT);
          return text;
        }
      }
    }
    return null;
  }

  /**
   * Returns the text for {@code SET column = DEFAULT} on a view, which as in PostgreSQL ignores the
   * defaults below it. It is null if the statement names the table.
   */
  public @Nullable String findUpdateDefault(TargetColumn column) {
    return stack.getViewCount() == 0
        ? null
        : Objects.requireNonNullElse(
            getRelation().columns().get(getRelation().resolveColumn(column.name())).expression(),
            "NULL");
  }

  /** Returns the table's positions for an INSERT without a column list, up to one that has none. */
  public List<Integer> listInsertPositions() {
    return getRelation().getLivePositions().stream()
        .map(this::toTablePosition)
        .takeWhile(position -> position >= 0)
        .toList();
  }

  /** Checks an INSERT without a column list that has {@code valueCount} values. */
  public void checkLeadingColumns(int valueCount) {
    BitSet positions = new BitSet();
    for (int position : getRelation().getLivePositions().stream().limit(valueCount).toList()) {
      int tablePosition = checkWrite(position, Privilege.INSERT);
      if (positions.get(tablePosition)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "multiple assignments to same column \""
                + table.getTable().columns().get(tablePosition).name()
                + "\"");
      }
      positions.set(tablePosition);
    }
  }

  /** Returns a key or the predicate of ON CONFLICT with the table's names. It counts as a read. */
  public Expr translateConflictTarget(Expr expression) {
    return Trees.rewrite(
        expression,
        node -> {
          int position =
              node instanceof Expr.ColumnRef column
                  ? getRelation().findColumn(column.getColumnName())
                  : -1;
          if (!(node instanceof Expr.ColumnRef column)
              || (position < 0 && stack.getViewCount() == 0)) {
            return node;
          }
          reads.recordColumns(List.of(getRelation().resolveColumn(column.getColumnName())));
          if (toTablePosition(position) < 0) {
            throw SqlException.unsupported("a computed column of a view in an ON CONFLICT target");
          }
          List<String> names = new ArrayList<>(column.names());
          names.set(
              names.size() - 1, table.getTable().columns().get(toTablePosition(position)).name());
          return new Expr.ColumnRef(names, column.position());
        });
  }

  /** Records the read of the table's columns at {@code positions} by ON CONFLICT ON CONSTRAINT. */
  public void recordConstraintRead(List<Integer> positions) {
    reads.recordColumns(stack.getViewCount() == 0 ? positions : List.of());
  }

  /**
   * Returns the rows that {@code command} may change, or with {@code SELECT}, that a MERGE joins.
   */
  LogicalNode bindRows(Command command) {
    Level bottom = stack.levels.getLast();
    LogicalNode rows;
    if (bottom.relation() instanceof ViewDefinition view) {
      checkViewReads();
      FromBinder.Result result =
          new FromBinder(Scope.createRoot(statement, bottom.resolver()), null)
              .bindView(view, table.getName(), List.of());
      rows =
          LogicalNode.createProject(
              result.node(), table.getColumns(), BoundColumn.getValues(result.getColumns()));
    } else {
      rows = createRowSecurity().bindScan(listCommands(command));
    }
    for (int index = stack.getViewCount() - 1; index >= 0; index--) {
      Scalar condition = binding.conditions().get(index);
      rows =
          FromBinder.protectRows(
              condition.equals(Constant.TRUE) ? rows : new LogicalNode.Filter(rows, condition),
              stack.getView(index),
              stack.levels.get(index).resolver());
    }
    return rows;
  }

  /** Returns {@code condition} of a MERGE for a version of a row that the scan has not filtered. */
  Scalar guardCondition(Scalar condition) {
    Scalar filter = createRowSecurity().bindFilter(listCommands(Command.SELECT));
    return filter.equals(Constant.TRUE)
        ? condition
        : new Case(Types.BOOL, null, List.of(filter, condition), Constant.FALSE);
  }

  /** Returns the checks of the rows that {@code command} stores, or null if there are none. */
  public @Nullable Checks bindNewRowChecks(Command command) {
    return bindChecks(listCommands(command));
  }

  /**
   * Is {@link #bindNewRowChecks} for the INSERT of a MERGE, whose rows the statement cannot read.
   */
  public @Nullable Checks bindMergeInsertChecks() {
    return bindChecks(List.of(Command.INSERT));
  }

  private @Nullable Checks bindChecks(List<Command> commands) {
    List<RowCheck> policies = createRowSecurity().bindNewRowChecks(commands);
    List<RowCheck> views = new ArrayList<>();
    boolean isCascaded = false;
    for (int index = 0; index < stack.getViewCount(); index++) {
      ViewDefinition view = stack.getView(index);
      isCascaded |= view.getCheckOption() == ViewDefinition.CheckOption.CASCADED;
      if (isCascaded || view.getCheckOption() == ViewDefinition.CheckOption.LOCAL) {
        views.addFirst(
            new RowCheck(
                statement.binder.compile(binding.conditions().get(index), Clause.WHERE),
                "new row violates check option for view \"" + view.name() + "\""));
      }
    }
    if (policies.isEmpty() && views.isEmpty()) {
      return null;
    }
    BitSet columns = new BitSet();
    Arrays.stream(
            table.getColumnPositions(
                Stream.concat(policies.stream(), views.stream()).map(RowCheck::condition).toList()))
        .forEach(columns::set);
    return new Checks(
        policies, views, columns, table.getFirstSlot(), statement.binder.getFrameSize());
  }

  /**
   * Returns the checks of the row that ON CONFLICT or MERGE changes, over the statement's frame.
   */
  public List<RowCheck> bindExistingRowChecks(Command command, String rowName) {
    List<RowCheck> checks =
        new ArrayList<>(createRowSecurity().bindExistingRowChecks(listCommands(command), rowName));
    // A barrier also hides the rows that the views below it omit. The lowest condition runs first.
    int policyCount = checks.size();
    ViewDefinition barrier = null;
    for (int index = 0; index < stack.getViewCount(); index++) {
      barrier = stack.getView(index).isSecurityBarrier() ? stack.getView(index) : barrier;
      Scalar condition = binding.conditions().get(index);
      if (barrier != null && !condition.equals(Constant.TRUE)) {
        checks.add(
            policyCount,
            new RowCheck(
                statement.binder.compile(condition, Clause.WHERE),
                "the conflicting row is hidden by security barrier view \""
                    + barrier.name()
                    + "\""));
      }
    }
    return checks;
  }

  private RowSecurity createRowSecurity() {
    checkViewReads();
    return new RowSecurity(statement, stack.levels.getLast().resolver(), table);
  }

  /** As in PostgreSQL, a read of any column of a view needs all that the view reads. */
  private void checkViewReads() {
    for (int index = 0; reads.hasReads() && index < stack.getViewCount(); index++) {
      Level below = stack.levels.get(index + 1);
      below
          .resolver()
          .requireColumnPrivilege(below.relation(), Privilege.SELECT, stack.listUsedColumns(index));
    }
  }

  private List<Command> listCommands(Command command) {
    return Stream.of(command, Command.SELECT)
        .filter(each -> each != Command.SELECT || reads.hasReads())
        .toList();
  }

  private Relation getRelation() {
    return stack.levels.getFirst().relation();
  }

  private int toTablePosition(int topPosition) {
    return toTablePosition(0, topPosition);
  }

  /** Returns the table's position for a column of a level, or -1 if a view computes it. */
  private int toTablePosition(int levelIndex, int position) {
    return position < 0 || levelIndex == stack.getViewCount()
        ? position
        : toTablePosition(levelIndex + 1, binding.sourcePositions().get(levelIndex)[position]);
  }

  /**
   * Is {@link #toTablePosition(int)} for a column that the statement writes with {@code privilege}.
   */
  private int checkWrite(int topPosition, Privilege privilege) {
    if (toTablePosition(topPosition) < 0) {
      throw createComputedColumnError(getRelation(), topPosition, privilege);
    }
    requireWrite(0, topPosition, privilege);
    return toTablePosition(topPosition);
  }

  /** Checks {@code privilege} on a column of a level, and on those that it stands for below. */
  private void requireWrite(int levelIndex, int position, Privilege privilege) {
    Level level = stack.levels.get(levelIndex);
    level.resolver().requireColumnPrivilege(level.relation(), privilege, List.of(position));
    if (levelIndex < stack.getViewCount()) {
      requireWrite(levelIndex + 1, binding.sourcePositions().get(levelIndex)[position], privilege);
    }
  }

  private static SqlException createComputedColumnError(
      Relation view, int position, Privilege privilege) {
    return new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot %s column \"%s\" of view \"%s\""
                .formatted(
                    privilege == Privilege.INSERT ? "insert into" : "update",
                    view.columns().get(position).name(),
                    view.name()))
        .with(
            SqlException.Field.DETAIL,
            "View columns that are not columns of their base relation are not updatable.");
  }
}
