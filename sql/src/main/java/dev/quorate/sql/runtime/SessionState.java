package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.TemporaryObjectOwner;
import dev.quorate.sql.catalog.TemporaryObjects;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.expression.RoutineMemory;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.Transaction;
import java.net.InetSocketAddress;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one session that statements read and change. One thread at a time uses it. */
public final class SessionState implements TypeContext, TemporaryObjectOwner {
  /** State that lasts as long as a session on the node where its statement ran. */
  public interface Resource {
    /** Is called when a transaction of the session begins. */
    default void resetTransactionState() {}

    /** Releases what the resource holds, without blocking. */
    default void close() {}
  }

  /** A value of all the state that statements change, for {@link #restore}. */
  public record Checkpoint(
      SessionSettings settings, SequenceValues sequenceValues, long undoPosition) {}

  /** {@code position} orders it with the checkpoints, also after earlier actions are canceled. */
  private record UndoAction(long position, Runnable action) {}

  private final int databaseOid;
  private final int processId;

  private final VolatileValues volatileValues = new VolatileValues();
  private final ActiveStatements activeStatements = new ActiveStatements();

  /** The event loop may search it while a worker runs a statement. */
  private final List<Resource> resources = new CopyOnWriteArrayList<>();

  /** Reverts the changes of the running transaction to {@link #resources}, oldest first. */
  private final List<UndoAction> undoActions = new ArrayList<>();

  private long nextUndoPosition;

  private SequenceValues sequenceValues = SequenceValues.EMPTY;
  private boolean hasIrreversibleEffect;
  private volatile Set<String> declaredCursorNames = Set.of();
  private long unrepeatableEffectCount;
  private PlanEffects planEffects = PlanEffects.NONE;
  private @Nullable StatementHost statementHost;
  private @Nullable ExcludedTables excludedTables;
  private @Nullable Runnable deferredEffectAnnouncer;
  private Runnable commitListener = () -> {};
  private @Nullable ForwardedFunctionCalls forwardedFunctionCalls;
  private @Nullable InetSocketAddress clientAddress;
  private long coordinatorTransactionId;
  private SessionSettings settings;
  private String isolationName;
  private boolean readOnly;
  private boolean inTransactionBlock;

  @Nullable MaintenanceTimeout maintenanceTimeout;

  private long transactionTimestamp = DateTimes.readClock();
  private long statementTimestamp = transactionTimestamp;

  public SessionState(int databaseOid, int processId, SessionSettings settings) {
    this.databaseOid = databaseOid;
    this.processId = processId;
    this.settings = settings;
    this.isolationName = settings.current().getDefaultIsolationName();
  }

  /** Returns a state for the server's own work in a database, as the bootstrap superuser. */
  public static SessionState createInternal(int databaseOid, int processId) {
    return new SessionState(
        databaseOid, processId, SessionSettings.create(Catalog.BOOTSTRAP_ROLE_NAME, Map.of()));
  }

  @Override
  public int getDatabaseOid() {
    return databaseOid;
  }

  @Override
  public int getProcessId() {
    return processId;
  }

  @Override
  public TemporaryObjects getTemporaryObjects() {
    return settings.temporaryObjects();
  }

  @Override
  public void setTemporaryObjects(TemporaryObjects objects, TemporaryObjects sessionScopedObjects) {
    growSessionSettings(settings.withTemporaryObjects(objects, sessionScopedObjects));
  }

  /**
   * Is {@link #setSessionSettings} for a statement, which gets 53200 if it enlarges the settings
   * while those of the node's sessions are near their limit.
   */
  public void growSessionSettings(SessionSettings newSettings) {
    long sizeBytes = newSettings.estimateAddedBytes(null);
    if (sizeBytes >= SessionSettings.MIN_RESERVED_BYTES) {
      if (sizeBytes > settings.estimateAddedBytes(null)) {
        MemoryBudget.PROCESS.checkHeadroom(MemoryUse.SESSIONS, sizeBytes);
      }
      RoutineMemory.recordSettings(sizeBytes);
    }
    settings = newSettings;
  }

  /** Returns the settings in force. */
  public Settings getSettings() {
    return settings.current();
  }

  /** Returns a value to keep for a rollback, or to send to another node when it has changed. */
  public SessionSettings getSessionSettings() {
    return settings;
  }

  public void setSessionSettings(SessionSettings newSettings) {
    settings = newSettings;
  }

  public SequenceValues getSequenceValues() {
    return sequenceValues;
  }

  public void setSequenceValues(SequenceValues newValues) {
    sequenceValues = newValues;
  }

  public ActiveStatements getActiveStatements() {
    return activeStatements;
  }

  public VolatileValues getVolatileValues() {
    return volatileValues;
  }

  public Checkpoint createCheckpoint() {
    return new Checkpoint(settings, sequenceValues, nextUndoPosition);
  }

  /**
   * Discards every change since {@code checkpoint}. Whoever runs a statement or a transaction more
   * than once calls this before each run, so that only the last one has an effect on the session.
   */
  public void restore(Checkpoint checkpoint) {
    rollBackTo(checkpoint);
    sequenceValues = checkpoint.sequenceValues();
  }

