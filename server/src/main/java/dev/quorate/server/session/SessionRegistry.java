package dev.quorate.server.session;

import dev.quorate.server.diagnostics.SessionActivity;
import dev.quorate.server.diagnostics.SessionDirectory;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.transaction.Transaction;
import io.netty.channel.Channel;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The sessions of this node by process ID. It is thread-safe. */
final class SessionRegistry implements SessionDirectory, BackgroundProcessIds {
  /**
   * The ranges of all node IDs are disjoint, because a node frees the temporary storage of every
   * process ID in its range that has no session.
   */
  static final int IDS_PER_NODE = 500_000;

  private final int firstProcessId;
  private final AtomicInteger counter = new AtomicInteger();
  private final AtomicInteger avoidingSessionCount = new AtomicInteger();
  private final Map<Integer, Session> sessions = new ConcurrentHashMap<>();
  private final Set<Integer> backgroundIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Integer> sessionCountsByDatabase = new ConcurrentHashMap<>();

  /** The process IDs that had temporary storage before the first login, or null until then. */
  private final AtomicReference<@Nullable Set<Integer>> inheritedIds = new AtomicReference<>();

  private volatile Runnable orphanListener = () -> {};

  SessionRegistry(int nodeId) {
    firstProcessId = Math.multiplyExact(nodeId, IDS_PER_NODE);
  }

  /** Returns the start of this node's range of process IDs, which no session gets. */
  int getFirstProcessId() {
    return firstProcessId;
  }

  /** Returns the exclusive end of that range. */
  int getProcessIdLimit() {
    return firstProcessId + IDS_PER_NODE;
  }

  /**
   * Precedes each login. The storage of an earlier process would count as in use if a new session
   * got its process ID.
   */
  @Override
  public void excludeInheritedIds(Transaction reader) {
    if (inheritedIds.get() == null) {
      inheritedIds.compareAndSet(
          null,
          TemporaryStorage.listClaims(reader, firstProcessId, getProcessIdLimit()).stream()
              .map(TemporaryStorage.Claim::processId)
              .collect(Collectors.toUnmodifiableSet()));
    }
  }

  int allocateProcessId() {
    Set<Integer> excludedIds = Objects.requireNonNullElse(inheritedIds.get(), Set.of());
    int processId;
    do {
      processId = firstProcessId + 1 + Math.floorMod(counter.getAndIncrement(), IDS_PER_NODE - 1);
    } while (isInUse(processId) || excludedIds.contains(processId));
    return processId;
  }

  @Override
  public int reserveProcessId() {
    int processId = allocateProcessId();
    backgroundIds.add(processId);
    return processId;
  }

  @Override
  public void releaseProcessId(int processId) {
    backgroundIds.remove(processId);
  }

  boolean isInUse(int processId) {
    return sessions.containsKey(processId) || backgroundIds.contains(processId);
  }

  void add(Session session) {
    sessions.put(session.state.getProcessId(), session);
    sessionCountsByDatabase.merge(session.state.getDatabaseOid(), 1, Integer::sum);
  }

  void remove(Session session) {
    if (sessions.remove(session.state.getProcessId()) != null) {
      sessionCountsByDatabase.computeIfPresent(
          session.state.getDatabaseOid(), (_, count) -> count == 1 ? null : count - 1);
    }
    if (!session.state.getSessionSettings().temporaryObjects().equals(TemporaryObjects.NONE)) {
      orphanListener.run();
    }
  }

  int getSessionCount(int databaseOid) {
    return sessionCountsByDatabase.getOrDefault(databaseOid, 0);
  }

  /** Counts a session with {@code quorate.avoid_coordinator} until {@code channel} closes. */
  void countAvoidingSession(Channel channel) {
    avoidingSessionCount.incrementAndGet();
    var _ = channel.closeFuture().addListener(_ -> avoidingSessionCount.decrementAndGet());
  }

  int getAvoidingSessionCount() {
    return avoidingSessionCount.get();
  }

  /** Sets what follows the end of a session that has temporary objects. It must not block. */
  void setOrphanListener(Runnable listener) {
    orphanListener = listener;
  }

  @Nullable Session find(int processId) {
    return sessions.get(processId);
  }

  Collection<Session> getSessions() {
    return sessions.values();
  }

  @Override
  public int getNodeId(int processId) {
    return processId / IDS_PER_NODE;
  }

  @Override
  public List<SessionActivity> listActivities() {
    return sessions.values().stream().map(Session::getActivity).toList();
  }

  @Override
  public List<Integer> listProcessIds(int databaseOid) {
    return sessions.values().stream()
        .map(session -> session.state)
        .filter(state -> state.getDatabaseOid() == databaseOid)
        .map(SessionState::getProcessId)
        .toList();
  }

  @Override
  public @Nullable SessionActivity findActivity(int processId) {
    Session session = find(processId);
    return session == null ? null : session.getActivity();
  }

  @Override
  public void cancelStatement(int processId) {
    Session session = find(processId);
    if (session != null) {
      session.requestCancel().join();
    }
  }

  @Override
  public void terminateSession(int processId) {
    Session session = find(processId);
    if (session != null) {
      var _ = session.requestTermination();
    }
  }
}
