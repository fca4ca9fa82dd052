package dev.quorate.sql;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.UtilityStatement;

/** The classes of statement that the protocol or a transaction block treats differently. */
public enum Command {
  /** Like the next three, it has no RETURNING clause. */
  PLAIN_INSERT,
  PLAIN_UPDATE,
  PLAIN_DELETE,
  PLAIN_MERGE,
  COPY_FROM,
  COPY_TO,
  /** Fills a new table or a materialized view with the rows of a query. */
  QUERY_LOAD,
  LOCK_TABLES,
  /** Cannot share its transaction, so it commits before Sync. */
  SELF_COMMITTING,
  DISCARD_ALL,
  OTHER;

  static Command classify(Statement statement) {
    return switch (statement) {
      case DataStatement.Insert insert when insert.returning().isEmpty() -> PLAIN_INSERT;
      case DataStatement.Update update when update.returning().isEmpty() -> PLAIN_UPDATE;
      case DataStatement.Delete delete when delete.returning().isEmpty() -> PLAIN_DELETE;
      case DataStatement.Merge _ -> PLAIN_MERGE;
      case UtilityStatement.CopyFrom _ -> COPY_FROM;
      case UtilityStatement.CopyTableTo _, UtilityStatement.CopyQueryTo _ -> COPY_TO;
      case DdlStatement.CreateTableAs _,
          DdlStatement.CreateMaterializedView _,
          DdlStatement.RefreshMaterializedView _ ->
          QUERY_LOAD;
      case UtilityStatement.LockTables _ -> LOCK_TABLES;
      case DdlStatement.CreateIndex create when create.concurrently() -> SELF_COMMITTING;
      case DdlStatement.Reindex reindex when reindex.concurrently() -> SELF_COMMITTING;
      case DdlStatement.Drop drop when drop.concurrently() -> SELF_COMMITTING;
      case UtilityStatement.Vacuum _ -> SELF_COMMITTING;
      case SessionStatement.Discard discard
          when discard.target() == SessionStatement.DiscardTarget.ALL ->
          DISCARD_ALL;
      default -> OTHER;
    };
  }

  /** Returns whether it changes rows and reports only their count. */
  public boolean isPlainWrite() {
    return this == PLAIN_INSERT
        || this == PLAIN_UPDATE
        || this == PLAIN_DELETE
        || this == PLAIN_MERGE;
  }

  /** Returns whether its later attempts lock the tables that it reads, for a limited time. */
  public boolean locksSources() {
    return this == PLAIN_INSERT || this == QUERY_LOAD;
  }

  public boolean isCopy() {
    return this == COPY_FROM || this == COPY_TO;
  }

  /** Returns whether it gets 25001 in a transaction block. */
  public boolean needsOwnTransaction() {
    return this == SELF_COMMITTING || this == DISCARD_ALL;
  }
}
