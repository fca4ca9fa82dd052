package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DataStatement.OnConflict;
import dev.quorate.sql.ast.DataStatement.Overriding;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.PolicyStatement.Command;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.binder.AssignedValue;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.binder.RowCheck;
import dev.quorate.sql.binder.Scope;
import dev.quorate.sql.binder.WriteTarget;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Implications;
import dev.quorate.sql.expression.Parameter;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.FunctionDefinition;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.planner.QueryPlan;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.ColumnMasks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans one INSERT. */
final class InsertPlanner {
  private final ExecutionContext context;
  private final WriteTarget relation;
  private final Binder binder;
  private final Scope scope;
  private final BoundTable target;
  private final Table table;
  private final DataStatement.Insert insert;
  private final TableExpressions expressions;
  private final List<Integer> targetPositions = new ArrayList<>();

  /** The columns of DO UPDATE, for UPDATE OF. */
  private final BitSet updateTargets = new BitSet();

  /** The targets that are not whole columns, by their index in {@link #targetPositions}. */
  private final Map<Integer, ColumnPart> partsByIndex = new HashMap<>();

  /** Compiled on demand, by position. */
  private final Scalar[] defaults;

  private int checkedValueCount;

  InsertPlanner(
      ExecutionContext context,
      Binder binder,
      Scope scope,
      WriteTarget relation,
      DataStatement.Insert insert) {
    this.context = context;
    this.relation = relation;
    this.binder = binder;
    this.scope = scope;
    target = relation.getTable();
    this.insert = insert;
    table = target.getTable();
    expressions = new TableExpressions(context, table).reportEffectsTo(binder);
    defaults = new Scalar[table.columns().size()];
    for (DataStatement.TargetColumn column : insert.columns()) {
      int position = relation.resolveColumn(column, Privilege.INSERT);
      int earlierIndex = targetPositions.indexOf(position);
      if (!column.path().isEmpty()) {
        partsByIndex.put(
            targetPositions.size(),
            new ColumnPart(binder, scope, table.columns().get(position), column.path()));
      }
      if (earlierIndex >= 0
          && (column.path().isEmpty() || !partsByIndex.containsKey(earlierIndex))) {
        throw column
            .position()
            .attachTo(
                new SqlException(
                    SqlState.DUPLICATE_COLUMN,
                    "column \"" + column.name() + "\" specified more than once"));
      }
      targetPositions.add(position);
    }
    if (insert.columns().isEmpty()) {
      targetPositions.addAll(relation.listInsertPositions());
    }
  }

