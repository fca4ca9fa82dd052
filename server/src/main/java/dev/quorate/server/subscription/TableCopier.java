package dev.quorate.server.subscription;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.SubscriptionState;
import dev.quorate.sql.catalog.SubscriptionState.Phase;
import dev.quorate.sql.catalog.SubscriptionState.TableState;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.type.LsnFormat;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies tables in parallel. Each has its own snapshot of the publisher, and one local transaction
 * that also stores the snapshot's LSN, so a failed copy leaves nothing behind.
 */
final class TableCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableCopier.class);

  /** Each takes one of the publisher's slots and WAL senders, of which the default is 10. */
  private static final int MAX_THREAD_COUNT = 4;

  private final WorkerSession.Scope scope;
  private final Subscription subscription;
  private final SessionSettings settings;
  private final BiConsumer<String, Exception> failureHandler;
  private final Queue<Integer> tableOids;
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicInteger finishedThreadCount = new AtomicInteger();

  /** The tables that got 53200, possibly because of the other copies. */
  private final Queue<Integer> refusedOids = new ConcurrentLinkedQueue<>();

  /** Starts to copy. {@code failureHandler} gets the failed activity and its error. */
  TableCopier(
      WorkerSession.Scope scope,
      Subscription subscription,
      SessionSettings settings,
      Collection<Integer> tableOids,
      BiConsumer<String, Exception> failureHandler) {
    this.scope = scope;
    this.subscription = subscription;
    this.settings = settings;
    this.failureHandler = failureHandler;
    this.tableOids = new ConcurrentLinkedQueue<>(tableOids);
    while (threads.size() < Math.min(MAX_THREAD_COUNT, tableOids.size())) {
      threads.add(Thread.ofPlatform().name("subscription-copy").daemon().unstarted(this::run));
    }
    threads.forEach(Thread::start);
  }

  boolean isDone() {
    return threads.stream().noneMatch(Thread::isAlive);
  }

  /** The last thread repeats the refused copies, one at a time. */
  private void run() {
    copyTables(tableOids);
    if (finishedThreadCount.incrementAndGet() == threads.size() && threads.size() > 1) {
      copyTables(new ArrayDeque<>(refusedOids));
    }
  }

  private void copyTables(Queue<Integer> pendingOids) {
    while (!pendingOids.isEmpty() && !scope.cancellation().isCanceled()) {
      try (Publisher publisher = Publisher.connect(subscription, scope.cancellation())) {
        Integer tableOid = pendingOids.poll();
        while (tableOid != null && tryCopyTable(publisher, tableOid)) {
          tableOid = pendingOids.poll();
        }
      } catch (SQLException | RuntimeException e) {
        failureHandler.accept("starting a table copy", e);
        return;
      }
    }
  }

  /** After false, the connection is in an unknown state. */
  private boolean tryCopyTable(Publisher publisher, int tableOid) {
    String activity = "copying table " + tableOid;
    try (WorkerSession session = new WorkerSession(scope, settings)) {
      QualifiedName name =
          session.evaluateStatement(context -> {
            Table table = context.getCatalog().find(Table.class, tableOid);
            return table == null ? null : TableMapping.getName(context.getCatalog(), table);
          });
      session.rollback();
      if (name != null) {
        activity = "copying table \"" + name + "\"";
        copyTable(publisher, session, tableOid, name);
      }
      return true;
    } catch (SQLException | RuntimeException e) {
      if (Failure.of(e).sqlState().equals(SqlState.OUT_OF_MEMORY.getCode())) {
        refusedOids.add(tableOid);
      }
      failureHandler.accept(activity, e);
      return false;
    }
  }

  private void copyTable(
      Publisher publisher, WorkerSession session, int tableOid, QualifiedName name)
      throws SQLException {
    String slotName = publisher.createTemporarySlotName(tableOid);
    long snapshotLsn = publisher.beginSnapshot(slotName);
    Publisher.TableQuery query = publisher.createTableQuery(name);
    InputStream rows = publisher.startCopy(query);
    session.runStatement(context -> insertRows(context, session, tableOid, name, query, rows));
    publisher.getMessageMemory().releaseMessage();
    publisher.endSnapshot(slotName, name);
    TableState copied = identifyCopy(publisher, session, snapshotLsn);
    Subscription current = session.lockSubscription(subscription.oid());
    SubscriptionState state = new SubscriptionState(subscription.oid());
    TableState old =
        session.evaluateStatement(context -> state.lockTable(context.getTransaction(), tableOid));
    if (current == null
        || !current.hasSameDefinition(subscription)
        || old == null
        || old.phase() != Phase.INITIAL) {
      return;
    }
    session.runStatement(context -> {
      long resumeLsn = state.readProgress(context.getTransaction()).resumeLsn();
      if (resumeLsn > snapshotLsn) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the publisher is at %s, before the subscription's position %s"
                .formatted(LsnFormat.formatLsn(snapshotLsn), LsnFormat.formatLsn(resumeLsn)));
      }
      state.writeTable(context.getTransaction(), tableOid, copied);
    });
    session.commit().join();
    LOGGER.info("subscription \"{}\" has copied table \"{}\"", subscription.name(), name);
  }

  /** Returns the state by which a later stream tells whether it continues the copy's history. */
  private static TableState identifyCopy(
      Publisher publisher, WorkerSession session, long snapshotLsn) throws SQLException {
    if (!session.hasClusterVersion(ClusterVersion.V5)) {
      return new TableState(Phase.COPIED, snapshotLsn);
    }
    long timestamp = publisher.readClock();
    long markerLsn = publisher.writeCopyMarker(timestamp);
    long logChecksum = markerLsn == 0 ? LogChecksums.tryCompute(publisher, snapshotLsn) : 0;
    return new TableState(Phase.COPIED, snapshotLsn, timestamp, markerLsn, logChecksum);
  }

  private void insertRows(
      ExecutionContext context,
      WorkerSession session,
      int tableOid,
      QualifiedName name,
      Publisher.TableQuery query,
      InputStream rows) {
    WorkerSession.requireSuperuserOwner(context.getCatalog(), subscription);
    Table table = TableMapping.resolveTable(context.getCatalog(), name);
    if (table.oid() != tableOid) {
      throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the table has been renamed");
    }
    TableMapping.resolveColumns(table, query.columnNames());
    String columns =
        query.columnNames().stream().map(Identifiers::quote).collect(Collectors.joining(", "));
    String sql =
        "COPY %s %s FROM STDIN"
            .formatted(Identifiers.quote(name), columns.isEmpty() ? "" : "(" + columns + ")");
    context.getSecurity().markAsReplicatedStatement();
    if (WorkerSession.isTrusted(context.getCatalog(), subscription, table)) {
      session.executeSql(context, sql, rows);
    } else {
      session.runAsTableOwner(context, table, () -> session.executeSql(context, sql, rows));
    }
  }
}
