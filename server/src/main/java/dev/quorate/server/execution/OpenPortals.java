package dev.quorate.server.execution;

import static java.util.Objects.requireNonNull;

import dev.quorate.sql.OpenQuery;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryConsumer;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.SuspendedStatement;
import dev.quorate.transaction.TransactionException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The queries that a backend's transaction keeps open between requests; see {@link
 * Request.PortalCall}. They hold no thread. The running statement uses this class, and the event
 * loop does between statements.
 */
final class OpenPortals {
  enum Progress {
    /** The session does not know of the portal yet. */
    OPENING,
    /** No row has been sent, so a fetch can run again from the first. */
    UNREAD,
    PARTLY_READ
  }

  /** So many queries of a transaction need no reservation but that of their operators and rows. */
  private static final int MAX_UNRESERVED_COUNT = 4;

  /** What a suspended query is taken to hold in iterators, their blocks and small rows. */
  private static final long BASE_RETAINED_BYTES = 32 << 10;

  private final Executor eventLoop;
  private final BooleanSupplier isTransactionIdle;
  private final Map<Integer, OpenPortal> portalsById = new HashMap<>();

  /** The portal of the running statement. */
  private @Nullable OpenPortal activePortal;

  OpenPortals(Executor eventLoop, BooleanSupplier isTransactionIdle) {
    this.eventLoop = eventLoop;
    this.isTransactionIdle = isTransactionIdle;
  }

  /** Adds a portal for {@code statement}, in place of that of its discarded attempt. */
  OpenPortal addPortal(int portalId, RunningStatement statement) {
    closePortal(portalId);
    portalsById.put(portalId, new OpenPortal(portalId));
    return activatePortal(portalId, statement);
  }

  /** Gives the portal to {@code statement}, or throws the error that has ended its query. */
  OpenPortal activatePortal(int portalId, RunningStatement statement) {
    OpenPortal portal = portalsById.get(portalId);
    if (portal == null) {
      throw createLostSnapshotError();
    }
    activePortal = portal;
    portal.statement = statement;
    StatementMemory.setConsumer(portal);
    RuntimeException error = portal.error;
    if (error != null) {
      throw error;
    }
    return portal;
  }

  /** Follows the final reply of each statement, after which no attempt can be discarded. */
  void finishStatement(Reply reply) {
    if (portalsById.isEmpty()) {
      return;
    }
    OpenPortal portal = activePortal;
    activePortal = null;
    if (portal != null) {
      portal.statement = null;
      portal.idleStartNanos = System.nanoTime();
      if (reply.tag().equals(Reply.SUSPENDED_TAG)) {
        boolean isUnread = portal.progress != Progress.PARTLY_READ && reply.countRows() == 0;
        portal.progress = isUnread ? Progress.UNREAD : Progress.PARTLY_READ;
      } else if (reply.error() == null || portal.progress == Progress.OPENING) {
        closePortal(portal.id);
      } else if (portal.progress == Progress.PARTLY_READ) {
        portal.error = reply.error();
      }
    }
    for (OpenPortal other : portalsById.values()) {
      if (other.error != null) {
        other.releaseResources();
      }
    }
  }

  void closePortal(int portalId) {
    OpenPortal portal = portalsById.remove(portalId);
    if (portal != null) {
      portal.releaseResources();
    }
  }

  /** Precedes the transaction's end. A closed scan is validated only as far as it has read. */
  void closeAll() {
    if (!portalsById.isEmpty()) {
      portalsById.values().forEach(OpenPortal::releaseResources);
      portalsById.clear();
    }
  }

  static SqlException createLostSnapshotError() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the snapshot of the cursor or portal was lost because the coordinator changed")
        .with(SqlException.Field.HINT, "The transaction did not commit. Retry it.");
  }

  /** One query with its frame. Shedding it frees both, and fails its next fetch. */
  final class OpenPortal implements MemoryConsumer {
    private final int id;
    private final MemoryReservation memory =
        MemoryBudget.PROCESS.createReservation(MemoryUse.STATEMENTS, this);
    private @Nullable OpenQuery query;
    private @Nullable SuspendedStatement frame;
    private volatile @Nullable RunningStatement statement;
    private volatile long idleStartNanos;

    /** The error of the next fetch. */
    volatile @Nullable RuntimeException error;

    Progress progress = Progress.OPENING;

    /** Whether a replay has opened it at a READ COMMITTED snapshot that is not its client's. */
    boolean isReopened;

    private OpenPortal(int id) {
      this.id = id;
    }

    void setQuery(OpenQuery openedQuery) {
      query = openedQuery;
    }

    OpenQuery getQuery() {
      return requireNonNull(query, "query");
    }

    void setFrame(SuspendedStatement suspendedFrame) {
      frame = suspendedFrame;
    }

    SuspendedStatement getFrame() {
      return requireNonNull(frame, "frame");
    }

    /** Reserves what the query keeps of the running statement's memory, or throws 53200. */
    void reserveRetainedMemory() {
      long baseBytes = portalsById.size() > MAX_UNRESERVED_COUNT ? BASE_RETAINED_BYTES : 0;
      memory.resize(
          Math.max(memory.getSizeBytes(), baseBytes + StatementMemory.takeReservedBytes()));
    }

    private void releaseResources() {
      try (memory;
          SuspendedStatement _ = frame;
          OpenQuery _ = query) {
        frame = null;
        query = null;
      }
    }

    @Override
    public void shed(TransactionException reason) {
      eventLoop.execute(() -> {
        error = reason;
        RunningStatement running = statement;
        if (running != null) {
          running.shed(reason);
        } else if (isTransactionIdle.getAsBoolean()) {
          releaseResources();
        }
      });
    }

    @Override
    public long getIdleNanos() {
      return statement != null ? 0 : System.nanoTime() - idleStartNanos;
    }
  }
}
