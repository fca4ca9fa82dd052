package dev.quorate.server.session;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.Types;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@code pg_stat_activity}, {@code pg_cancel_backend} and {@code pg_terminate_backend}. */
final class ActivityExtension implements Extension {
  private static final int ACTIVITY_OID = 15_900;
  private static final List<Column> COLUMNS =
      List.of(
          Column.of("datid", Types.OID),
          Column.of("datname", Types.NAME),
          Column.of("pid", Types.INT4),
          Column.of("usename", Types.NAME),
          Column.of("application_name", Types.TEXT),
          Column.of("client_addr", Types.TEXT),
          Column.of("client_port", Types.INT4),
          Column.of("backend_start", Types.TIMESTAMPTZ),
          Column.of("xact_start", Types.TIMESTAMPTZ),
          Column.of("query_start", Types.TIMESTAMPTZ),
          Column.of("state", Types.TEXT),
          Column.of("backend_xid", Types.INT8),
          Column.of("query", Types.TEXT),
          Column.of("backend_type", Types.TEXT));

  private final SessionRegistry registry;

  ActivityExtension(SessionRegistry registry) {
    this.registry = registry;
  }

  @Override
  public List<Relation> getRelations() {
    return List.of(
        new VirtualTable(
            ACTIVITY_OID,
            Catalog.PG_CATALOG_OID,
            "pg_stat_activity",
            Acl.PUBLIC_READ,
            COLUMNS,
            this::listRows));
  }

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    // The wait keeps the cancel from a statement that is sent after this function has returned.
    defineSignal(builder, "pg_cancel_backend(int4) bool", target -> target.requestCancel().join());
    defineSignal(
        builder,
        "pg_terminate_backend(int4) bool",
        target -> {
          var _ = target.requestTermination();
        });
  }

  private void defineSignal(
      FunctionRegistry.Builder builder, String declaration, Consumer<Session> signal) {
    builder
        .define(declaration)
        .markVolatile()
        .asUnary((context, processId) ->
            signalSession(ExecutionContext.from(context), ((Long) processId).intValue(), signal));
  }

  private boolean signalSession(ExecutionContext context, int processId, Consumer<Session> signal) {
    requireSessionNode(context);
    context.startIrreversibleEffect();
    Session target = registry.find(processId);
    if (target == null) {
      context.addNotice(
          new Notice(
              Notice.Severity.WARNING,
              SqlState.WARNING,
              "PID " + processId + " is not a session of this node"));
      return false;
    }
    if (!canInspect(context, target.state)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be a superuser, or the same role, to signal session " + processId);
    }
    signal.accept(target);
    return true;
  }

  private List<Object[]> listRows(ExecutionContext context) {
    requireSessionNode(context);
    return registry.getSessions().stream()
        .map(session -> {
          context.chargeWork(1);
          return createRow(context, session.getActivity());
        })
        .toList();
  }

  /** A forwarded statement would see the coordinator's sessions instead of those of its node. */
  private void requireSessionNode(ExecutionContext context) {
    if (registry.find(context.getSession().getProcessId()) == null) {
      throw SqlException.unsupported(
              "inspecting sessions in a transaction that runs on another node")
          .with(
              SqlException.Field.HINT,
              "Run the statement by itself, or in a READ ONLY transaction.");
    }
  }

  private static Object[] createRow(ExecutionContext context, SessionActivity activity) {
    SessionState state = activity.state();
    boolean isVisible = canInspect(context, state);
    Role user = findUser(context, state);
    InetSocketAddress address = isVisible ? activity.clientAddress() : null;
    return new Object[] {
      (long) Catalog.DATABASE_OID,
      state.getDatabaseName(),
      (long) state.getProcessId(),
      user == null ? null : user.name(),
      state.getSettings().get("application_name"),
      address == null ? null : address.getAddress().getHostAddress(),
      address == null ? null : (Object) (long) address.getPort(),
      activity.startTimestamp(),
      activity.isInTransaction() ? state.getTransactionTimestamp() : null,
      state.getStatementTimestamp(),
      activity.status(),
      activity.transactionId() == 0 ? null : activity.transactionId(),
      isVisible ? activity.query() : "<insufficient privilege>",
      "client backend"
    };
  }

  private static boolean canInspect(ExecutionContext context, SessionState target) {
    Role viewer = context.getCurrentRole();
    Role user = findUser(context, target);
    return viewer.superuser() || (user != null && user.oid() == viewer.oid());
  }

  /** Returns null if the role that the session logged in as has been dropped. */
  private static @Nullable Role findUser(ExecutionContext context, SessionState state) {
    return state.getSettings().getEnvironment().authenticatedUser().findIn(context.getCatalog());
  }
}
