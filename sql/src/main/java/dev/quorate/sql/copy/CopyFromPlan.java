package dev.quorate.sql.copy;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.binder.RowSecurity;
import dev.quorate.sql.binder.WriteTarget;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.ddl.BulkLoad;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.dml.RowInserter;
import dev.quorate.sql.dml.StatementTriggers;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.dml.TableWriter;
import dev.quorate.sql.dml.TriggerConditions;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ProgressRegistry;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.TransactionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** COPY FROM STDIN. */
public final class CopyFromPlan implements StatementPlan {
  /** The part of the transaction size limit at which COPY turns into a {@link BulkLoad}. */
  private static final double BULK_LOAD_SIZE_FRACTION = 0.5;

  /** The same for a subscription's copy, in lines. No local writer should need its table. */
  private static final long REPLICATED_BULK_LOAD_LINE_COUNT = 10_000;

  private final CatalogStore store;
  private final Table table;
  private final int[] positions;
  private final List<Column> columns;
  private final CopyOptions options;
  private final RowInserter inserter;
  private final StatementTriggers triggers;

  /** Whether a function can read or write the table, and so must not miss rows of a bulk load. */
  private final boolean callsVolatileRoutine;

  /** A load that starts in the middle would show a function the earlier rows, and later commits. */
  private final boolean callsStableRoutine;

  /** As in PostgreSQL, a row of a view counts whatever its INSTEAD OF trigger returns. */
  private final boolean countsSkippedRows;

  private final @Nullable Scalar condition;

  /** By position; null for the columns that the input supplies. */
  private final Scalar[] defaults;

