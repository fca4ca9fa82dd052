package dev.quorate.server.admin;

import static dev.quorate.server.admin.AdminException.awaitResult;

import dev.quorate.replication.Member;
import dev.quorate.replication.TransactionEntry;
import dev.quorate.server.Json;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.upgrade.Migration;
import dev.quorate.sql.upgrade.TableVerifier;
import dev.quorate.transaction.TableLockMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The SQL functions and views of administration. docs/operations.md lists them. */
final class AdminFunctions implements Extension {
  private static final int TRANSACTIONS_OID = 15_901;
  private static final int LOCKS_OID = 15_902;
  private static final int STORAGE_OID = 15_903;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final LocalReplica replica;
  private final AdminRouter router;
  private final Verifier verifier;
  private final BackupFunctions backups;
  private final Path logDirectory;

  AdminFunctions(
      LocalReplica replica,
      AdminRouter router,
      Verifier verifier,
      BackupFunctions backups,
      Path logDirectory) {
    this.logDirectory = logDirectory;
    this.replica = replica;
    this.router = router;
    this.verifier = verifier;
    this.backups = backups;
  }

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    LogSegmentList.defineFunction(builder, logDirectory);
    define(
        builder,
        "quorate_status() text",
        _ -> Json.format(awaitResult(replica.requestNodeStatus(), TIMEOUT, "the status")),
        Effect.ADMINISTERS_CLUSTER,
        Effect.READS_NODE_STATUS);
    define(
        builder,
        "quorate_switchover() int4",
        _ -> switchOver(Member.NO_NODE),
        Effect.ADMINISTERS_CLUSTER);
    define(
        builder,
        "quorate_switchover(int4) int4",
        arguments -> switchOver(getNodeId(arguments)),
        Effect.ADMINISTERS_CLUSTER);
    define(
        builder,
        "quorate_add_learner(int4, text) bool",
        arguments ->
            changeMembership(
                new AdminRequest.AddLearner(getNodeId(arguments), (String) arguments[1])),
        Effect.ADMINISTERS_CLUSTER);
    define(
        builder,
        "quorate_promote_learner(int4) bool",
        arguments -> changeMembership(new AdminRequest.Promote(getNodeId(arguments))),
        Effect.ADMINISTERS_CLUSTER);
    define(
        builder,
        "quorate_remove_member(int4) bool",
        arguments -> changeMembership(new AdminRequest.Remove(getNodeId(arguments))),
        Effect.ADMINISTERS_CLUSTER);
    define(
        builder,
        "quorate_promote_learner(int4, bool) bool",
        arguments ->
            changeMembership(
                isForced(arguments)
                    ? new AdminRequest.ForcePromote(getNodeId(arguments))
                    : new AdminRequest.Promote(getNodeId(arguments))),
        Effect.ADMINISTERS_CLUSTER);
    define(
        builder,
        "quorate_remove_member(int4, bool) bool",
        arguments ->
            changeMembership(
                isForced(arguments)
                    ? new AdminRequest.ForceRemove(getNodeId(arguments))
                    : new AdminRequest.Remove(getNodeId(arguments))),
        Effect.ADMINISTERS_CLUSTER);
    define(
        builder, "quorate_set_spare(int4, bool) bool", this::setSpare, Effect.ADMINISTERS_CLUSTER);
    define(
        builder,
        "quorate_start_verification() int8",
        _ -> router.sendToCoordinator(new AdminRequest.StartVerification(), Long.class));
    define(
        builder,
        "quorate_verification_status(int8) text",
        arguments -> Json.format(verifier.collectChecksums((Long) arguments[0], true)));
    defineWithContext(
        builder,
        "quorate_pending_migrations() int8",
        (context, _) -> (long) Migration.countPendingObjects(context.getCatalog()));
    defineWithContext(builder, "quorate_verify_table(oid) text", AdminFunctions::verifyTable);
    backups.defineFunctions(builder);
  }

  @Override
  public List<Relation> getRelations() {
    return List.of(
        createView(
            TRANSACTIONS_OID,
            "quorate_transactions",
            List.of(
                Column.of("transaction_id", Types.INT8),
                Column.of("status", Types.TEXT),
                Column.of("first_lsn", Types.INT8),
                Column.of("last_lsn", Types.INT8),
                Column.of("event_count", Types.INT8)),
            _ -> listTransactions()),
        createView(
            LOCKS_OID,
            "quorate_locks",
            LockView.COLUMNS,
            context -> LockView.listRows(context, router)),
        PostgresLockView.createRelation(router),
        createView(STORAGE_OID, "quorate_storage", StorageView.COLUMNS, StorageView::listRows));
  }

  private static @Nullable String verifyTable(ExecutionContext context, Object[] arguments) {
    int oid = ((Long) arguments[0]).intValue();
    // Only the session's own catalog has its temporary tables.
    if (context.getCatalog().find(Table.class, oid) != null) {
      return describeProblems(context, oid);
    }
    for (Catalog database : context.getCatalog().listDatabaseCatalogs()) {
      if (database.find(Table.class, oid) != null) {
        return context.runInDatabase(database, other -> describeProblems(other, oid));
      }
    }
    return null;
  }

  private static String describeProblems(ExecutionContext context, int tableOid) {
    context.getTransaction().lockTable(tableOid, TableLockMode.READ);
    Table table = context.getCatalog().get(Table.class, tableOid);
    return String.join("\n", new TableVerifier(context, table).findProblems());
  }

  private static int getNodeId(Object[] arguments) {
    return Math.toIntExact((Long) arguments[0]);
  }

  /** Before cluster version 4 there is no placement, and so nothing to force. */
  private boolean isForced(Object[] arguments) {
    return (Boolean) arguments[1] && replica.getClusterVersion().isAtLeast(ClusterVersion.V4);
  }

  private Boolean setSpare(Object[] arguments) {
    // A coordinator of an earlier release could not decode the request.
    if (!replica.getClusterVersion().isAtLeast(ClusterVersion.V4)) {
      throw new AdminException("spares need cluster version 4; upgrade every member");
    }
    return changeMembership(
        new AdminRequest.SetSpare(getNodeId(arguments), (Boolean) arguments[1]));
  }

  private long switchOver(int successorId) {
    return router.sendToCoordinator(new AdminRequest.SwitchOver(successorId), Integer.class);
  }

  private Boolean changeMembership(AdminRequest request) {
    return router.sendToCoordinator(request, Boolean.class);
  }

  private List<Object[]> listTransactions() {
    List<Object[]> rows = new ArrayList<>();
    for (TransactionEntry entry :
        awaitResult(replica.listUndecidedTransactions(), TIMEOUT, "the transaction table")) {
      String status = entry.status().name().toLowerCase(Locale.ROOT);
      rows.add(
          new Object[] {
            entry.transactionId(), status, entry.firstLsn(), entry.lastLsn(), entry.eventCount()
          });
    }
    return rows;
  }

  static void define(
      FunctionRegistry.Builder builder,
      String signature,
      Function<Object[], @Nullable Object> body,
      Effect... effects) {
    defineWithContext(builder, signature, (_, arguments) -> body.apply(arguments), effects);
  }

  static void defineWithContext(
      FunctionRegistry.Builder builder,
      String signature,
      BiFunction<ExecutionContext, Object[], @Nullable Object> body,
      Effect... effects) {
    builder
        .define(signature)
        .markVolatile()
        .addEffects(effects)
        .asNary((functionContext, arguments) -> {
          ExecutionContext context = ExecutionContext.from(functionContext);
          return runOperation(context, () -> body.apply(context, arguments));
        });
  }

  private static VirtualTable createView(
      int oid, String name, List<Column> columns, VirtualTable.RowSource rowSource) {
    return new VirtualTable(
        oid,
        Catalog.PG_CATALOG_OID,
        name,
        Acl.ownedBy(Catalog.BOOTSTRAP_ROLE_OID),
        columns,
        context -> runOperation(context, () -> rowSource.getRows(context)));
  }

  private static <T extends @Nullable Object> T runOperation(
      ExecutionContext context, Supplier<T> operation) {
    context.requireSuperuser("administer the cluster");
    context.getTransaction().forbidRerun();
    try {
      return operation.get();
    } catch (AdminException e) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, String.valueOf(e.getMessage()));
    }
  }
}
