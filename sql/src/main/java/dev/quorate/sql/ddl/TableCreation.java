package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.PartitionClause;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.PublishedTable;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.dml.RowInserter;
import dev.quorate.sql.dml.TableWriter;
import dev.quorate.sql.dml.WriterExclusion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CREATE TABLE. Storage options only tune PostgreSQL's storage, and are ignored. */
final class TableCreation {
  private TableCreation() {}

  static void create(DdlContext context, DdlStatement.CreateTable statement) {
    List<TableCopy> copies =
        statement.likes().stream().map(like -> new TableCopy(context, like)).toList();
    Table table =
        createEmpty(
            context,
            statement.name(),
            statement.ifNotExists(),
            statement.persistence(),
            statement.options().onCommit());
    if (table == null) {
      return;
    }
    context.markEmpty(table.oid());
    if (statement.parent() == null) {
      defineColumns(context, table, statement, copies);
    } else {
      PartitionDdl.createPartition(context, table, statement, statement.parent());
    }
    List<TableConstraint> constraints = new ArrayList<>();
    statement.columns().forEach(column -> constraints.addAll(column.constraints()));
    constraints.addAll(statement.constraints());
    ConstraintDdl.addAll(context, table.oid(), constraints);
  }

  private static void defineColumns(
      DdlContext context,
      Table emptyTable,
      DdlStatement.CreateTable statement,
      List<TableCopy> copies) {
    Table table = emptyTable;
    List<ColumnDefinition> columns = statement.columns();
    int copyIndex = 0;
    for (int index = 0; index <= columns.size(); index++) {
      while (copyIndex < copies.size()
          && statement.likes().get(copyIndex).precedingColumnCount() == index) {
        table = copies.get(copyIndex++).appendColumns(table);
      }
      if (index < columns.size()) {
        table = ColumnDefinitions.append(context, table, columns.get(index));
      }
    }
    context.editor.put(table);
    for (ColumnDefinition column : columns) {
      table =
          ColumnDefinitions.addValueSource(
              context, table, table.resolveColumn(column.name()), column);
    }
    for (int position = 0; position < table.columns().size(); position++) {
      if (table.columns().get(position).generation() == Column.Generation.STORED) {
        ColumnDefinitions.compileGenerated(context, table, position);
      }
    }
    PartitionClause.Key partitionKey = statement.options().partitionKey();
    context.editor.put(
        partitionKey == null ? table : PartitionDdl.defineKey(context, table, partitionKey));
    for (TableCopy copy : copies) {
      copy.copyProperties(table.oid());
    }
  }

  static CommandResult createAs(
      DdlContext context, DdlStatement.CreateTableAs statement, List<DataType> parameterTypes) {
    CommandResult withoutRows = CommandResult.of("CREATE TABLE AS");
    Table table =
        createEmpty(
            context,
            statement.name(),
            statement.ifNotExists(),
            statement.persistence(),
            statement.onCommit());
    if (table == null) {
      return withoutRows;
    }
    ExecutionContext execution = context.createExecutionContext();
    NameResolver resolver = execution.createResolver();
    Binder binder = DmlPlanner.createBinder(execution, resolver, parameterTypes);
    binder.enableVariables();
    binder.enableCustomPlans();
    DataPlan plan = new DataPlan(binder, statement.query());
    CatalogReads.record(context.transaction, resolver.getReadIds());
    for (Column column :
        ColumnDefinitions.fromResult(plan.getQueryPlan().columns(), statement.columnNames())) {
      table = ColumnDefinitions.append(table, column);
    }
    if (!statement.withData()) {
      context.editor.put(table);
      return withoutRows;
    }
    if (!PublishedTable.listAll(context.getCatalog(), table).isEmpty()) {
      WriterExclusion.lockBuildSources(execution, binder.getUsedTableOids());
      // Decoding needs the table's definition ahead of its rows.
      context.editor.put(table);
      context.editor.publish();
      ExecutionContext writing = context.createExecutionContext();
      RowInserter inserter = TableWriter.forInsert(context.createExpressions(table));
      return new CommandResult("SELECT", plan.run(execution, row -> inserter.insert(writing, row)));
    }
    BulkWriter output = BulkWriter.forTable(context, table);
    return new CommandResult(
        "SELECT",
        QueryLoad.fillStorage(context, table, execution, statement.query(), binder, plan, output));
  }

  /** Returns a table with no columns, or null if IF NOT EXISTS skips the statement. */
  static @Nullable Table createEmpty(
      DdlContext context,
      QualifiedName name,
      boolean ifNotExists,
      DdlStatement.Persistence persistence,
      DdlStatement.@Nullable OnCommit onCommit) {
    Schema schema = TemporaryDdl.resolveCreationSchema(context, name, persistence);
    if (onCommit != null && !schema.isTemporary()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
    }
    if (!context.checkRelationNameIsFree(schema.oid(), name.name(), ifNotExists)) {
      return null;
    }
    context.checkTypeNameIsFree(schema.oid(), name.name());
    int oid = context.editor.allocateId();
    if (onCommit != null) {
      context.editor.setOnCommit(oid, onCommit);
    }
    return new Table(
        oid,
        schema.oid(),
        name.name(),
        context.createAcl(schema, DefaultPrivileges.Target.TABLES),
        context.editor.allocateId(),
        List.of(),
        List.of(),
        List.of(),
        -1,
        null,
        null,
        null,
        persistence == DdlStatement.Persistence.UNLOGGED && UnloggedTables.canStoreFlag(context));
  }
}