  public CopyFromPlan(
      ExecutionContext context,
      NameResolver resolver,
      CatalogStore store,
      UtilityStatement.CopyFrom statement) {
    this.store = store;
    Relation relation = DmlPlanner.requireWritable(resolver.resolveRelation(statement.table()));
    table = TriggerConditions.toTable(relation).withAcl(relation.acl());
    List<Integer> copied = resolveColumns(table, statement.columns());
    resolver.requireColumnPrivilege(relation, Privilege.INSERT, copied);
    if (relation instanceof ViewDefinition
        && !WriteTarget.hasInsteadTrigger(
            context.getCatalog(), relation, TriggerStatement.Event.INSERT)) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "cannot copy to view \"" + table.name() + "\"")
          .with(SqlException.Field.HINT, "Provide an INSTEAD OF INSERT trigger.");
    }
    if (!context.getSecurity().isReplicatedStatement()
        && RowSecurity.isEnforced(context, resolver, table)) {
      throw SqlException.unsupported("COPY FROM with row-level security")
          .with(SqlException.Field.HINT, "Use INSERT statements instead.");
    }
    positions = copied.stream().mapToInt(Integer::intValue).toArray();
    columns = copied.stream().map(table.columns()::get).toList();
    options =
        new CopyOptions(statement.options(), columns.stream().map(Column::name).toList(), true);
    TableExpressions expressions = new TableExpressions(context, table);
    inserter = TableWriter.forInsert(expressions);
    triggers =
        new StatementTriggers(context, table, List.of(TriggerStatement.Event.INSERT), new BitSet());
    condition =
        statement.where() == null
            ? null
            : TableExpressions.forUserText(context, table).compileCondition(statement.where());
    // The condition runs before the generated columns are computed. Its slots are positions.
    if (condition != null
        && Scalars.getSlots(condition).stream()
            .anyMatch(slot ->
                slot < table.columns().size()
                    && table.columns().get(slot).generation() == Column.Generation.STORED)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "generated columns are not supported in COPY FROM WHERE conditions");
    }
    defaults = new Scalar[table.columns().size()];
    table.getLivePositions().stream()
        .filter(position -> !copied.contains(position))
        .forEach(position -> defaults[position] = expressions.compileDefault(position));
    columns.forEach(column -> expressions.addInputEffects(column.type()));
    callsVolatileRoutine =
        expressions.getEffects().contains(Effect.WRITES_ROWS)
            || (condition != null && Scalars.callsUserRoutine(condition));
    callsStableRoutine = expressions.getEffects().contains(Effect.CALLS_STABLE_ROUTINE);
    countsSkippedRows = context.getCatalog().find(ViewDefinition.class, table.oid()) != null;
  }

  /** Returns the positions of {@code names}, or of all columns that are not generated. */
  static List<Integer> resolveColumns(Table table, List<String> names) {
    if (names.isEmpty()) {
      return table.getLivePositions().stream()
          .filter(
              position -> table.columns().get(position).generation() != Column.Generation.STORED)
          .toList();
    }
    List<Integer> positions = new ArrayList<>();
    for (String name : names) {
      int position = table.resolveColumn(name);
      if (table.columns().get(position).generation() == Column.Generation.STORED) {
        throw new SqlException(
                SqlState.INVALID_COLUMN_REFERENCE, "column \"" + name + "\" is a generated column")
            .with(SqlException.Field.DETAIL, "Generated columns cannot be used in COPY.");
      }
      if (positions.contains(position)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
      positions.add(position);
    }
    return positions;
  }

  @Override
  public CommandResult execute(ExecutionContext context, ResultSink sink) {
    context.requireWritable("COPY FROM");
    context.requireBlocking();
    lockRelations(context);
    triggers.fireBefore(context);
    Destination destination = new Destination(context);
    context.getTransaction().forbidRerun();
    try (ProgressRegistry.Task progress =
        ProgressRegistry.startTask(context, "COPY FROM", table.oid(), 0)) {
      return copyInput(context, sink, destination, progress);
    }
  }

  /** A lock that is first taken after a schema change would need a rerun, which COPY cannot do. */
  private void lockRelations(ExecutionContext context) {
    Set<Integer> oids = new LinkedHashSet<>();
    for (Table member : context.getCatalog().listSubtree(table)) {
      oids.add(member.oid());
      for (Constraint constraint : member.constraints()) {
        // A subscription checks no foreign key.
        if (constraint instanceof Constraint.ForeignKey key
            && !context.getSecurity().isReplicatedStatement()) {
          oids.add(key.referencedTableOid());
        }
      }
    }
    if (Arrays.stream(defaults).anyMatch(Objects::nonNull)) {
      context.getCatalog().getOwnedSequences(table.oid()).forEach(owned -> oids.add(owned.oid()));
    }
    oids.forEach(oid -> context.getTransaction().lockTable(oid, TableLockMode.WRITE));
  }

  private CommandResult copyInput(
      ExecutionContext context,
      ResultSink sink,
      Destination destination,
      ProgressRegistry.Task progress) {
    boolean isBinary = options.format == CopyOptions.Format.BINARY;
    InputStream input = new CountedInput(sink.startCopyInput(isBinary, columns.size()), progress);
    RowReader reader =
        isBinary
            ? new BinaryReader(input, columns, context)
            : new DelimitedReader(
                input, options, columns, context, destination.findRowEncoder(progress));
    try {
      long rowCount = copyRows(context, reader, destination, progress) + destination.packedRowCount;
      destination.finish();
      input.transferTo(OutputStream.nullOutputStream());
      triggers.queueAfter(context);
      context.runEndActions();
      return new CommandResult("COPY", rowCount);
    } catch (IOException e) {
      throw new SqlException(SqlState.IO_ERROR, "could not read COPY data: " + e.getMessage());
    } catch (TransactionException e) {
      throw e.getReason() == TransactionException.Reason.TOO_LARGE
          ? createTooLargeError(e, reader)
          : e;
    }
  }

  private long copyRows(
      ExecutionContext context,
      RowReader reader,
      Destination destination,
      ProgressRegistry.Task progress)
      throws IOException {
    Object[] values = new Object[positions.length];
    long rowCount = 0;
    while (readRow(reader, values)) {
      context.chargeWork(1);
      try {
        Object[] row = completeRow(context, values);
        if (condition != null && !condition.test(row, context)) {
          progress.addExcludedRow();
          continue;
        }
        if (inserter.fireBeforeTriggers(context, row)) {
          inserter.prepare(context, row);
          destination.addRow(row, reader.getEncodedRow(), reader.getLineNumber());
          progress.addRows(1);
          rowCount++;
        } else if (countsSkippedRows) {
          rowCount++;
        }
      } catch (SqlException e) {
        throw addLocation(e, reader.getLineNumber(), "");
      }
    }
    return rowCount;
  }

  private boolean readRow(RowReader reader, Object[] values) throws IOException {
    try {
      return reader.readRow(values);
    } catch (SqlException e) {
      throw addLocation(e, reader.getLineNumber(), reader.describePosition());
    }
  }

  private Object[] completeRow(ExecutionContext context, Object[] values) {
    Object[] row = new Object[defaults.length];
    for (int index = 0; index < positions.length; index++) {
      row[positions[index]] = values[index];
    }
    long rowBytes = 0;
    for (int position = 0; position < row.length; position++) {
      if (defaults[position] != null) {
        row[position] = defaults[position].evaluate(row, context);
        rowBytes = Scalars.reserveRow(rowBytes, defaults[position], row[position]);
      }
    }
    return row;
  }

  private SqlException addLocation(SqlException error, long lineNumber, String position) {
    return error.addContext("COPY " + table.name() + ", line " + lineNumber + position);
  }

  private SqlException createTooLargeError(TransactionException cause, RowReader reader) {
    return addLocation(
            new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, String.valueOf(cause.getMessage())),
            reader.getLineNumber(),
            "")
        .with(
            SqlException.Field.HINT,
            "Split the input, or load an empty table that has no foreign key, which has no such limit.");
  }

  /**
   * Inserts rows, which lets other writers go on. If the table was empty, it bulk-loads instead
   * when the transaction holds the schema lock anyway, or once it is about to grow too large.
   */
  private final class Destination {
    private final ExecutionContext context;
    private boolean mayBulkLoad;
    private @Nullable BulkLoad bulkLoad;
    long packedRowCount;

    Destination(ExecutionContext context) {
      this.context = context;
      mayBulkLoad =
          inserter.allowsBulkLoad()
              && triggers.isEmpty()
              && !callsVolatileRoutine
              && BulkLoad.isTableEmpty(context.getTransaction(), table);
      if (mayBulkLoad && context.getTransaction().getSchemaVersion() < 0) {
        bulkLoad = BulkLoad.start(context, store, table);
      }
      mayBulkLoad &= !callsStableRoutine;
    }

    /** Returns what encodes the values of a line, if they are the whole row of a bulk load. */
    @Nullable RowEncoder findRowEncoder(ProgressRegistry.Task progress) {
      if (bulkLoad == null || positions.length < table.getLivePositions().size()) {
        return null;
      }
      RowCodec codec = new TableLayout(table).getRowCodec();
      BulkLoad load = bulkLoad;
      boolean mayPack = load.isKeyless() && condition == null && !context.usesVersion3Results();
      return new RowEncoder() {
        @Override
        public Object[] completeRow(Object[] values) {
          return CopyFromPlan.this.completeRow(context, values);
        }

        @Override
        public byte[] encodeRow(Object[] row) {
          return codec.encode(row);
        }

        @Override
        public boolean isLoadable(Object[] row) {
          return mayPack && inserter.isValidWithoutSession(row);
        }

        @Override
        public void loadRows(byte[] bytes, int[] ends) {
          context.chargeWork(ends.length);
          load.addKeylessRows(bytes, ends);
          progress.addRows(ends.length);
          packedRowCount += ends.length;
        }
      };
    }

    void addRow(Object[] row, byte @Nullable [] encodedRow, long lineNumber) {
      if (bulkLoad == null && mayBulkLoad && isBulkLoadDue(lineNumber)) {
        mayBulkLoad = BulkLoad.tryLockLate(context, store, table);
        bulkLoad = mayBulkLoad ? new BulkLoad(context, store, table) : null;
      }
      if (bulkLoad == null) {
        inserter.insert(context, row);
      } else {
        bulkLoad.addRow(row, encodedRow, lineNumber);
      }
    }

    private boolean isBulkLoadDue(long lineNumber) {
      return context.getTransaction().getUsedSizeFraction() > BULK_LOAD_SIZE_FRACTION
          || (lineNumber > REPLICATED_BULK_LOAD_LINE_COUNT
              && context.getSecurity().isReplicatedStatement());
    }

    void finish() {
      if (bulkLoad != null) {
        bulkLoad.finish((error, lineNumber) -> addLocation(error, lineNumber, ""));
      }
    }
  }
}
