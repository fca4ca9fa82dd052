package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.PublishedTable;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.Annotation;
import dev.quorate.sql.dml.StatementTriggers;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.TableLockMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** TRUNCATE, which gives tables new storage and so takes constant time. */
final class Truncation {
  private Truncation() {}

  static void truncate(DdlContext context, DdlStatement.Truncate statement) {
    NameResolver resolver = context.createResolver();
    Catalog catalog = context.getCatalog();
    List<Table> tables = new ArrayList<>();
    Set<Integer> oids = new HashSet<>();
    Consumer<Table> adder =
        named -> {
          resolver.requirePrivilege(named, Privilege.TRUNCATE);
          catalog.listSubtree(named).stream()
              .filter(table -> oids.add(table.oid()))
              .forEachOrdered(tables::add);
        };
    for (QualifiedName name : statement.tables()) {
      Table table = resolver.resolvePlainTable(name);
      if (name.isOnly() && table.isPartitioned()) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "cannot truncate only a partitioned table");
      }
      adder.accept(table);
    }
    for (int index = 0; index < tables.size(); index++) {
      Table table = tables.get(index);
      for (Catalog.Referrer referrer : catalog.getReferrersOfRows(table)) {
        Table child = referrer.table();
        if (!oids.contains(child.oid()) && !context.isPartialTruncation()) {
          if (!statement.cascade()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint")
                .with(
                    SqlException.Field.DETAIL,
                    "Table \"" + child.name() + "\" references \"" + table.name() + "\".")
                .with(
                    SqlException.Field.HINT,
                    "Truncate table \""
                        + child.name()
                        + "\" at the same time, or use TRUNCATE ... CASCADE.");
          }
          context.addNotice(
              SqlState.SUCCESSFUL_COMPLETION,
              "truncate cascades to table \"" + child.name() + "\"");
          adder.accept(child);
        }
      }
    }
    tables.forEach(table -> context.lockTable(table.oid(), TableLockMode.EXCLUSIVE));
    ExecutionContext execution = context.createExecutionContext();
    List<StatementTriggers> triggers =
        tables.stream()
            .map(table ->
                new StatementTriggers(
                    execution, table, List.of(TriggerStatement.Event.TRUNCATE), new BitSet()))
            .filter(candidate -> !candidate.isEmpty())
            .toList();
    fireTriggers(context, triggers, () -> triggers.forEach(each -> each.fireBefore(execution)));
    annotateTruncation(context, tables, statement);
    for (Table table : tables) {
      context.discardStorage(table);
      context.editor.put(StorageBuilder.assignNewStorage(context, table).withEstimatedRowCount(-1));
      if (statement.restartIdentity()) {
        for (Sequence sequence : catalog.getOwnedSequences(table.oid())) {
          context.requireOwner(sequence);
          SequenceDdl.restart(context, sequence, sequence.range().start());
        }
      }
    }
    fireTriggers(
        context,
        triggers,
        () -> {
          triggers.forEach(each -> each.queueAfter(execution));
          execution.runEndActions();
        });
  }

  private static void annotateTruncation(
      DdlContext context, List<Table> tables, DdlStatement.Truncate statement) {
    List<Table> published =
        tables.stream()
            .filter(table -> !PublishedTable.listAll(context.getCatalog(), table).isEmpty())
            .toList();
    if (!published.isEmpty()) {
      ByteBuffer oids = ByteBuffer.allocate(Integer.BYTES * published.size());
      published.forEach(table -> oids.putInt(table.oid()));
      int options = (statement.cascade() ? 1 : 0) | (statement.restartIdentity() ? 2 : 0);
      Annotation.write(context.transaction, Annotation.Kind.TRUNCATE, options, oids.array());
    }
  }

  /** The triggers see the changes so far, and may write to the tables. */
  private static void fireTriggers(
      DdlContext context, List<StatementTriggers> triggers, Runnable firing) {
    if (!triggers.isEmpty()) {
      context.editor.publish();
      context.createExecutionContext().getSession().getActiveStatements().clearAltered();
      firing.run();
    }
  }
}
