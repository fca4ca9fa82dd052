package dev.quorate.server.session;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.Formats;
import dev.quorate.pgwire.FrontendMessage;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.logical.Caller;
import dev.quorate.server.logical.ChangeSender;
import dev.quorate.server.logical.LogicalReplication;
import dev.quorate.server.logical.PgOutputOptions;
import dev.quorate.server.logical.Slot;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.LsnFormat;
import dev.quorate.sql.type.Types;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of a session that runs the replication protocol and imports snapshots. It is confined to
 * the event loop.
 */
final class ReplicationSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationSession.class);

  private final Session session;
  private final LogicalReplication replication;
  private final Channel channel;
  private final Map<String, Slot> temporarySlotsByName = new HashMap<>();
  private @Nullable Slot exportingSlot;
  private @Nullable ChangeSender sender;
  private CompletableFuture<?> streamEnd = Steps.DONE;
  private boolean isClosed;

  /** Read by the thread that runs the present command. */
  private volatile @Nullable SqlException interruptReason;

  ReplicationSession(Session session, Channel channel) {
    this.session = session;
    this.channel = channel;
    replication = getService(session);
  }

  private static LogicalReplication getService(Session session) {
    LogicalReplication replication = session.services.logicalReplication();
    if (replication == null) {
      throw SqlException.unsupported("logical replication on a node without a replicated log");
    }
    return replication;
  }

  /**
   * Makes the open transaction of {@code session} a read-only one at the exported snapshot {@code
   * name}.
   */
  static CompletableFuture<?> importSnapshot(Session session, String name) {
    session.block.checkSnapshotImport();
    LogicalReplication replication = getService(session);
    return runBlocking(session, () -> replication.importSnapshot(name))
        .thenAccept(session.block::adoptSnapshot);
  }

  private static <T> CompletableFuture<T> runBlocking(Session session, Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, LogicalReplication.EXECUTOR)
        .whenCompleteAsync((_, _) -> {}, session.eventLoop);
  }

  /** Precedes each query. As in PostgreSQL, that ends the export of a snapshot. */
  void startQuery() {
    interruptReason = null;
    Slot slot = exportingSlot;
    exportingSlot = null;
    if (slot != null) {
      runInBackground(() -> replication.endExport(slot));
    }
  }

  void interrupt(SqlException reason) {
    interruptReason = reason;
  }

  CompletableFuture<?> execute(ReplicationCommand command) {
    session.block.checkNotFailed();
    Caller caller =
        new Caller(
            session.state.getDatabaseOid(),
            session.state.getProcessId(),
            this::checkNotInterrupted);
    return switch (command) {
      case ReplicationCommand.IdentifySystem() ->
          runBlocking(
                  session,
                  () ->
                      new String[] {
                        Long.toUnsignedString(replication.getClusterId()),
                        "1",
                        LsnFormat.formatLsn(replication.readCurrentPosition()),
                        replication.readDatabaseName(caller.databaseOid())
                      })
              .thenAccept(values ->
                  writeRow(
                      "IDENTIFY_SYSTEM",
                      List.of("systemid", "timeline", "xlogpos", "dbname"),
                      values));
      case ReplicationCommand.CreateSlot create -> createSlot(caller, create);
      case ReplicationCommand.DropSlot(String name, boolean waits) ->
          runBlocking(
                  session,
                  () -> {
                    replication.dropSlot(caller, name, waits);
                    return name;
                  })
              .thenCompose(_ -> {
                endCreation(temporarySlotsByName.remove(name));
                return session.output.complete("DROP_REPLICATION_SLOT");
              });
      case ReplicationCommand.StartReplication start -> startStream(caller, start);
    };
  }

  private void checkNotInterrupted() {
    SqlException reason = interruptReason;
    if (reason != null) {
      throw reason;
    }
  }

  private CompletableFuture<?> createSlot(Caller caller, ReplicationCommand.CreateSlot command) {
    ReplicationCommand.SnapshotAction action = command.snapshotAction();
    if (action == ReplicationCommand.SnapshotAction.USE) {
      session.block.checkSnapshotImport();
    } else if (session.block.isOpen()
        && (action == ReplicationCommand.SnapshotAction.EXPORT
            || session.transaction.mayHaveWritten())) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "this CREATE_REPLICATION_SLOT must not be called inside a transaction");
    }
    boolean hasSnapshot = action != ReplicationCommand.SnapshotAction.NOTHING;
    return runBlocking(
            session,
            () ->
                replication.createSlot(
                    caller, command.name(), command.plugin(), command.isTemporary(), hasSnapshot))
        .thenCompose(slot -> {
          exportingSlot = hasSnapshot ? slot : null;
          if (slot.temporary()) {
            endCreation(temporarySlotsByName.put(slot.name(), slot));
          }
          if (isClosed) {
            close();
          }
          String snapshotName = LogicalReplication.getSnapshotName(slot);
          return (action == ReplicationCommand.SnapshotAction.USE
                  ? importSnapshot(session, snapshotName)
                  : Steps.DONE)
              .thenRun(() ->
                  writeRow(
                      "CREATE_REPLICATION_SLOT",
                      List.of("slot_name", "consistent_point", "snapshot_name", "output_plugin"),
                      slot.name(),
                      LsnFormat.formatLsn(slot.confirmedPosition()),
                      action == ReplicationCommand.SnapshotAction.EXPORT ? snapshotName : null,
                      command.plugin()));
        });
  }

  private void writeRow(String tag, List<String> names, @Nullable String... values) {
    ByteBuf output = session.output.getBuffer();
    BackendEncoder.writeRowDescription(
        output,
        names.stream()
            .map(name -> {
              DataType type = name.equals("timeline") ? Types.INT4 : Types.TEXT;
              return new BackendEncoder.Column(
                  name, 0, 0, type.getOid(), type.getLength(), DataType.NO_TYPMOD);
            })
            .toList(),
        Formats.TEXT);
    int lengthIndex = BackendEncoder.beginMessage(output, BackendEncoder.DATA_ROW);
    BackendEncoder.writeValues(
        output,
        Arrays.stream(values)
            .map(value -> value == null ? null : session.state.getClientEncoding().encode(value))
            .toArray(byte[][]::new));
    BackendEncoder.endMessage(output, lengthIndex);
    BackendEncoder.writeCommandComplete(output, tag);
  }

  private CompletableFuture<?> startStream(
      Caller caller, ReplicationCommand.StartReplication command) {
    if (session.block.isOpen()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "START_REPLICATION cannot run inside a transaction block");
    }
    PgOutputOptions options = PgOutputOptions.parse(command.options());
    SessionState copy =
        new SessionState(
            caller.databaseOid(), caller.processId(), session.state.getSessionSettings());
    // The sender writes to the channel itself, so no earlier output may be pending.
    return session
        .output
        .drain()
        .thenCompose(_ ->
            runBlocking(
                session,
                () ->
                    replication.openStream(
                        caller, copy, command.name(), command.position(), options, channel)))
        .thenAccept(opened -> {
          BackendEncoder.writeCopyResponse(
              session.output.getBuffer(), BackendEncoder.COPY_BOTH_RESPONSE, false, 0);
          session.output.flush();
          sender = opened;
          if (isClosed) {
            opened.stop();
          }
          streamEnd =
              opened
                  .start()
                  .whenCompleteAsync(
                      (_, failure) -> {
                        if (failure != null) {
                          session.terminate(Errors.toSqlException(failure));
                        }
                      },
                      session.eventLoop);
        });
  }

  /** Returns whether the connection is in CopyBoth mode. */
  boolean isStreaming() {
    return sender != null;
  }

  /** Handles a message that arrives in CopyBoth mode. */
  CompletableFuture<?> handleStreamMessage(FrontendMessage message) {
    ChangeSender current = Objects.requireNonNull(sender);
    try {
      switch (message) {
        case FrontendMessage.CopyData(byte[] data) -> current.handleFeedback(data);
        case FrontendMessage.Signal.TERMINATE -> session.disconnect();
        case FrontendMessage.Signal.COPY_DONE -> {
          current.stop();
          return streamEnd.thenRun(this::finishStream);
        }
        case FrontendMessage.Signal _ -> {}
        default ->
            throw new SqlException(
                SqlState.PROTOCOL_VIOLATION, "unexpected message during replication");
      }
    } catch (SqlException error) {
      session.terminate(error);
    }
    return Steps.DONE;
  }

  private void finishStream() {
    sender = null;
    ByteBuf output = session.output.getBuffer();
    BackendEncoder.writeSignal(output, BackendEncoder.Signal.COPY_DONE);
    // libpq's PQendcopy consumes the first of these.
    BackendEncoder.writeCommandComplete(output, "COPY 0");
    BackendEncoder.writeCommandComplete(output, "START_REPLICATION");
  }

  void close() {
    isClosed = true;
    startQuery();
    interrupt(new SqlException(SqlState.QUERY_CANCELED, "the session ended"));
    if (sender != null) {
      sender.stop();
    }
    temporarySlotsByName.values().forEach(this::endCreation);
    temporarySlotsByName.clear();
  }

  private void endCreation(@Nullable Slot slot) {
    if (slot != null) {
      runInBackground(() -> replication.endCreation(slot));
    }
  }

  private static void runInBackground(Runnable cleanup) {
    var _ =
        CompletableFuture.runAsync(cleanup, LogicalReplication.EXECUTOR)
            .exceptionally(failure -> {
              LOGGER.debug("cannot release a replication slot; the coordinator will", failure);
              return null;
            });
  }
}
