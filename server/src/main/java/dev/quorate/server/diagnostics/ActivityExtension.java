package dev.quorate.server.diagnostics;

import dev.quorate.server.execution.BackendActivity;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.Types;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The views of sessions, and the functions that inspect and signal a session of any node. */
final class ActivityExtension implements Extension {
  private static final int NODE_ACTIVITY_OID = 15_900;
  private static final int CLUSTER_ACTIVITY_OID = 15_920;

  /** As in PostgreSQL, a session that is closing gets this long to leave its database. */
  private static final Duration SESSION_END_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration SESSION_POLL_INTERVAL = Duration.ofMillis(20);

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
          Column.of("backend_type", Types.TEXT),
          Column.of("usesysid", Types.OID),
          Column.of("wait_event_type", Types.TEXT),
          Column.of("wait_event", Types.TEXT),
          Column.of("query_id", Types.INT8),
          Column.of("node_id", Types.INT4));

  private final ClusterInspector inspector;

  /** The coordinator is asked once for each statement, however many rows call a function. */
  private final Map<ExecutionContext, Map<Integer, BackendActivity>> backendsByStatement =
      Collections.synchronizedMap(new WeakHashMap<>());

  ActivityExtension(ClusterInspector inspector) {
    this.inspector = inspector;
  }

  @Override
  public List<Relation> getRelations() {
    DiagnosticRequest request = new DiagnosticRequest.ListSessions();
    return List.of(
        createView(
            NODE_ACTIVITY_OID,
            "pg_stat_activity",
            context -> {
              // A forwarded statement runs on the coordinator, but shows its session's node.
              int nodeId = inspector.getNodeId(context.getSession().getProcessId());
              return List.<SessionActivity[]>of(
                  inspector.queryNode(context, nodeId, request, SessionActivity[].class));
            }),
        createView(
            CLUSTER_ACTIVITY_OID,
            "quorate_activity",
            context -> inspector.queryAllNodes(context, request, SessionActivity[].class)));
  }

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    define(
        builder,
        "pg_cancel_backend(int4) bool",
        (context, id) -> signal(context, id, false),
        Effect.PREVENTS_RETRY);
    define(
        builder,
        "pg_terminate_backend(int4) bool",
        (context, id) -> signal(context, id, true),
        Effect.PREVENTS_RETRY);
    define(builder, "pg_blocking_pids(int4) int4[]", this::listBlockers);
  }

  @Override
  public void requireNoSessions(
      ExecutionContext context, DatabaseDefinition database, boolean terminates) {
    long deadlineNanos = System.nanoTime() + SESSION_END_TIMEOUT.toNanos();
    DiagnosticRequest request = new DiagnosticRequest.ListDatabaseSessions(database.oid());
    Set<Integer> signaledIds = new HashSet<>();
    while (true) {
      List<Integer> processIds =
          inspector.queryReachableNodes(context, request, Integer[].class).stream()
              .flatMap(Arrays::stream)
              .filter(id -> id != context.getSession().getProcessId())
              .toList();
      if (processIds.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new SqlException(
                SqlState.OBJECT_IN_USE,
                "database \"" + database.name() + "\" is being accessed by other users")
            .with(
                SqlException.Field.DETAIL,
                "Other sessions using the database: " + processIds.size() + ".");
      }
      if (terminates) {
        processIds.stream().filter(signaledIds::add).forEach(id -> sendSignal(context, id, true));
      }
      LockSupport.parkNanos(SESSION_POLL_INTERVAL.toNanos());
      context.chargeWork(0);
    }
  }

  private static void define(
      FunctionRegistry.Builder builder,
      String declaration,
      BiFunction<ExecutionContext, Integer, Object> body,
      Effect... effects) {
    builder
        .define(declaration)
        .markVolatile()
        .addEffects(effects)
        .asUnary((context, processId) ->
            body.apply(ExecutionContext.from(context), ((Long) processId).intValue()));
  }

  private VirtualTable createView(
      int oid, String name, Function<ExecutionContext, List<SessionActivity[]>> sessionSource) {
    return new VirtualTable(
        oid,
        Catalog.PG_CATALOG_OID,
        name,
        Acl.PUBLIC_READ,
        COLUMNS,
        context -> {
          Viewer viewer = Viewer.of(context);
          List<SessionActivity[]> sessions = sessionSource.apply(context);
          Map<Integer, BackendActivity> backends = getBackends(context);
          return sessions.stream()
              .flatMap(Arrays::stream)
              .map(
                  session -> createRow(context, viewer, session, backends.get(session.processId())))
              .toList();
        });
  }

  private Map<Integer, BackendActivity> getBackends(ExecutionContext context) {
    Map<Integer, BackendActivity> backends = backendsByStatement.get(context);
    if (backends == null) {
      backends =
          inspector
              .queryCoordinator(
                  context, new DiagnosticRequest.ListBackends(), BackendActivity[].class)
              .stream()
              .flatMap(Arrays::stream)
              .collect(
                  Collectors.toMap(
                      BackendActivity::processId, Function.identity(), (first, _) -> first));
      backendsByStatement.put(context, backends);
    }
    return backends;
  }

  private ArrayValue listBlockers(ExecutionContext context, int processId) {
    BackendActivity backend = getBackends(context).get(processId);
    return backend == null
        ? ArrayValue.EMPTY
        : ArrayValue.of(backend.blockingProcessIds().stream().map(Integer::longValue).toList());
  }

  private boolean signal(ExecutionContext context, int processId, boolean terminates) {
    context.startUnrepeatableEffect();
    boolean isSent = sendSignal(context, processId, terminates);
    if (!isSent) {
      ClusterInspector.addWarning(context, "PID " + processId + " is not a session");
    }
    return isSent;
  }

  /** Returns false if there is no such session. */
  private boolean sendSignal(ExecutionContext context, int processId, boolean terminates) {
    int nodeId = inspector.getNodeId(processId);
    ClusterInspector.SignalResult result =
        inspector.listNodeIds(context).contains(nodeId)
            ? inspector.queryNode(
                context,
                nodeId,
                new DiagnosticRequest.SignalSession(
                    processId, terminates, Viewer.forSignals(context)),
                ClusterInspector.SignalResult.class)
            : ClusterInspector.SignalResult.NOT_FOUND;
    if (result == ClusterInspector.SignalResult.DENIED) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be a superuser, or the same role, to signal session " + processId);
    }
    return result == ClusterInspector.SignalResult.SENT;
  }

  private Object[] createRow(
      ExecutionContext context,
      Viewer viewer,
      SessionActivity session,
      @Nullable BackendActivity backend) {
    boolean isVisible = viewer.canInspect(session.userOid());
    Role user = context.getCatalog().find(Role.class, session.userOid());
    String address = isVisible ? session.clientAddress() : null;
    long transactionId = backend == null ? session.transactionId() : backend.transactionId();
    String waitEventType = session.clientWaitEvent() == null ? null : "Client";
    String waitEvent = session.clientWaitEvent();
    if (waitEvent == null && backend != null) {
      waitEventType = backend.waitEventType();
      waitEvent = backend.waitEvent();
    }
    int databaseOid =
        Objects.requireNonNullElse(session.databaseOid(), DatabaseDefinition.DEFAULT_OID);
    DatabaseDefinition database = context.getCatalog().find(DatabaseDefinition.class, databaseOid);
    return new Object[] {
      (long) databaseOid,
      database == null ? null : database.name(),
      (long) session.processId(),
      user == null ? null : user.name(),
      session.applicationName(),
      address,
      address == null ? null : (Object) (long) session.clientPort(),
      isVisible ? session.startTimestamp() : null,
      isVisible ? session.transactionTimestamp() : null,
      isVisible ? session.statementTimestamp() : null,
      isVisible ? session.state() : null,
      transactionId == 0 ? null : transactionId,
      viewer.filterQuery(session.userOid(), session.query()),
      "client backend",
      (long) session.userOid(),
      isVisible ? waitEventType : null,
      isVisible ? waitEvent : null,
      isVisible && session.queryId() != 0 ? session.queryId() : null,
      (long) inspector.getNodeId(session.processId())
    };
  }
}