  /** Is {@link #restore} for a failed subtransaction, whose sequence values are kept. */
  public void rollBackTo(Checkpoint checkpoint) {
    settings = checkpoint.settings();
    undoTo(checkpoint.undoPosition());
  }

  /** Registers how to revert a change that the running statement has made to a resource. */
  public void addUndoAction(Runnable action) {
    undoActions.add(new UndoAction(nextUndoPosition++, action));
  }

  /** Removes {@code action}, if it is still registered, because its change no longer exists. */
  public void cancelUndoAction(Runnable action) {
    for (int index = undoActions.size() - 1; index >= 0; index--) {
      if (undoActions.get(index).action().equals(action)) {
        undoActions.remove(index);
        return;
      }
    }
  }

  int countUndoActions() {
    return undoActions.size();
  }

  /** Returns the present position for {@link #undoTo}. */
  public long getUndoPosition() {
    return nextUndoPosition;
  }

  /** Reverts the changes to resources since {@code position}. The caller restores the settings. */
  public void undoTo(long position) {
    while (!undoActions.isEmpty() && undoActions.getLast().position() >= position) {
      undoActions.removeLast().action().run();
    }
  }

  /** Sets what {@link #notifyCommitListener} runs, on the session's own node. */
  public void setCommitListener(Runnable listener) {
    commitListener = listener;
  }

  /** Precedes each commit, on the session's event loop and while no statement changes the state. */
  public void notifyCommitListener() {
    commitListener.run();
  }

  /** Declares that the transaction had an effect that no rollback undoes, such as setval's. */
  public void markIrreversibleEffect() {
    hasIrreversibleEffect = true;
  }

  /** Returns whether running the transaction again would repeat an effect. */
  public boolean hasIrreversibleEffect() {
    return hasIrreversibleEffect;
  }

  /**
   * Returns the effects of the plans that this node has started since {@link #clearPlanEffects}.
   */
  public PlanEffects getPlanEffects() {
    return planEffects;
  }

  public void addPlanEffects(PlanEffects effects) {
    planEffects = planEffects.union(effects);
  }

  public void clearPlanEffects() {
    planEffects = PlanEffects.NONE;
  }

  /** Sets the host of one attempt at a statement. */
  public void setStatementHost(@Nullable StatementHost host) {
    statementHost = host;
  }

  /** Makes one attempt at a statement exclude other writers, or with null, ends that. */
  public void setExcludedTables(@Nullable ExcludedTables tables) {
    excludedTables = tables;
  }

  /** Returns null unless the running attempt excludes other writers in {@code transaction}. */
  public @Nullable ExcludedTables findExcludedTables(Transaction transaction) {
    return excludedTables != null && excludedTables.appliesTo(transaction) ? excludedTables : null;
  }

  /** Sets what stands in for {@link StatementHost#announceEffect} while deferred triggers run. */
  public void setDeferredEffectAnnouncer(@Nullable Runnable announcer) {
    deferredEffectAnnouncer = announcer;
  }

  /** Returns {@code current_query()}. Deferred triggers run after the last statement has ended. */
  public @Nullable String findClientText() {
    return statementHost != null
        ? statementHost.getClientText()
        : inTransactionBlock ? "COMMIT" : null;
  }

  /** See {@link StatementHost#hasSentOutput}. */
  public boolean hasSentOutput() {
    return statementHost != null && statementHost.hasSentOutput();
  }

  /** Returns the names of the client's cursors, which no routine can give to another. */
  public Set<String> getDeclaredCursorNames() {
    return declaredCursorNames;
  }

  /** {@code names} must never change. */
  public void setDeclaredCursorNames(Set<String> names) {
    declaredCursorNames = names;
  }

  /** Returns null for an internal session. */
  public @Nullable InetSocketAddress getClientAddress() {
    return clientAddress;
  }

  public void setClientAddress(@Nullable InetSocketAddress address) {
    clientAddress = address;
  }

  /** Returns how many unrepeatable effects the session's statements have started on this node. */
  public long getUnrepeatableEffectCount() {
    return unrepeatableEffectCount;
  }

  /** See {@link StatementHost#announceEffect}. */
  void announceEffect() {
    unrepeatableEffectCount++;
    if (statementHost != null) {
      statementHost.announceEffect(getSettings().isWrapperSession());
    } else if (deferredEffectAnnouncer != null) {
      deferredEffectAnnouncer.run();
    }
  }

  /** See {@link StatementHost#announceCommit}. */
  void announceCommit(boolean changesSettings) {
    if (statementHost != null) {
      statementHost.announceCommit(changesSettings);
    }
  }

  /** See {@link StatementHost#confirmCommit}. */
  void confirmCommit() {
    if (statementHost != null) {
      statementHost.confirmCommit();
    }
  }

  /** Tells the statements that run on a replica the transaction's ID on the coordinator. */
  public void setCoordinatorTransactionId(long transactionId) {
    coordinatorTransactionId = transactionId;
  }

