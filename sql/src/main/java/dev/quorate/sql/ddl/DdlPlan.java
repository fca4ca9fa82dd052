package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.StatementPlan;

/** Executes a schema change. Its names are resolved when it runs, under the schema lock. */
public record DdlPlan(CatalogStore store, DdlStatement statement) implements StatementPlan {
  @Override
  public CommandResult execute(ExecutionContext execution, ResultSink sink) {
    String command = getCommand();
    execution.requireWritable(command);
    // Schema changes compile expressions and rebuild the catalog, which is too slow for an event
    // loop.
    execution.requireBlocking();
    DdlContext context = new DdlContext(execution, store.startEditing(execution.getTransaction()));
    BulkWriter.discardAbandonedStorage(context);
    switch (statement) {
      case DdlStatement.CreateTable create -> TableCreation.create(context, create);
      case DdlStatement.CreateIndex create -> IndexDdl.create(context, create);
      case DdlStatement.CreateSequence create -> SequenceDdl.create(context, create);
      default -> throw SqlException.unsupported(command);
    }
    context.editor.publish();
    return CommandResult.of(command);
  }

  private String getCommand() {
    return switch (statement) {
      case DdlStatement.CreateTable _ -> "CREATE TABLE";
      case DdlStatement.CreateTableAs _ -> "CREATE TABLE AS";
      case DdlStatement.CreateIndex _ -> "CREATE INDEX";
      case DdlStatement.CreateView _ -> "CREATE VIEW";
      case DdlStatement.CreateSequence _ -> "CREATE SEQUENCE";
      case DdlStatement.CreateSchema _ -> "CREATE SCHEMA";
      case DdlStatement.CreateEnum _ -> "CREATE TYPE";
      case DdlStatement.CreateDatabase _ -> "CREATE DATABASE";
      case DdlStatement.CreateRole _ -> "CREATE ROLE";
      case DdlStatement.AlterRole _ -> "ALTER ROLE";
      case DdlStatement.Alter alter -> "ALTER " + alter.kind();
      case DdlStatement.Drop drop -> "DROP " + drop.kind();
      case DdlStatement.Truncate _ -> "TRUNCATE TABLE";
      case DdlStatement.Comment _ -> "COMMENT";
      case DdlStatement.Grant grant -> grant.revoke() ? "REVOKE" : "GRANT";
      case DdlStatement.GrantRole grant -> grant.revoke() ? "REVOKE ROLE" : "GRANT ROLE";
    };
  }
}
