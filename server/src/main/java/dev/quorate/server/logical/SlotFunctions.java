package dev.quorate.server.logical;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.codec.Annotation;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.function.FunctionDeclaration;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.LsnFormat;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.StatementMemory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** The SQL functions of slots, positions and logical messages. */
final class SlotFunctions implements Extension {
  private static final String CHANGES_PARAMETERS =
      "(name, pg_lsn, int4, text...) (lsn pg_lsn, xid xid, data bytea)";
  private static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int ROW_OVERHEAD_BYTES = 128;

  private final LogicalReplication replication;

  SlotFunctions(LogicalReplication replication) {
    this.replication = replication;
  }

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    for (String name : List.of("lsn", "flush_lsn", "insert_lsn")) {
      builder
          .define("pg_current_wal_" + name + "() pg_lsn")
          .markVolatile()
          .asNary((context, _) -> {
            ExecutionContext.from(context).requireBlocking();
            return replication.readCurrentPosition();
          });
    }
    // No node is in recovery.
    builder.define("pg_last_wal_receive_lsn() pg_lsn").markStable().asNary((_, _) -> null);
    builder.define("pg_last_wal_replay_lsn() pg_lsn").markStable().asNary((_, _) -> null);
    for (String type : List.of("text", "bytea")) {
      builder
          .define("pg_logical_emit_message(bool, text, " + type + ") pg_lsn")
          .markVolatile()
          .addEffects(Effect.WRITES_ROWS, Effect.WRITES_UNCOUNTED_ROWS)
          .asNary((context, arguments) -> emitMessage(ExecutionContext.from(context), arguments));
    }
    declareOperation(builder, "pg_drop_replication_slot(name) void")
        .asNary((context, arguments) -> {
          replication.dropSlot(startOperation(context), (String) arguments[0], false);
          return "";
        });
    defineRecordOperation(
        builder,
        "pg_create_logical_replication_slot(slot_name name, plugin name, temporary bool = false,"
            + " twophase bool = false) (slot_name name, lsn pg_lsn)",
        this::createSlot);
    defineRecordOperation(
        builder,
        "pg_replication_slot_advance(slot_name name, upto_lsn pg_lsn) (slot_name name, end_lsn pg_lsn)",
        this::advanceSlot);
    for (String verb : List.of("get", "peek")) {
      String declaration = "pg_logical_slot_" + verb + "_binary_changes" + CHANGES_PARAMETERS;
      DataType rowType = Signature.parse(declaration).resultType();
      boolean consumes = verb.equals("get");
      (consumes ? declareOperation(builder, declaration) : declareCall(builder, declaration))
          .acceptNulls()
          .asSetReturning((context, arguments) ->
              readChanges(ExecutionContext.from(context), arguments, consumes).stream()
                  .map(values -> new RecordValue(rowType, values))
                  .iterator());
    }
  }

  /** Declares a function that changes a slot, and so must call {@link #startOperation}. */
  private static FunctionDeclaration declareOperation(
      FunctionRegistry.Builder builder, String declaration) {
    return declareCall(builder, declaration).addEffects(Effect.PREVENTS_RETRY);
  }

  private static FunctionDeclaration declareCall(
      FunctionRegistry.Builder builder, String declaration) {
    return builder.define(declaration).markVolatile().addEffects(Effect.ADMINISTERS_CLUSTER);
  }

  private static void defineRecordOperation(
      FunctionRegistry.Builder builder,
      String declaration,
      BiFunction<ExecutionContext, Object[], Object[]> body) {
    DataType rowType = Signature.parse(declaration).resultType();
    declareOperation(builder, declaration)
        .asNary((context, arguments) ->
            new RecordValue(rowType, body.apply(ExecutionContext.from(context), arguments)));
  }

  private static Caller startOperation(FunctionContext functionContext) {
    ExecutionContext context = ExecutionContext.from(functionContext);
    Caller caller = authorizeCaller(context);
    SessionState session = context.getSession();
    if (context.getTransaction().isReadOnly()
        && !session.isReadOnly()
        && (context.isNested() || session.getPlanEffects().contains(Effect.RUNS_UNANALYZED_CODE))) {
      // A routine could need the coordinator later, when the statement can no longer start again.
      throw new NeedsCoordinatorException();
    }
    context.startUnrepeatableEffect();
    return caller;
  }

  private static Caller authorizeCaller(ExecutionContext context) {
    LogicalReplication.requirePrivilege(context.readNewestRole());
    context.getTransaction().forbidRerun();
    return new Caller(
        context.getSession().getDatabaseOid(),
        context.getSession().getProcessId(),
        () -> context.chargeWork(1));
  }

  /** The event of the message is not logged yet, so the result is a position before it. */
  private long emitMessage(ExecutionContext context, Object[] arguments) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "pg_logical_emit_message");
    context.requireWritable("pg_logical_emit_message()");
    byte[] prefix = ((String) arguments[1]).getBytes(StandardCharsets.UTF_8);
    byte[] message =
        arguments[2] instanceof String text
            ? text.getBytes(StandardCharsets.UTF_8)
            : (byte[]) arguments[2];
    if ((long) prefix.length + message.length > MAX_MESSAGE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a logical message cannot exceed " + MAX_MESSAGE_BYTES + " bytes");
    }
    byte[] content =
        ByteBuffer.allocate(prefix.length + 1 + message.length)
            .put(prefix)
            .put((byte) 0)
            .put(message)
            .array();
    int databaseOid = context.getSession().getDatabaseOid();
    long position = replication.getAppliedPosition();
    if ((Boolean) arguments[0]) {
      Annotation.write(context.getTransaction(), Annotation.Kind.MESSAGE, databaseOid, content);
    } else {
      context.startUnrepeatableEffect();
      SideTransactions.run(
          context,
          side -> {
            Annotation.write(side, Annotation.Kind.NON_TRANSACTIONAL_MESSAGE, databaseOid, content);
            return true;
          });
    }
    return position;
  }

  private Object[] createSlot(ExecutionContext context, Object[] arguments) {
    Caller caller = startOperation(context);
    if ((Boolean) arguments[2]) {
      throw SqlException.unsupported("a temporary slot outside a replication connection");
    }
    // The creation would wait for this transaction.
    if (context.getTransaction().hasEffects() || context.getTransaction().holdsTableWriteLock()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "cannot create logical replication slot in transaction that has performed writes"
              + " or has locked a table for them");
    }
    Slot slot =
        replication.createSlot(caller, (String) arguments[0], (String) arguments[1], false, false);
    return new Object[] {slot.name(), slot.confirmedPosition()};
  }

  private Object[] advanceSlot(ExecutionContext context, Object[] arguments) {
    String name = (String) arguments[0];
    try (SlotLease lease = SlotLease.acquire(replication.registry, name, startOperation(context))) {
      long position = Math.min((Long) arguments[1], replication.getAppliedPosition());
      if (position < lease.slot.confirmedPosition()) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot advance replication slot to %s, minimum is %s"
                .formatted(
                    LsnFormat.formatLsn(position),
                    LsnFormat.formatLsn(lease.slot.confirmedPosition())));
      }
      PgOutputOptions noOutput = new PgOutputOptions(List.of(), false, false);
      decodeChanges(context, lease, noOutput, position, Long.MAX_VALUE, true);
      lease.confirmPosition(position);
      return new Object[] {name, position};
    }
  }

  private List<Object[]> readChanges(
      ExecutionContext context, Object[] arguments, boolean consumes) {
    Caller caller = consumes ? startOperation(context) : authorizeCaller(context);
    List<Object> words = Arrays.asList(arguments).subList(3, arguments.length);
    if (arguments[0] == null || words.contains(null) || words.size() % 2 != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a slot name and pairs of option names and values are required");
    }
    List<Option> options = new ArrayList<>();
    for (int index = 0; index < words.size(); index += 2) {
      options.add(
          new Option(
              (String) words.get(index), (String) words.get(index + 1), List.of(), Position.NONE));
    }
    PgOutputOptions output = PgOutputOptions.parse(options);
    try (SlotLease lease = SlotLease.acquire(replication.registry, (String) arguments[0], caller)) {
      return decodeChanges(
          context,
          lease,
          output,
          Math.min(
              arguments[1] instanceof Long limit && limit != 0 ? limit : Long.MAX_VALUE,
              replication.getAppliedPosition()),
          arguments[2] instanceof Long count && count > 0 ? count : Long.MAX_VALUE,
          consumes);
    }
  }

  /**
   * Decodes whole transactions that commit before {@code endPosition}, until it has {@code
   * maxRowCount} rows.
   */
  private List<Object[]> decodeChanges(
      ExecutionContext context,
      SlotLease lease,
      PgOutputOptions options,
      long endPosition,
      long maxRowCount,
      boolean consumes) {
    RowCollector collector = new RowCollector(context);
    LogDecoder decoder =
        replication.createDecoder(
            lease.slot, context.getSession(), lease.slot.confirmedPosition(), options, collector);
    while (decoder.decodeEvents(
        lsn -> Positions.ofCommit(lsn) < endPosition && collector.rows.size() < maxRowCount)) {
      context.chargeWork(1);
    }
    lease.checkNotEnded();
    if (consumes) {
      lease.addCheckpoint(decoder.getCheckpoint(), decoder.getSignificantLsn());
      lease.confirmPosition(Positions.afterEvent(decoder.getDecodedLsn()));
    }
    return collector.rows;
  }

  private static final class RowCollector implements PgOutputEncoder.Sink {
    final List<Object[]> rows = new ArrayList<>();
    private final ByteBuf message = Unpooled.buffer();
    private final ExecutionContext context;
    private long totalBytes;

    RowCollector(ExecutionContext context) {
      this.context = context;
    }

    @Override
    public void onProgress() {
      context.chargeWork(1);
    }

    @Override
    public ByteBuf startMessage(long position, int transactionId) {
      rows.add(new Object[] {position, Integer.toUnsignedLong(transactionId), null});
      return message.clear();
    }

    @Override
    public void finishMessage() {
      totalBytes += ROW_OVERHEAD_BYTES + message.readableBytes();
      StatementMemory.reserveStructure(totalBytes);
      rows.getLast()[2] = ByteBufUtil.getBytes(message);
    }
  }
}
