package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Materialization;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.TableLockMode;
import java.util.List;
import java.util.Objects;

/** Creates and refreshes materialized views. A refresh replaces the storage, as a rewrite does. */
final class MaterializedViewDdl {
  private MaterializedViewDdl() {}

  static CommandResult create(DdlContext context, DdlStatement.CreateTableAs statement) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "a materialized view");
    CommandResult withoutRows = CommandResult.of("CREATE MATERIALIZED VIEW");
    ViewDefinition query = ViewDdl.defineQuery(context, statement.query(), statement.columnNames());
    // It refuses the temporary schema.
    context.createResolver().resolveCreationSchema(statement.name());
    Table table =
        TableCreation.createEmpty(
            context,
            statement.name(),
            statement.ifNotExists(),
            statement.persistence(),
            statement.onCommit());
    if (table == null) {
      return withoutRows;
    }
    if (table.isTemporary()) {
      throw SqlException.unsupported("a temporary materialized view");
    }
    for (Column column : query.columns()) {
      table = ColumnDefinitions.append(table, column);
    }
    context.editor.put(query.asQueryOf(table.oid()));
    long rowCount =
        fillStorage(
            context,
            table.withMaterialization(new Materialization(query.oid(), statement.withData())));
    return statement.withData() ? new CommandResult("SELECT", rowCount) : withoutRows;
  }

  /** Readers take no lock, so CONCURRENTLY only adds PostgreSQL's conditions. */
  static void refresh(DdlContext context, DdlStatement.RefreshMaterializedView statement) {
    Table table = context.createResolver().resolveTable(statement.name());
    context.requireOwner(table);
    Materialization old = table.materialization();
    if (old == null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "\"" + table.name() + "\" is not a materialized view");
    }
    if (statement.concurrently()) {
      if (!old.isPopulated() || !statement.withData()) {
        throw new SqlException(
            old.isPopulated() ? SqlState.SYNTAX_ERROR : SqlState.FEATURE_NOT_SUPPORTED,
            "CONCURRENTLY needs a populated materialized view, and excludes WITH NO DATA");
      }
      if (table.indexes().stream()
          .noneMatch(index -> index.isUnique() && index.coversPlainColumns())) {
        throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot refresh materialized view \"" + table.name() + "\" concurrently")
            .with(
                SqlException.Field.HINT,
                "Create a unique index with no WHERE clause on one or more columns of the materialized view.");
      }
    }
    context.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
    context.discardStorage(table);
    fillStorage(
        context,
        StorageBuilder.assignNewStorage(context, table)
            .withEstimatedRowCount(-1)
            .withMaterialization(new Materialization(old.queryOid(), statement.withData())));
  }

  /**
   * Refuses the actions that would change the columns or the constraints of a materialized view.
   */
  static void checkAction(CatalogObject object, AlterAction action) {
    if (object instanceof Table table
        && table.isMaterializedView()
        && !(action instanceof AlterAction.RenameTo
            || action instanceof AlterAction.RenameColumn
            || action instanceof AlterAction.SetSchema
            || action instanceof AlterAction.SetOwner
            || action instanceof AlterAction.SetStorageOptions
            || action instanceof AlterAction.Tune)) {
      throw ObjectAlteration.createWrongKindError(table);
    }
  }

  /** Stores {@code table}, whose storage is new, with the rows that its owner reads. */
  private static long fillStorage(DdlContext context, Table table) {
    if (!Objects.requireNonNull(table.materialization()).isPopulated()) {
      context.editor.put(table);
      return 0;
    }
    return context.runAsOwner(
        table,
        () -> {
          BulkWriter output = BulkWriter.forTable(context, table);
          ExecutionContext execution = context.createExecutionContext();
          ViewDefinition query = Objects.requireNonNull(context.getCatalog().findQuery(table));
          NameResolver resolver = execution.createResolver().forView(query);
          Binder binder = DmlPlanner.createBinder(execution, resolver, List.of());
          binder.enableCustomPlans();
          Query tree = Parser.parseQuery(query.query());
          DataPlan plan = binder.planStoredText(() -> new DataPlan(binder, tree));
          CatalogReads.record(context.transaction, resolver.getReadIds());
          return QueryLoad.fillStorage(context, table, execution, tree, binder, plan, output);
        });
  }
}
