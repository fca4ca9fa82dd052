package dev.quorate.server.logical;

import dev.quorate.pgwire.PgOutput;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.VirtualTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The views of slots and their consumers. They show the whole cluster on every node. */
final class SlotViews implements Extension {
  private static final int SLOTS_OID = 15_930;
  private static final int SENDERS_OID = 15_931;

  private static final String SLOT_COLUMNS =
      "slot_name name, plugin name, slot_type text, datoid oid, database name, temporary bool,"
          + " active bool, active_pid int4, xmin xid, catalog_xmin xid, restart_lsn pg_lsn,"
          + " confirmed_flush_lsn pg_lsn, wal_status text, safe_wal_size int8, two_phase bool";

  private static final String SENDER_COLUMNS =
      "pid int4, usesysid oid, usename name, application_name text, client_addr inet,"
          + " client_hostname text, client_port int4, backend_start timestamptz, backend_xmin xid,"
          + " state text, sent_lsn pg_lsn, write_lsn pg_lsn, flush_lsn pg_lsn, replay_lsn pg_lsn,"
          + " write_lag interval, flush_lag interval, replay_lag interval, sync_priority int4,"
          + " sync_state text, reply_time timestamptz";

  /** A slot, and the session that uses it, if that is known to be alive. */
  private record Entry(
      Slot slot, Slot.@Nullable Claim user, SlotRequest.@Nullable ClaimStatus status) {
    long getConfirmedPosition() {
      return Math.max(slot.confirmedPosition(), status == null ? 0 : status.confirmedPosition());
    }
  }

  private final LogicalReplication replication;

  SlotViews(LogicalReplication replication) {
    this.replication = replication;
  }

  @Override
  public List<Relation> getRelations() {
    return List.of(
        createView(SLOTS_OID, "pg_replication_slots", SLOT_COLUMNS, this::describeSlot),
        createView(SENDERS_OID, "pg_stat_replication", SENDER_COLUMNS, SlotViews::describeSender));
  }

  @Override
  public void checkDatabaseDrop(ExecutionContext context, DatabaseDefinition database) {
    for (Slot slot : replication.registry.readCurrentTable().slots()) {
      if (slot.databaseOid() == database.oid()) {
        throw new SqlException(
                SqlState.OBJECT_IN_USE,
                "database \"%s\" is used by replication slot \"%s\""
                    .formatted(database.name(), slot.name()))
            .with(SqlException.Field.HINT, "Drop the slot with pg_drop_replication_slot.");
      }
    }
  }

  private VirtualTable createView(
      int oid,
      String name,
      String columns,
      BiFunction<ExecutionContext, Entry, Object @Nullable []> describer) {
    return VirtualTable.createPublic(
        oid,
        name,
        columns,
        context -> {
          context.requireBlocking();
          context.forbidReplay();
          return listEntries().stream()
              .map(entry -> describer.apply(context, entry))
              .filter(Objects::nonNull)
              .toList();
        });
  }

  private List<Entry> listEntries() {
    Map<Integer, Map<Long, SlotRequest.ClaimStatus>> claimsByNode = new HashMap<>();
    List<Entry> entries = new ArrayList<>();
    for (Slot slot : replication.registry.readCurrentTable().slots()) {
      Slot.Claim user =
          slot.consumer() == null && slot.temporary() ? slot.creator() : slot.consumer();
      SlotRequest.ClaimStatus status =
          user == null
              ? null
              : claimsByNode
                  .computeIfAbsent(
                      user.nodeId(),
                      nodeId ->
                          Objects.requireNonNullElse(
                              replication.registry.fetchClaims(nodeId), Map.of()))
                  .get(user.token());
      entries.add(new Entry(slot, status == null ? null : user, status));
    }
    entries.sort(Comparator.comparing(entry -> entry.slot().name()));
    return entries;
  }

  private Object[] describeSlot(ExecutionContext context, Entry entry) {
    Slot slot = entry.slot();
    SlotMonitor monitor = replication.monitor;
    DatabaseDefinition database =
        context.getCatalog().find(DatabaseDefinition.class, slot.databaseOid());
    return new Object[] {
      slot.name(),
      PgOutput.PLUGIN_NAME,
      "logical",
      (long) slot.databaseOid(),
      database == null ? null : database.name(),
      slot.temporary(),
      entry.user() != null,
      entry.user() == null ? null : (Object) (long) entry.user().processId(),
      null,
      null,
      slot.lost() ? null : Positions.afterEvent(slot.checkpoint().restartLsn() - 1),
      entry.getConfirmedPosition(),
      slot.lost() ? "lost" : "reserved",
      slot.lost() ? null : monitor.getLimitBytes() - monitor.getRetainedBytes(slot),
      false
    };
  }

  private static Object @Nullable [] describeSender(ExecutionContext context, Entry entry) {
    SlotRequest.ClaimStatus status = entry.status();
    SlotRequest.Consumer consumer = status == null ? null : status.consumer();
    if (status == null || consumer == null) {
      return null;
    }
    Role role = context.getCatalog().find(Role.class, consumer.roleOid());
    return new Object[] {
      (long) Objects.requireNonNull(entry.user()).processId(),
      (long) consumer.roleOid(),
      role == null ? null : role.name(),
      consumer.applicationName(),
      null,
      null,
      null,
      null,
      null,
      status.caughtUp() ? "streaming" : "catchup",
      status.sentPosition(),
      toNullable(status.writtenPosition()),
      entry.getConfirmedPosition(),
      toNullable(status.appliedPosition()),
      null,
      null,
      null,
      0L,
      "async",
      toNullable(status.replyTimestamp())
    };
  }

  private static @Nullable Long toNullable(long value) {
    return value == 0 ? null : value;
  }
}