  /** Precedes each statement of a read-only transaction on a replica. */
  public void setForwardedFunctionCalls(@Nullable ForwardedFunctionCalls calls) {
    forwardedFunctionCalls = calls;
  }

  /** Returns whether a statement on a replica can make {@link ForwardedFunctionCalls}. */
  public boolean canForwardCalls() {
    return forwardedFunctionCalls != null;
  }

  /** See {@link ForwardedFunctionCalls#forwardsStatement}. */
  public boolean forwardsStatement(PlanEffects effects) {
    return forwardedFunctionCalls != null && forwardedFunctionCalls.forwardsStatement(effects);
  }

  ForwardedFunctionCalls.Result forwardCall(ForwardedFunctionCalls.Call call) {
    StatementHost host = Objects.requireNonNull(statementHost, "statementHost");
    try {
      return Objects.requireNonNull(forwardedFunctionCalls).awaitResult(call, host::yieldToSession);
    } finally {
      // On the coordinator's own node, the call has run as a statement with this state.
      statementHost = host;
    }
  }

  /** On a replica, returns the ID that the coordinator has given the transaction, or 0. */
  public long getCoordinatorTransactionId() {
    return coordinatorTransactionId;
  }

  /** Starts a transaction, explicit or not, in which {@code now()} is {@code timestamp}. */
  public void beginTransaction(long timestamp) {
    transactionTimestamp = timestamp;
    statementTimestamp = timestamp;
    hasIrreversibleEffect = false;
    undoActions.clear();
    for (int index = 0; index < resources.size(); index++) {
      resources.get(index).resetTransactionState();
    }
  }

  /**
   * Describes the running transaction.
   *
   * @param newIsolationName the value of {@code transaction_isolation}
   * @param newReadOnly whether the client asked for READ ONLY
   * @param newInTransactionBlock whether other statements can share the transaction
   */
  public void setTransactionModes(
      String newIsolationName, boolean newReadOnly, boolean newInTransactionBlock) {
    isolationName = newIsolationName;
    readOnly = newReadOnly;
    inTransactionBlock = newInTransactionBlock;
  }

  public void setInTransactionBlock(boolean newInTransactionBlock) {
    inTransactionBlock = newInTransactionBlock;
  }

  public void setStatementTimestamp(long timestamp) {
    statementTimestamp = timestamp;
  }

  public long getStatementTimestamp() {
    return statementTimestamp;
  }

  /** Returns the value of {@code transaction_isolation}. */
  public String getIsolationName() {
    return isolationName;
  }

  /** Returns whether the transaction runs at the default level, as REPEATABLE READ also does. */
  public boolean isSerializable() {
    return !isolationName.startsWith("read ");
  }

  public boolean isReadOnly() {
    return readOnly;
  }

  public boolean isInTransactionBlock() {
    return inTransactionBlock;
  }

  /** Returns the text that SHOW gives for {@code name}, or null if there is no such setting. */
  public @Nullable String findSetting(String name) {
    if (name.equalsIgnoreCase("transaction_isolation")) {
      return isolationName;
    }
    if (name.equalsIgnoreCase("transaction_read_only")) {
      return readOnly ? "on" : "off";
    }
    if (name.equalsIgnoreCase("search_path")) {
      return settings.current().getSessionSearchPath();
    }
    return settings.current().find(name);
  }

  public <T extends Resource> @Nullable T findResource(Class<T> kind) {
    for (int index = 0; index < resources.size(); index++) {
      if (kind.isInstance(resources.get(index))) {
        return kind.cast(resources.get(index));
      }
    }
    return null;
  }

  /** Returns this session's resource of class {@code kind}, which is created on first use. */
  public <T extends Resource> T getResource(Class<T> kind, Supplier<T> factory) {
    T resource = findResource(kind);
    if (resource == null) {
      resource = factory.get();
      resources.add(resource);
    }
    return resource;
  }

  /** Releases session-level advisory locks and all other resources. The state stays usable. */
  public void releaseResources() {
    resources.forEach(Resource::close);
    resources.clear();
  }

  /** Releases only the resource of class {@code kind}, if the session has one. */
  public void releaseResource(Class<? extends Resource> kind) {
    Resource resource = findResource(kind);
    if (resource != null) {
      resource.close();
      resources.remove(resource);
    }
  }

  @Override
  public ZoneId getTimeZone() {
    return settings.current().getTimeZone();
  }

  @Override
  public long getTransactionTimestamp() {
    return transactionTimestamp;
  }

  @Override
  public boolean hasIsoIntervalStyle() {
    return settings.current().get("IntervalStyle").equals("iso_8601");
  }

  @Override
  public DateStyle getDateStyle() {
    return settings.current().getDateStyle();
  }

  @Override
  public Encoding getClientEncoding() {
    return settings.current().getClientEncoding();
  }

  @Override
  public int getExtraFloatDigits() {
    return settings.current().getExtraFloatDigits();
  }
}