  QueryPlan plan() {
    Query query = insert.source();
    Operator source = null;
    List<Scalar[]> rows = new ArrayList<>();
    if (query == null) {
      rows.add(selectTargets(completeRow(new Scalar[defaults.length]), 0));
    } else if (query.body() instanceof Query.Values values
        && query.equals(Query.of(values))
        && !expandsSet(values)) {
      for (List<Expr> written : values.rows()) {
        List<AssignedValue> row = binder.expandStars(written, scope, Clause.VALUES);
        if (!rows.isEmpty() && row.size() != rows.getFirst().length) {
          throw written
              .getFirst()
              .position()
              .attachTo(
                  new SqlException(
                      SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length"));
        }
        rows.add(selectTargets(bindRow(row), row.size()));
      }
    } else {
      List<Column> columns =
          IntStream.range(0, targetPositions.size()).mapToObj(this::getTarget).toList();
      QueryPlan plan = binder.planInsertSource(rewriteSetValues(query), scope, columns);
      checkValueCount(plan.outputs().size());
      Scalar[] row = new Scalar[defaults.length];
      for (int index = 0; index < plan.outputs().size(); index++) {
        setValue(row, index, plan.outputs().get(index));
      }
      rows.add(selectTargets(completeRow(row), plan.outputs().size()));
      source = plan.root();
    }
    Slot xmax = insert.returning().isEmpty() ? null : binder.allocateSlot(Types.XID, "xmax");
    Binder.Outputs returning =
        binder.bindReturning(insert.returning(), relation.addInsertedRow(scope, xmax));
    ConflictHandler conflictHandler =
        insert.onConflict() == null ? null : planConflict(insert.onConflict(), returning.values());
    int firstSlot = insert.returning().isEmpty() ? -1 : target.getFirstSlot();
    Operator root =
        new Insert(
            table,
            source,
            rows.toArray(Scalar[][]::new),
            getTargetIndexes(),
            defaults,
            getEvaluationOrder(query, rows),
            TableWriter.forInsert(expressions.setChecks(relation.bindNewRowChecks(Command.INSERT))),
            conflictHandler,
            firstSlot,
            xmax == null ? -1 : xmax.index());
    return StatementTriggers.addToPlan(
        context,
        binder,
        table,
        conflictHandler == null || conflictHandler.update() == null
            ? List.of(TriggerStatement.Event.INSERT)
            : List.of(TriggerStatement.Event.INSERT, TriggerStatement.Event.UPDATE),
        updateTargets,
        () -> true,
        new QueryPlan(returning.columns(), returning.values(), root, binder.getFrameSize()));
  }

  /** Returns the first {@code count} targets of {@code row}, so a plan grows only with its text. */
  private Scalar[] selectTargets(Scalar[] row, int count) {
    Scalar[] values = new Scalar[count];
    Arrays.setAll(values, index -> row[targetPositions.get(index)]);
    return values;
  }

  private int[] getTargetIndexes() {
    int[] indexes = new int[defaults.length];
    Arrays.fill(indexes, -1);
    for (int index = 0; index < targetPositions.size(); index++) {
      indexes[targetPositions.get(index)] = index;
    }
    return indexes;
  }

  /**
   * As in PostgreSQL, a single row of VALUES is evaluated in the order of the table's columns. The
   * row of any other source is evaluated as it is written, before the defaults. Constants come
   * first, so that an invalid one draws no sequence value.
   */
  private int[] getEvaluationOrder(@Nullable Query query, List<Scalar[]> rows) {
    boolean hasSource =
        query != null
            && !(query.body() instanceof Query.Values values && values.rows().size() == 1);
    IntStream written =
        hasSource
            ? targetPositions.stream().mapToInt(Integer::intValue)
            : IntStream.range(0, rows.getFirst().length)
                .filter(index -> isConstant(rows.getFirst()[index]))
                .map(targetPositions::get);
    return IntStream.concat(written, IntStream.range(0, defaults.length)).distinct().toArray();
  }

  private static boolean isConstant(Scalar value) {
    return !Scalars.anyMatch(
        value,
        node -> node.getOwnVolatility() != Volatility.IMMUTABLE && !(node instanceof Parameter));
  }

  /** Binds the statement of a MERGE action, and returns a value for every column. */
  Scalar[] bindOnlyRow() {
    binder.reserveColumns(defaults.length);
    Query query = insert.source();
    return query == null
        ? completeRow(new Scalar[defaults.length])
        : bindRow(
            binder.expandStars(
                ((Query.Values) query.body()).rows().getFirst(), scope, Clause.VALUES));
  }

  /** Returns whether {@code values} is one row that calls a set-returning function. */
  private boolean expandsSet(Query.Values values) {
    return values.rows().size() == 1
        && values.rows().getFirst().stream()
            .anyMatch(value ->
                Trees.anyMatch(
                    value,
                    node ->
                        node instanceof Expr.FunctionCall call
                            && context
                                .getEnvironment()
                                .functions()
                                .hasFunction(
                                    call.name().name(), FunctionDefinition.Kind.SET_RETURNING)));
  }

  private Query rewriteSetValues(Query query) {
    if (!(query.body() instanceof Query.Values values && query.equals(Query.of(values)))) {
      return query;
    }
    List<SelectItem> items =
        values.rows().getFirst().stream().map(value -> new SelectItem(value, null)).toList();
    return Query.of(
        new Query.Select(false, List.of(), items, List.of(), null, List.of(), null, List.of()));
  }

  private Scalar[] bindRow(List<AssignedValue> values) {
    checkValueCount(values.size());
    Scalar[] row = new Scalar[defaults.length];
    for (int index = 0; index < values.size(); index++) {
      if (partsByIndex.containsKey(index)) {
        ColumnPart.requireExplicitValue(values.get(index));
      }
      if (!values.get(index).isDefault()) {
        setValue(
            row,
            index,
            binder.bindAssignment(values.get(index), scope, Clause.VALUES, getTarget(index)));
      }
    }
    return completeRow(row);
  }

  private Column getTarget(int index) {
    ColumnPart part = partsByIndex.get(index);
    return part == null ? table.columns().get(targetPositions.get(index)) : part.getTarget();
  }

  private void setValue(Scalar[] row, int index, Scalar value) {
    int position = targetPositions.get(index);
    Column column = table.columns().get(position);
    if (column.isIdentity() && insert.overriding() == Overriding.USER_VALUE) {
      return;
    }
    if (column.isAlwaysGenerated()
        && !(column.isIdentity() && insert.overriding() == Overriding.SYSTEM_VALUE)) {
      throw createExplicitValueError(column);
    }
    ColumnPart part = partsByIndex.get(index);
    row[position] =
        part == null
            ? value
            : part.assign(
                Objects.requireNonNullElse(row[position], new Constant(column.type(), null)),
                value);
  }

  private Scalar[] completeRow(Scalar[] row) {
    for (int position = 0; position < row.length; position++) {
      if (row[position] == null) {
        if (defaults[position] == null) {
          defaults[position] = compileDefault(position);
        }
        row[position] = defaults[position];
      }
    }
    return row;
  }

  private Scalar compileDefault(int position) {
    String viewDefault = relation.findInsertDefault(position);
    if (viewDefault == null) {
      return expressions.compileDefault(position);
    }
    Column column = table.columns().get(position);
    if (column.isAlwaysGenerated()) {
      throw createExplicitValueError(column);
    }
    return expressions.compileDefault(binder.parseStoredExpression(viewDefault), column);
  }

  private static SqlException createExplicitValueError(Column column) {
    SqlException error =
        Assignments.createGeneratedError(
            column, "cannot insert a non-DEFAULT value into column \"" + column.name() + "\"");
    return column.isIdentity()
        ? error.with(SqlException.Field.HINT, "Use OVERRIDING SYSTEM VALUE to override.")
        : error;
  }

  private void checkValueCount(int valueCount) {
    if (insert.columns().isEmpty() && valueCount != checkedValueCount) {
      relation.checkLeadingColumns(valueCount);
      checkedValueCount = valueCount;
    }
    if (valueCount > targetPositions.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (valueCount < insert.columns().size()) {
      throw insert
          .columns()
          .get(valueCount)
          .position()
          .attachTo(
              new SqlException(
                  SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions"));
    }
  }

  private ConflictHandler planConflict(OnConflict clause, List<Scalar> returnedValues) {
    List<IndexWriter> arbiters = findArbiters(clause);
    boolean hasTarget = clause.constraintName() != null || !clause.indexKeys().isEmpty();
    if (hasTarget) {
      relation.requirePrivilege(Privilege.SELECT);
    }
    if (clause.assignments().isEmpty()) {
      return ConflictHandler.create(expressions, arbiters, hasTarget, null);
    }
    relation.requirePrivilege(Privilege.UPDATE);
    BoundTable excluded = binder.bindTable(table, "excluded");
    Scope updateScope = relation.addExcludedRow(relation.addToScope(scope), excluded);
    SortedMap<Integer, Scalar> assignments =
        Assignments.bind(binder, updateScope, expressions, relation, clause.assignments());
    Scalar condition =
        clause.where() == null
            ? null
            : binder.bindCondition(clause.where(), updateScope, Clause.WHERE);
    List<RowCheck> policyChecks = relation.bindExistingRowChecks(Command.UPDATE, "new");
    expressions.setChecks(relation.bindNewRowChecks(Command.UPDATE));
    RowUpdater updater = TableWriter.forUpdate(expressions, assignments, target.getFirstSlot());
    binder.recordWrite(updater.removesParents());
    updateTargets.or(TableWriter.findTargetColumns(expressions, assignments));
    long revealedMask =
        condition == null && returnedValues.isEmpty() && policyChecks.isEmpty()
            ? ColumnMasks.NONE
            : ColumnMasks.ALL;
    return ConflictHandler.create(
        expressions,
        arbiters,
        hasTarget,
        new ConflictHandler.Update(
            updater,
            policyChecks,
            condition,
            target.getFirstSlot(),
            excluded.getFirstSlot(),
            revealedMask));
  }

  private List<IndexWriter> findArbiters(OnConflict clause) {
    if (clause.constraintName() != null) {
      Constraint constraint = table.findConstraint(clause.constraintName());
      if (constraint == null) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT,
            "constraint \""
                + clause.constraintName()
                + "\" for table \""
                + table.name()
                + "\" does not exist");
      }
      if (!(constraint instanceof Constraint.Unique unique)) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "constraint in ON CONFLICT clause has no associated index");
      }
      if (table.getIndex(unique.indexOid()).isExclusion() && !clause.assignments().isEmpty()) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE,
            "ON CONFLICT DO UPDATE not supported with exclusion constraints");
      }
      Index index = table.getIndex(unique.indexOid());
      relation.recordConstraintRead(unique.columns());
      binder.recordRequiredKey(unique);
      if (table.isPartitioned() && !index.valid() && !binder.ignoresWriteMechanisms()) {
        throw createNoArbiterError();
      }
      return requireImmediate(List.of(new IndexWriter(expressions, index)));
    }
    List<IndexWriter> candidates = listUniqueIndexes(expressions);
    if (clause.indexKeys().isEmpty()) {
      if (!clause.assignments().isEmpty()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "ON CONFLICT DO UPDATE requires inference specification or constraint name");
      }
      return requireImmediate(candidates);
    }
    TableExpressions userText = TableExpressions.forUserText(context, table, target.getName());
    Set<Scalar> keys =
        Set.copyOf(
            clause.indexKeys().stream()
                .map(relation::translateConflictTarget)
                .map(userText::compileIndexKey)
                .toList());
    Scalar predicate =
        clause.indexPredicate() == null
            ? Constant.TRUE
            : userText.compileIndexPredicate(
                relation.translateConflictTarget(clause.indexPredicate()));
    List<IndexWriter> arbiters =
        candidates.stream()
            .filter(index ->
                !index.getIndex().isExclusion()
                    && keys.equals(Set.copyOf(index.getParts()))
                    && Implications.implies(
                        predicate, Objects.requireNonNullElse(index.getPredicate(), Constant.TRUE)))
            .toList();
    if (arbiters.isEmpty() && !binder.ignoresWriteMechanisms()) {
      throw createNoArbiterError();
    }
    return requireImmediate(arbiters);
  }

  private static SqlException createNoArbiterError() {
    return new SqlException(
        SqlState.INVALID_COLUMN_REFERENCE,
        "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }

  static List<IndexWriter> listUniqueIndexes(TableExpressions expressions) {
    return expressions.getTable().indexes().stream()
        .filter(index -> index.kind() != Index.Kind.NON_UNIQUE || index.isExclusion())
        .map(index -> new IndexWriter(expressions, index))
        .filter(writer -> writer.getIndex().valid() || writer.getUntrusted() != null)
        .toList();
  }

  static List<IndexWriter> requireImmediate(List<IndexWriter> arbiters) {
    if (arbiters.stream().anyMatch(arbiter -> arbiter.getIndex().deferral() != null)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "ON CONFLICT does not support deferrable unique constraints as arbiters");
    }
    return arbiters;
  }
}
