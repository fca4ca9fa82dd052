package dev.quorate.server.admin;

import static dev.quorate.server.admin.AdminFunctions.define;
import static dev.quorate.server.admin.AdminFunctions.defineWithContext;

import dev.quorate.replication.LogEvent;
import dev.quorate.server.Json;
import dev.quorate.server.admin.BackupStatus.ArchivePosition;
import dev.quorate.server.admin.BackupStatus.LastBackup;
import dev.quorate.server.logical.LogicalReplication;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Texts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** The SQL functions that {@code quorate backup} and {@code quorate archive} call. */
final class BackupFunctions {
  private static final int LOG_CHUNK_BYTES = 1 << 20;

  /** An event can exceed the limit of a function's result, so it is also served in slices. */
  private static final int LOG_SLICE_BYTES = Texts.MAX_LENGTH / 2;

  private final LocalReplica replica;
  private final AdminRouter router;
  private final BackupStreams streams;
  private final BackupRegistry registry;
  private final LogicalReplication logs;

  BackupFunctions(
      LocalReplica replica,
      AdminRouter router,
      BackupStreams streams,
      BackupRegistry registry,
      LogicalReplication logs) {
    this.logs = logs;
    this.replica = replica;
    this.router = router;
    this.streams = streams;
    this.registry = registry;
  }

  void defineFunctions(FunctionRegistry.Builder builder) {
    defineWithContext(
        builder,
        "quorate_start_backup() text",
        (context, _) -> streams.startBackup(context.getSession().getProcessId(), null));
    defineWithContext(
        builder,
        "quorate_start_backup(bytea) text",
        (context, arguments) ->
            streams.startBackup(context.getSession().getProcessId(), (byte[]) arguments[0]));
    defineWithContext(
        builder,
        "quorate_read_backup(text) bytea",
        (context, arguments) ->
            streams.readChunk(context.getSession().getProcessId(), (String) arguments[0]));
    define(
        builder,
        "quorate_read_log(int8) bytea",
        arguments -> readLog((Long) arguments[0], 0, Integer.MAX_VALUE));
    define(
        builder,
        "quorate_read_log(int8, int8) bytea",
        arguments -> readLog((Long) arguments[0], (Long) arguments[1], LOG_SLICE_BYTES));
    defineWithContext(
        builder, "quorate_backup_status() text", (context, _) -> Json.format(readStatus(context)));
    defineWithContext(
        builder,
        "quorate_record_backup(int8, int8) bool",
        (context, arguments) ->
            sendRequest(
                new AdminRequest.RecordBackup(
                    new LastBackup((Long) arguments[0], (Long) arguments[1]))));
    defineWithContext(
        builder,
        "quorate_record_archive(text, int8, int8) bool",
        (context, arguments) ->
            sendRequest(
                new AdminRequest.RecordArchive(
                    new ArchivePosition(
                        (String) arguments[0], (Long) arguments[1], (Long) arguments[2]))));
    defineWithContext(
        builder,
        "quorate_release_archive() bool",
        (context, _) -> sendRequest(new AdminRequest.ReleaseArchive()));
  }

  /**
   * Returns up to {@code maxBytes} of the encoded committed events from {@code fromLsn}, without
   * their first {@code offset} bytes. The result is empty if that event is not applied yet.
   */
  private byte[] readLog(long fromLsn, long offset, int maxBytes) {
    if (offset < 0) {
      throw new AdminException("offset " + offset + " is negative");
    }
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    long remainingOffset = offset;
    try {
      for (LogEvent event : logs.readEvents(fromLsn, LOG_CHUNK_BYTES)) {
        int start = (int) Math.min(remainingOffset, event.getEncodedSize());
        remainingOffset -= start;
        chunk.write(
            event.getEncodedBytes(),
            start,
            Math.min(event.getEncodedSize() - start, maxBytes - chunk.size()));
      }
    } catch (IOException e) {
      throw new AdminException("cannot read the log: " + e.getMessage());
    }
    return chunk.toByteArray();
  }

  private BackupStatus readStatus(ExecutionContext context) {
    return new BackupStatus(
        registry.readLastBackup(),
        registry.readArchivePosition(),
        replica.getDatabase().getAppliedState().replayLsn(),
        context.getTransaction().getSchemaVersion());
  }

  private Boolean sendRequest(AdminRequest request) {
    return router.sendToCoordinator(request, Boolean.class);
  }
}
