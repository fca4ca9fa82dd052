package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.SequenceOption;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.ddl.Dependencies.Item;
import dev.quorate.sql.dml.DeferredChecks;
import dev.quorate.sql.dml.ForeignKeyMapping;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Numerics;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * ALTER COLUMN TYPE. Widening a type changes only the catalog. If only its limit changes, open
 * transactions continue: whatever they have read or written is a value of the new type.
 */
final class ColumnTypeChange {
  /**
   * The change of the column at {@code position} to {@code column}.
   *
   * @param source gives the new value from the old row
   * @param hasNewValues whether the stored values change
   * @param changesExpressions whether an expression over the column can resolve to other functions
   */
  private record Change(
      int position, Column column, Expr source, boolean hasNewValues, boolean changesExpressions) {}

  private ColumnTypeChange() {}

  /**
   * Applies all type changes of a statement at once. Each USING expression reads a row of {@code
   * original}, the table before the statement, and constraints apply only to the converted row.
   *
   * @return the check of the constraints, which the caller must run
   */
  static Runnable apply(
      DdlContext context, Table original, List<AlterAction.SetColumnType> actions) {
    Table table = context.getTable(original.oid());
    Map<Integer, Change> changesByPosition = new LinkedHashMap<>();
    for (AlterAction.SetColumnType action : actions) {
      Change change = prepareChange(context, table, action);
      Change earlier = changesByPosition.put(change.position(), change);
      if (earlier != null && !earlier.column().equals(table.columns().get(change.position()))) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "cannot alter type of column \"" + action.column() + "\" twice");
      }
    }
    List<Change> changes = List.copyOf(changesByPosition.values());
    Table changed = retypeTable(context, table, changes);
    if (changes.stream().anyMatch(Change::hasNewValues)) {
      // The rows still have the values of the columns that this statement has dropped.
      convertRows(context, table.withColumns(original.columns()), changed, changes);
    } else {
      context.editor.put(changed);
      for (Index index : changed.indexes()) {
        if (changes.stream()
            .filter(Change::changesExpressions)
            .anyMatch(
                change -> Dependencies.usesColumnInExpression(changed, index, change.position()))) {
          StorageBuilder.rebuildIndex(context, index);
        }
      }
    }
    return () -> {
      for (Change change : changes) {
        recheckConstraints(
            context,
            context.getTable(table.oid()),
            change.position(),
            change.hasNewValues(),
            widensInteger(table.columns().get(change.position()).type(), change.column().type()));
      }
      changes.forEach(change -> resetConstraintModes(context, table, change.position()));
    };
  }

  /**
   * PostgreSQL recreates the constraints of the column at {@code position}, without their modes.
   */
  private static void resetConstraintModes(DdlContext context, Table table, int position) {
    SessionState session = context.createExecutionContext().getSession();
    for (Constraint constraint : table.constraints()) {
      if (constraint.columns().contains(position)) {
        DeferredChecks.resetMode(session, constraint);
      }
    }
    for (Catalog.Referrer referrer : context.getCatalog().getReferrers(table.oid())) {
      if (referrer.foreignKey().referencedColumns().contains(position)) {
        DeferredChecks.resetMode(session, referrer.foreignKey());
      }
    }
  }

  /** Checks {@code action}, and takes the lock that it needs. */
  private static Change prepareChange(
      DdlContext context, Table table, AlterAction.SetColumnType action) {
    int position = table.resolveColumn(action.column());
    Column oldColumn = table.columns().get(position);
    Column column =
        oldColumn.withType(
            ColumnDefinitions.applyCollation(
                context.createResolver().resolveType(action.type()), action.collation()));
    ColumnDefinitions.checkType(table, column);

    if (action.using() != null && column.generation() == Column.Generation.STORED) {
      throw new SqlException(
              SqlState.INVALID_COLUMN_DEFINITION,
              "cannot specify USING when altering type of generated column")
          .with(
              SqlException.Field.DETAIL, "Column \"" + column.name() + "\" is a generated column.");
    }
    Dependencies dependencies = new Dependencies(context.createExecutionContext());
    for (Item dependent : dependencies.findDependents(Item.ofColumn(table, position))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of a column used by " + dependencies.describe(dependent));
    }
    if (action.using() == null
        && Casts.find(oldColumn.type(), column.type(), CastContext.ASSIGNMENT) == null) {
      throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "column \""
                  + column.name()
                  + "\" cannot be cast automatically to type "
                  + column.type().getDisplayName())
          .with(
              SqlException.Field.HINT,
              "You might need to specify \"USING " + column.name() + "::" + column.type() + "\".");
    }
    if (column.isIdentity()) {
      TableAlteration.alterIdentitySequence(
          context, table, position, List.of(new SequenceOption.AsType(action.type())));
    }
    boolean keepsValues = isPlainCast(context, action.using(), column);
    boolean relaxesLimit = keepsValues && relaxesLimit(oldColumn.type(), column.type());
    // An expression can resolve to other functions for another type, but not for another limit.
    boolean changesExpressions = !(relaxesLimit && oldColumn.type().is(column.type()));
    if (!relaxesLimit
        || (changesExpressions
            && table.indexes().stream()
                .anyMatch(index -> Dependencies.usesColumnInExpression(table, index, position)))) {
      context.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
    }
    boolean hasNewValues =
        !(relaxesLimit || (keepsValues && widensInteger(oldColumn.type(), column.type())));
    Expr source =
        action.using() == null
            ? new Expr.ColumnRef(List.of(column.name()), Position.NONE)
            : action.using();
    StoredExpressions.requireNoParameters(source);
    return new Change(
        position,
        hasNewValues ? column.withMissingValue(null) : column,
        source,
        hasNewValues,
        changesExpressions);
  }

  private static Table retypeTable(DdlContext context, Table table, List<Change> changes) {
    Table changed = table;
    for (Change change : changes) {
      changed = changed.withColumn(change.position(), change.column());
    }
    Set<Integer> retypedPositions =
        changes.stream()
            .filter(Change::changesExpressions)
            .map(Change::position)
            .collect(Collectors.toSet());
    changed =
        retypeIndexes(
            context,
            new RetypedExpressions(context, table, changed, retypedPositions).rewriteTable(),
            changes);
    for (Change change : changes) {
      if (change.column().generation() == Column.Generation.STORED) {
        ColumnDefinitions.compileGenerated(context, changed, change.position());
      } else {
        context.createExpressions(changed).compileDefault(change.position());
      }
    }
    return changed;
  }

  private static void convertRows(
      DdlContext context, Table oldTable, Table newTable, List<Change> changes) {
    ExecutionContext execution = context.createExecutionContext();
    TableExpressions expressions = TableExpressions.forUserText(execution, oldTable);
    Scalar[] conversions = new Scalar[newTable.columns().size()];
    for (Change change : changes) {
      conversions[change.position()] =
          expressions.compileDerivedValue(change.source(), change.column(), Clause.TRANSFORM);
    }
    List<Integer> positions = newTable.getLivePositions();
    StorageBuilder.rewriteTable(
        context,
        oldTable,
        newTable,
        oldRow -> {
          Object[] row = new Object[oldRow.length];
          long rowBytes = 0;
          for (int position : positions) {
            Scalar conversion = conversions[position];
            row[position] =
                conversion == null ? oldRow[position] : conversion.evaluate(oldRow, execution);
            rowBytes = Values.reserveRow(rowBytes, row[position]);
          }
          return row;
        });
  }

  /**
   * Returns whether {@code using} is absent, or is {@code column} with at most a cast to its type.
   */
  private static boolean isPlainCast(DdlContext context, @Nullable Expr using, Column column) {
    return switch (using) {
      case null -> true;
      case Expr.ColumnRef reference -> reference.names().equals(List.of(column.name()));
      case Expr.Cast cast ->
          isPlainCast(context, cast.operand(), column)
              && context.createResolver().resolveType(cast.type()).equals(column.type());
      default -> false;
    };
  }

  private static boolean widensInteger(DataType source, DataType target) {
    return source.isInteger()
        && target.isInteger()
        && !target.isDomain()
        && source.getLength() < target.getLength();
  }

  /** Returns whether {@code target} differs only in admitting more values than {@code source}. */
  private static boolean relaxesLimit(DataType source, DataType target) {
    if (source.getCollation() != target.getCollation()
        || (target.isDomain() && !source.equals(target))) {
      return false;
    }
    if (source.isArray() && source.is(target)) {
      return relaxesLimit(source.getElementType(), target.getElementType());
    }
    if (isVariableLengthText(source) && isVariableLengthText(target)) {
      return target.getTypmod() < 0
          || (source.getTypmod() >= 0 && source.getTypmod() <= target.getTypmod());
    }
    return source.equals(target)
        || (source.is(Types.NUMERIC)
            && target.is(Types.NUMERIC)
            && Numerics.admitsAllValues(target.getTypmod(), source.getTypmod()));
  }

  private static boolean isVariableLengthText(DataType type) {
    return type.is(Types.VARCHAR) || type.is(Types.TEXT);
  }

  private static Table retypeIndexes(DdlContext context, Table table, List<Change> changes) {
    TableExpressions expressions = context.createExpressions(table);
    List<Index> indexes = new ArrayList<>();
    for (Index index : table.indexes()) {
      // An earlier release accepted expressions that are not immutable, such as text::enum.
      boolean isAffected =
          changes.stream()
              .anyMatch(
                  change -> Dependencies.usesColumnInExpression(table, index, change.position()));
      List<Index.Key> keys = new ArrayList<>();
      for (Index.Key key : index.keys()) {
        Scalar value =
            expressions.compileIndexKey(
                key.expression() == null
                    ? new Expr.ColumnRef(List.of(key.name()), Position.NONE)
                    : Parser.parseExpression(key.expression()));
        if (isAffected) {
          IndexDdl.requireImmutable(value, "expression");
        }
        IndexDdl.requireComparable(value.type());
        keys.add(key.withSource(key.expression(), key.name(), value.type()));
      }
      if (isAffected && index.predicate() != null) {
        IndexDdl.requireImmutable(
            expressions.compileIndexPredicate(Parser.parseExpression(index.predicate())),
            "predicate");
      }
      indexes.add(index.withDefinition(List.copyOf(keys), index.predicate()));
    }
    return table.withIndexes(indexes);
  }

  private static void recheckConstraints(
      DdlContext context, Table table, int position, boolean hasNewValues, boolean isWidened) {
    for (Constraint constraint : table.constraints()) {
      if (constraint.columns().contains(position)) {
        if (constraint instanceof Constraint.ForeignKey foreignKey) {
          recheckForeignKey(context, table, foreignKey, table.oid(), hasNewValues);
        } else if (hasNewValues
            && table.getTiming(constraint) != Constraint.Timing.NOT_DEFERRABLE) {
          DeferredChecks.discardChecks(
              context.createExecutionContext().getSession(), table, constraint, table.oid());
        } else if (constraint instanceof Constraint.Check check) {
          context.createExpressions(table).compileCheck(check.expression());
          if (check.validated()
              && (hasNewValues || (isWidened && mayDependOnWidth(table, check, position)))) {
            ConstraintValidation.checkLockedRows(context, table, check);
          }
        }
      }
    }
    for (Catalog.Referrer referrer : context.getCatalog().getReferrers(table.oid())) {
      if (referrer.foreignKey().referencedColumns().contains(position)) {
        recheckForeignKey(
            context, referrer.table(), referrer.foreignKey(), table.oid(), hasNewValues);
      }
    }
  }

  /** Comparisons and arithmetic do not, so the usual check needs no scan while writers wait. */
  private static boolean mayDependOnWidth(Table table, Constraint.Check check, int position) {
    return Trees.findAll(Parser.parseExpression(check.expression()), Expr.class).stream()
        .filter(node ->
            node instanceof Expr.FunctionCall
                || (node instanceof Expr.Binary binary
                    && Set.of("<<", ">>").contains(binary.operator())))
        .anyMatch(node -> RowReferences.findColumns(table, node).contains(position));
  }

  private static void recheckForeignKey(
      DdlContext context,
      Table child,
      Constraint.ForeignKey foreignKey,
      int retypedOid,
      boolean hasNewValues) {
    ForeignKeyMapping.checkTypes(context.getCatalog(), child, foreignKey);
    if (hasNewValues) {
      DeferredChecks.discardChecks(
          context.createExecutionContext().getSession(), child, foreignKey, retypedOid);
      context.lockTable(child.oid(), TableLockMode.SHARE);
      context.lockTable(foreignKey.referencedTableOid(), TableLockMode.SHARE);
      if (foreignKey.validated()) {
        ConstraintValidation.checkLockedRows(context, child, foreignKey);
      }
    }
  }
}
