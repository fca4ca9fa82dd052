package dev.quorate.server.admin;

import static dev.quorate.server.admin.AdminFunctions.define;
import static dev.quorate.server.admin.AdminFunctions.defineWithContext;

import dev.quorate.replication.LogEvent;
import dev.quorate.server.Json;
import dev.quorate.server.admin.BackupStatus.ArchivePosition;
import dev.quorate.server.admin.BackupStatus.LastBackup;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** The SQL functions that {@code quorate backup} and {@code quorate archive} call. */
final class BackupFunctions {
  private static final int LOG_CHUNK_BYTES = 1 << 20;

  private final LocalReplica replica;
  private final AdminRouter router;
  private final BackupStreams streams;
  private final BackupRegistry registry;

  BackupFunctions(
      LocalReplica replica, AdminRouter router, BackupStreams streams, BackupRegistry registry) {
    this.replica = replica;
    this.router = router;
    this.streams = streams;
    this.registry = registry;
  }

  void defineFunctions(FunctionRegistry.Builder builder) {
    define(builder, "quorate_start_backup() text", _ -> streams.startBackup(null));
    define(
        builder,
        "quorate_start_backup(bytea) text",
        arguments -> streams.startBackup((byte[]) arguments[0]));
    define(
        builder,
        "quorate_read_backup(text) bytea",
        arguments -> streams.readChunk((String) arguments[0]));
    define(builder, "quorate_read_log(int8) bytea", arguments -> readLog((Long) arguments[0]));
    defineWithContext(
        builder, "quorate_backup_status() text", (context, _) -> Json.format(readStatus(context)));
    defineWithContext(
        builder,
        "quorate_record_backup(int8, int8) bool",
        (context, arguments) ->
            sendRequest(
                context,
                new AdminRequest.RecordBackup(
                    new LastBackup((Long) arguments[0], (Long) arguments[1]))));
    defineWithContext(
        builder,
        "quorate_record_archive(text, int8, int8) bool",
        (context, arguments) ->
            sendRequest(
                context,
                new AdminRequest.RecordArchive(
                    new ArchivePosition(
                        (String) arguments[0], (Long) arguments[1], (Long) arguments[2]))));
    defineWithContext(
        builder,
        "quorate_release_archive() bool",
        (context, _) -> sendRequest(context, new AdminRequest.ReleaseArchive()));
  }

  /** Returns the encoded committed events from {@code fromLsn}; none if it is not applied yet. */
  private byte[] readLog(long fromLsn) {
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    try {
      for (LogEvent event : replica.getLogHold().readEvents(fromLsn, LOG_CHUNK_BYTES)) {
        chunk.writeBytes(event.getEncodedBytes());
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

  private Boolean sendRequest(ExecutionContext context, AdminRequest request) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V2, "tracking backups and archives");
    return router.sendToCoordinator(request, Boolean.class);
  }
}
