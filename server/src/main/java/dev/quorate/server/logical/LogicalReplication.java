package dev.quorate.server.logical;

import dev.quorate.pgwire.PgOutput;
import dev.quorate.replication.LogEvent;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.server.replica.LogHold;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogHistory;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.LsnFormat;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.apply.AppliedSnapshot;
import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.engine.Database;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** One node's service of logical replication slots. Its operations block. Thread-safe. */
public final class LogicalReplication implements AutoCloseable {
  /** Runs the blocking work of slots, which must not wait behind statements. */
  public static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("slot-worker-", 0).daemon().factory());

  private static final Duration WRITER_POLL_INTERVAL = Duration.ofMillis(20);

  final SlotRegistry registry;
  final SlotMonitor monitor;
  private final Database database;
  private final SlotWriter writer;
  private final WriterBarrier writerBarrier = new WriterBarrier();
  private final ExportedSnapshots snapshots;
  private final List<LogCopier> copiers;
  private volatile @Nullable SqlEngine engine;

  /**
   * Call this before {@code replica} starts. {@code archivePositionLoader} sets the archive's hold
   * on the log from the rows.
   */
  public LogicalReplication(
      int nodeId,
      LocalReplica replica,
      SlotTransport transport,
      Runnable archivePositionLoader,
      MeterRegistry meters) {
    database = replica.getDatabase();
    registry = new SlotRegistry(nodeId, replica, transport);
    writer = new SlotWriter(database);
    snapshots = new ExportedSnapshots(database);
    database.setSnapshotListener(snapshots);
    monitor = new SlotMonitor(registry, writer, snapshots, meters);
    LogHold hold = replica.getLogHold();
    copiers =
        List.of(
            new LogCopier(monitor.getLogConsumer(), hold, registry.log, monitor::getLimitBytes),
            // The copies share the log's limit, and the slots go first.
            new LogCopier(
                new ArchiveLogConsumer(registry, archivePositionLoader),
                hold,
                registry.archiveLog,
                () -> monitor.getLimitBytes() - registry.log.getCopySizeBytes()));
  }

  /** Returns the SQL functions and views of slots. */
  public List<Extension> createExtensions() {
    return List.of(new SlotFunctions(this), new SlotViews(this));
  }

  public void start(SqlEngine sqlEngine) {
    engine = sqlEngine;
    copiers.forEach(LogCopier::start);
    registry.replica.setSlotLogProgress(this::describeCopyProgress);
    monitor.start();
  }

  private @Nullable String describeCopyProgress() {
    return copiers.stream()
        .map(LogCopier::describeProgress)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the node {@code nodeId} confirms that it copies no log. It needs version 5. */
  public boolean hasCopiedLog(int nodeId) {
    return Boolean.FALSE.equals(
        registry.probeNode(nodeId, new SlotRequest.IsCopyingLog(), Boolean.class));
  }

  /** Is {@link LogHold#readEvents}, with the events that this node has copied after a rebuild. */
  public List<LogEvent> readEvents(long fromLsn, int maxBytes) throws IOException {
    return registry.selectLog(fromLsn).readEvents(fromLsn, maxBytes, _ -> {});
  }

  private SqlEngine getEngine() {
    return Objects.requireNonNull(engine, "the node is starting");
  }

  /** Answers a request of this or another node. */
  public Object handleRequest(SlotRequest request) {
    Coordinator coordinator = registry.replica.getTracker().getView().localCoordinator();
    return switch (request) {
      case SlotRequest.ReplaceSlot replace ->
          coordinator != null && writer.tryReplaceSlot(coordinator, replace);
      case SlotRequest.AwaitWriters(int number) ->
          coordinator != null && writerBarrier.tryAwaitWriters(coordinator, getEngine(), number);
      case SlotRequest.ListClaims() -> registry.listLocalClaims();
      case SlotRequest.ReadLog(long fromLsn) ->
          LogReader.serveEvents(registry.selectLog(fromLsn), fromLsn);
      case SlotRequest.IsCopyingLog() -> describeCopyProgress() != null;
    };
  }

  /** Throws 42501 unless {@code role} may use slots. */
  public static void requirePrivilege(Role role) {
    if (!role.superuser() && !role.hasAttribute(Role.Attribute.REPLICATION)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be superuser or replication role to use replication slots");
    }
  }

  public String readDatabaseName(int databaseOid) {
    return readApplied((reader, _) -> getEngine().getCatalog(reader))
        .inDatabase(databaseOid)
        .getDatabase()
        .name();
  }

  public long getClusterId() {
    return registry.replica.getClusterId();
  }

  /** Returns a position that follows every acknowledged commit. */
  public long readCurrentPosition() {
    registry.awaitCurrent();
    return getAppliedPosition();
  }

  long getAppliedPosition() {
    return Positions.afterEvent(database.getAppliedState().appliedLsn());
  }

  /**
   * Creates a slot, whose stream has every later commit. A temporary slot, or the snapshot of one
   * that {@code exportsSnapshot}, lasts until {@link #endCreation}.
   */
  public Slot createSlot(
      Caller caller, String name, String plugin, boolean isTemporary, boolean exportsSnapshot) {
    checkName(name);
    if (!plugin.equals(PgOutput.PLUGIN_NAME)) {
      throw SqlException.unsupported("output plugin \"" + plugin + "\"")
          .with(SqlException.Field.HINT, "Use pgoutput, with a publication.");
    }
    registry.awaitCurrent();
    readApplied((reader, _) -> getEngine().getCatalog(reader))
        .requireClusterVersion(ClusterVersion.V4, "a replication slot");
    int catalogNumber = readApplied((reader, _) -> CatalogHistory.readNumber(reader));
    while (!registry.tryAskCoordinator(new SlotRequest.AwaitWriters(catalogNumber))) {
      caller.interruptCheck().run();
      registry.awaitCurrent();
      Waits.sleep(WRITER_POLL_INTERVAL);
    }

    long id = ThreadLocalRandom.current().nextLong();
    Slot.Claim creator =
        isTemporary || exportsSnapshot ? registry.startClaim(caller.processId()) : null;
    try {
      Slot slot =
          Objects.requireNonNull(
              registry.updateSlot(
                  name,
                  current -> {
                    if (current != null && current.id() == id) {
                      return current;
                    }
                    requireCapacity(name, current);
                    Slot.Checkpoint start = readApplied(LogicalReplication::createCheckpoint);
                    return new Slot(
                        name,
                        caller.databaseOid(),
                        id,
                        isTemporary,
                        Positions.afterEvent(start.lsn()),
                        start,
                        null,
                        creator,
                        exportsSnapshot,
                        false);
                  }));
      return exportsSnapshot ? advanceToSnapshot(slot) : slot;
    } catch (RuntimeException e) {
      if (creator != null) {
        registry.endClaim(creator);
      }
      throw e;
    }
  }

  private static void checkName(String name) {
    if (!name.matches("[a-z0-9_]{1,63}")) {
      throw new SqlException(
          SqlState.INVALID_NAME,
          "replication slot name \"%s\" must be 1 to 63 lower case letters, digits or underscores"
              .formatted(name));
    }
  }

  private void requireCapacity(String name, @Nullable Slot existing) {
    if (existing != null) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "replication slot \"" + name + "\" already exists");
    }
    if (SlotTable.readApplied(database).slots().size() >= Settings.MAX_SLOT_COUNT) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "all " + Settings.MAX_SLOT_COUNT + " replication slots are in use");
    }
  }

  private static Slot.Checkpoint createCheckpoint(Transaction reader, AppliedState state) {
    return new Slot.Checkpoint(
        state.appliedLsn(), state.replayLsn(), CatalogHistory.readNumber(reader));
  }

  /** The snapshot is at the event that stored {@code slot}, whose LSN was not known before. */
  private Slot advanceToSnapshot(Slot slot) {
    registry.awaitCurrent();
    long position =
        Positions.afterEvent(snapshots.getSnapshot(getSnapshotName(slot)).state().appliedLsn());
    registry.updateIfPresent(
        slot,
        current ->
            current.withProgress(
                Math.max(position, current.confirmedPosition()), current.checkpoint()));
    return slot.withProgress(position, slot.checkpoint());
  }

  public static String getSnapshotName(Slot slot) {
    return ExportedSnapshots.getName(slot);
  }

  /** Begins a read-only transaction at an exported snapshot. */
  public Transaction importSnapshot(String name) {
    registry.awaitCurrent();
    return snapshots.beginTransaction(name);
  }

  /** Ends the export of the snapshot of {@code slot}. Importers keep theirs. */
  public void endExport(Slot slot) {
    if (slot.temporary()) {
      registry.updateIfPresent(slot, Slot::withoutSnapshot);
    } else {
      endCreation(slot);
    }
  }

  /** Drops {@code slot} if it is temporary. After a failure, the coordinator does that later. */
  public void endCreation(Slot slot) {
    registry.endClaim(Objects.requireNonNull(slot.creator()));
    registry.updateIfPresent(slot, Slot::withoutCreator);
  }

  /** Drops a slot. If it is in use, this {@code waits} or throws 55006. */
  public void dropSlot(Caller caller, String name, boolean waits) {
    Slot slot =
        registry.awaitUnusedSlot(
            name, caller, waits ? ChronoUnit.FOREVER.getDuration() : SlotLease.RELEASE_TIMEOUT);
    registry.updateIfPresent(
        slot,
        current -> {
          Slot.Claim user = current.consumer();
          if (user != null && !user.equals(slot.consumer())) {
            throw SlotRegistry.createActiveError(name, user);
          }
          return null;
        });
  }

  /**
   * Acquires a slot for a stream to {@code channel}. The caller must start the result.
   *
   * @param session a copy that no other thread uses; its settings format the values
   */
  public ChangeSender openStream(
      Caller caller,
      SessionState session,
      String name,
      long requestedPosition,
      PgOutputOptions options,
      Channel channel) {
    SlotLease lease = SlotLease.acquire(registry, name, caller);
    try {
      if (requestedPosition > getAppliedPosition()) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "requested starting point %s is ahead of this cluster's position %s"
                .formatted(
                    LsnFormat.formatLsn(requestedPosition),
                    LsnFormat.formatLsn(getAppliedPosition())));
      }
      long position = Math.max(requestedPosition, lease.slot.confirmedPosition());
      ChangeSender sender =
          new ChangeSender(
              lease,
              database,
              channel,
              sink -> createDecoder(lease.slot, session, position, options, sink),
              position,
              session.getSettings().getWalSenderTimeoutMillis());
      SlotRequest.Consumer consumer =
          new SlotRequest.Consumer(
              session.getSettings().getEnvironment().authenticatedUser().oid(),
              session.getSettings().get("application_name"));
      registry.setStatusSource(lease.claim, () -> sender.getStatus(consumer));
      return sender;
    } catch (RuntimeException e) {
      lease.closeQuietly();
      throw e;
    }
  }

  /** The caller holds the lease of {@code slot}. */
  LogDecoder createDecoder(
      Slot slot,
      SessionState session,
      long position,
      PgOutputOptions options,
      PgOutputEncoder.Sink sink) {
    // Formats and filters read no rows, so this transaction never takes a snapshot.
    Transaction unused = database.beginStaleRead();
    PgOutputEncoder encoder =
        readApplied((reader, _) -> {
          Catalog current = getEngine().getCatalog(reader).inDatabase(slot.databaseOid());
          StreamPublications publications =
              new StreamPublications(options.publicationNames(), current);
          // The history of a lost slot is deleted.
          SlotRegistry.requireSlot(
                  SlotTable.decode(reader.getWithoutValidation(ReservedKeys.REPLICATION_SLOTS))
                      .findSlot(slot.name()),
                  slot.name())
              .requireNotLost();
          return new PgOutputEncoder(
              options,
              publications,
              CatalogHistory.restoreCatalog(reader, current, slot.checkpoint().catalogNumber()),
              version -> getEngine().createDecodingContext(session, unused, version),
              sink);
        });
    return new LogDecoder(
        new LogReader(registry, slot), sink.getAdmission(), encoder, slot.checkpoint(), position);
  }

  private <T> T readApplied(BiFunction<Transaction, AppliedState, T> query) {
    AppliedSnapshot snapshot = database.acquireSnapshot();
    Transaction reader = database.beginReadOnlyAt(snapshot);
    snapshot.rows().close();
    try {
      return reader.runStatement(() -> query.apply(reader, snapshot.state()));
    } finally {
      var _ = reader.rollback();
    }
  }

  @Override
  public void close() {
    copiers.forEach(LogCopier::close);
    monitor.close();
  }
}
