package dev.quorate.replication.simulation;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Effects;
import dev.quorate.replication.HighWaterMark;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.MalformedDataException;
import dev.quorate.replication.MessageBody;
import dev.quorate.replication.Metadata;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.Replica;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.Startup;
import dev.quorate.replication.SwitchoverReason;
import dev.quorate.replication.protocol.RecoveredLog;
import dev.quorate.replication.protocol.ReplicaStateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One run of a node: drives a real replica as the server does, and performs its effects. */
public final class SimulatedProcess implements Effects {
  private static final long TICK_MILLIS = 10;
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;
  private static final long SNAPSHOT_TIMEOUT_MILLIS = 1_000;

  /** The share of inputs that share a flush with the next one. */
  private static final double SHARED_FLUSH_RATE = 0.05;

  private record PendingRead(long round, long commitLsnAtRequest) {}

  /** Unwinds the replica at the point where its process dies. */
  private static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final SimulatedDisk disk;
  private final SafetyChecker checker;
  private final SplittableRandom random;
  private final WorkQueue logWriter;
  private final WorkQueue logReader;
  private final WorkQueue metadataWriter;
  private final WorkQueue applyThread;
  private final ArrayDeque<Consumer<Replica>> pausedInputs = new ArrayDeque<>();
  private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();
  private final List<Long> confirmedReadLsns = new ArrayList<>();
  private final List<String> notices = new ArrayList<>();
  private final Map<Long, Integer> abortRequesterIds = new TreeMap<>();

  /** The log as the replica has issued it, ahead of the disk. */
  private final EventList issuedLog;

  private Replica replica;
  private SimulatedApplier applier;
  private Configuration commandLine;
  private Configuration configuration;
  private HighWaterMark earlierDiskMark;
  private boolean stopped;
  private boolean paused;
  private int effectsUntilCrash = Integer.MAX_VALUE;
  private long coordinatedTerm;
  private long readyTerm;
  private long commitLsn;
  private long queuedLogBytes;
  private int abandonedHandoverCount;
  private boolean electionUnchecked;

  SimulatedProcess(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    disk = node.disk;
    checker = cluster.checker;
    random = cluster.random;
    logWriter = createDiskQueue();
    logReader = createDiskQueue();
    metadataWriter = createDiskQueue();
    applyThread =
        new WorkQueue(
            cluster.scheduler, () -> random.nextInt(3), () -> paused || node.applierStalled);
    disk.open(node.getId());
    checker.recordSync(node.getId(), disk);
    issuedLog = disk.log.copy();
    applier = disk.flushedStore.openApplier();
  }

  private WorkQueue createDiskQueue() {
    return new WorkQueue(
        cluster.scheduler,
        () -> random.nextInt(node.minDiskLatencyMillis, node.maxDiskLatencyMillis + 1),
        () -> paused || node.diskStalled);
  }

  void start(Startup.Mode mode) {
    RecoveredLog log = disk.recoverLog(cluster.settings);
    commandLine =
        node.commandLineConfiguration != null
            ? node.commandLineConfiguration
            : cluster.getCommandLineConfiguration(node.getId());
    earlierDiskMark = findEarlierDiskMark();
    Startup startup =
        new Startup(
            node.getId(),
            commandLine,
            mode,
            disk.metadata,
            earlierDiskMark == null ? node.highWaterMark : null,
            earlierDiskMark == null ? node.foreignMark : null,
            EPOCH_MILLIS + cluster.scheduler.getNowMillis() + node.wallClockOffsetMillis,
            random.nextLong());
    replica = new ReplicaStateMachine(startup, log, this);
    checker.checkPromises();
    submit(current -> current.setPlacement(node.placement));
    tickPeriodically();
  }

  /** As in the server, a replaced disk without a cluster ID cannot find its mark at startup. */
  private HighWaterMark findEarlierDiskMark() {
    HighWaterMark mark = node.highWaterMark != null ? node.highWaterMark : node.foreignMark;
    return mark != null
            && mark.metadata().clusterId() != Configuration.NO_CLUSTER
            && disk.metadata.clusterId() == Configuration.NO_CLUSTER
            && (!mark.proven() || disk.metadata.equals(Metadata.EMPTY))
        ? mark
        : null;
  }

  private void tickPeriodically() {
    if (!stopped) {
      cluster.scheduler.schedule(TICK_MILLIS, this::tickPeriodically);
      if (!paused) {
        submit(_ -> {});
      }
    }
  }

  void stop() {
    stopped = true;
    List.of(logWriter, logReader, metadataWriter, applyThread).forEach(WorkQueue::close);
    applier.close();
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    while (!paused && !pausedInputs.isEmpty()) {
      submit(pausedInputs.removeFirst());
    }
  }

  /** Kills the process in the middle of a step, just before its {@code count}-th next effect. */
  void crashAtEffect(int count) {
    effectsUntilCrash = count;
  }

  void submit(Consumer<Replica> input) {
    if (stopped) {
      return;
    }
    if (paused) {
      pausedInputs.addLast(input);
      return;
    }
    try {
      replica.tick(node.getMonotonicMillis());
      input.accept(replica);
      if (random.nextDouble() >= SHARED_FLUSH_RATE) {
        replica.flush();
      }
    } catch (CrashException e) {
      node.kill();
    }
  }

  private void beginEffect() {
    if (--effectsUntilCrash <= 0) {
      throw new CrashException();
    }
  }

  public Replica getReplica() {
    return replica;
  }

  List<Integer> getCommandLineIds() {
    return commandLine.listNodeIds();
  }

  public boolean isPaused() {
    return paused;
  }

  /** Returns true from the election on, before the takeover has finished. */
  public boolean isCoordinator() {
    return coordinatedTerm != 0;
  }

  /** Returns the term in which the replica accepts appends, or 0. */
  public long getReadyTerm() {
    return readyTerm;
  }

  public long getAppliedLsn() {
    return applier.getAppliedLsn();
  }

  /** Returns the bytes that wait for the disk. */
  public long getQueuedLogBytes() {
    return queuedLogBytes;
  }

  public List<Long> getConfirmedReadLsns() {
    return confirmedReadLsns;
  }

  /** Returns, by transaction ID, the last node that asked for its abort. */
  public Map<Long, Integer> getAbortRequesterIds() {
    return abortRequesterIds;
  }

  public List<String> getNotices() {
    return notices;
  }

  public int getAbandonedHandoverCount() {
    return abandonedHandoverCount;
  }

  boolean hasPendingReads() {
    return !pendingReads.isEmpty();
  }

  public void requestRead() {
    long commitLsnAtRequest = checker.getCommitLsn();
    submit(_ -> pendingReads.addLast(new PendingRead(replica.requestRead(), commitLsnAtRequest)));
  }

  /** Makes the applied rows durable, which lets the replica trim its log. */
  public void flushStore() {
    applyThread.submit(() -> {
      if (!node.diskStalled) {
        disk.flushedStore = applier.createCheckpoint();
        long replayLsn = disk.flushedStore.getDescriptor().replayLsn();
        submit(_ -> replica.onStoreFlushed(replayLsn));
      }
    });
  }

  @Override
  public void send(int recipientId, PeerMessage message) {
    beginEffect();
    checker.checkSend(recipientId, message, disk);
    cluster.network.send(recipientId, message);
    if (message.body() instanceof MessageBody.Vote) {
      cluster.reportMilestone(node);
    }
  }

  @Override
  public int getClusterVersion() {
    return cluster.getClusterVersion(node.getId());
  }

  @Override
  public void appendToLog(List<LogEvent> events) {
    beginEffect();
    long bytes = 0;
    for (LogEvent event : events) {
      checker.checkLogged(event);
      issuedLog.append(event);
      bytes += event.getEncodedSize();
    }
    if (electionUnchecked) {
      electionUnchecked = false;
      checker.checkElection(this, coordinatedTerm, configuration, issuedLog);
    }
    long groupBytes = bytes;
    queuedLogBytes += groupBytes;
    logWriter.submit(() -> {
      events.forEach(disk.log::append);
      queuedLogBytes -= groupBytes;
    });
  }

  @Override
  public void syncLog(long syncId) {
    beginEffect();
    logWriter.submit(() -> {
      disk.syncedLsn = disk.log.getLastLsn();
      checker.recordSync(node.getId(), disk);
      submit(_ -> replica.onLogSynced(syncId));
    });
  }

  @Override
  public void truncateLog(long lastKeptLsn) {
    beginEffect();
    cluster.count("truncations");
    issuedLog.truncateAfter(lastKeptLsn);
    logWriter.submit(() -> disk.truncateAfter(lastKeptLsn));
  }

  @Override
  public void resetLog(LogPosition previous) {
    beginEffect();
    issuedLog.reset(previous.lsn() + 1);
    logWriter.submit(() -> disk.reset(previous.lsn() + 1));
  }

  @Override
  public void trimLog(long firstKeptLsn) {
    beginEffect();
    long replayLsn = disk.flushedStore.getDescriptor().replayLsn();
    SafetyChecker.check(firstKeptLsn <= replayLsn, "trim to %d past %d", firstKeptLsn, replayLsn);
    disk.trimBefore(firstKeptLsn);
  }

  @Override
  public void readLog(long readId, long firstLsn, long lastLsn, int maxBytes) {
    beginEffect();
    cluster.count("log reads");
    SafetyChecker.check(lastLsn <= disk.syncedLsn, "read of the unsynced LSN %d", lastLsn);
    logReader.submit(() -> {
      List<LogEvent> events = disk.read(firstLsn, lastLsn, maxBytes);
      Long damagedLsn = disk.damagedLsns.ceiling(firstLsn);
      if (damagedLsn != null && damagedLsn < firstLsn + events.size()) {
        cluster.count("damaged reads");
        submit(_ -> reportDamage(readId, damagedLsn));
      } else {
        submit(_ -> replica.onLogRead(readId, events));
      }
    });
  }

  private void reportDamage(long readId, long damagedLsn) {
    try {
      replica.onLogDamaged(readId, damagedLsn);
    } catch (MalformedDataException e) {
      cluster.count("halts on damage");
      throw new CrashException();
    }
  }

  @Override
  public void writeMetadata(Metadata metadata) {
    beginEffect();
    metadataWriter.submit(() -> {
      disk.metadata = metadata;
      submit(Replica::onMetadataWritten);
    });
  }

  @Override
  public HighWaterMark readHighWaterMark(long clusterId) {
    return earlierDiskMark != null && earlierDiskMark.metadata().clusterId() == clusterId
        ? earlierDiskMark
        : null;
  }

  @Override
  public void writeHighWaterMark(HighWaterMark mark) {
    beginEffect();
    boolean becomesProven = !node.isProven() && mark.proven();
    if (mark.proven()) {
      earlierDiskMark = null;
    }
    node.highWaterMark = earlierDiskMark == null ? mark : earlierDiskMark.toUnproven(mark);
    node.foreignMark = null;
    if (becomesProven) {
      checker.checkPromises();
    }
  }

  @Override
  public void apply(List<LogEvent> events) {
    beginEffect();
    checker.checkDelivery(events, disk);
    applyThread.submit(() -> {
      applier.apply(events);
      checker.checkRows(applier);
      submit(_ -> replica.onApplied(events.getLast().getLsn()));
    });
  }

  @Override
  public void sendSnapshot(int followerId) {
    beginEffect();
    RowStoreImage image = selectSource(followerId).applier.createCheckpoint();
    boolean[] ended = {false};
    Runnable endTransfer =
        () -> {
          if (!ended[0]) {
            ended[0] = true;
            submit(_ -> replica.onSnapshotTransferEnded(followerId));
          }
        };
    cluster.scheduler.schedule(SNAPSHOT_TIMEOUT_MILLIS, endTransfer);
    cluster.scheduler.schedule(
        random.nextInt(300),
        () -> {
          long replayLsn = image.getDescriptor().replayLsn();
          boolean[] held = {false};
          submit(_ -> held[0] = replica.holdLogForSnapshot(followerId, replayLsn));
          SimulatedProcess follower = cluster.getNode(followerId).getProcess();
          if (!held[0]) {
            endTransfer.run();
          } else if (follower != null
              && !cluster.network.isBlocked(node.getId(), followerId, true)) {
            follower.receiveSnapshot(image, () -> cluster.scheduler.schedule(1, endTransfer));
          }
        });
  }

  /** As in the server, it may be a follower that is behind, whose checkpoint is then too old. */
  private SimulatedProcess selectSource(int followerId) {
    int sourceId =
        configuration.members().get(random.nextInt(configuration.members().size())).nodeId();
    SimulatedProcess source = cluster.getNode(sourceId).getProcess();
    return sourceId != followerId
            && source != null
            && source.getAppliedLsn() + 1 >= disk.getFirstLsn()
        ? source
        : this;
  }

  private void receiveSnapshot(RowStoreImage image, Runnable onFinished) {
    submit(_ -> {
      if (replica.offerSnapshot(image.getDescriptor())) {
        applyThread.submit(() -> installSnapshot(image, onFinished));
      } else {
        onFinished.run();
      }
    });
  }

  private void installSnapshot(RowStoreImage image, Runnable onFinished) {
    cluster.count("snapshots");
    applier.close();
    disk.flushedStore = image;
    applier = image.openApplier();
    submit(Replica::onSnapshotInstalled);
    onFinished.run();
  }

  @Override
  public void requestStoreFlush() {
    cluster.count("flush requests");
  }

  @Override
  public void requestAbort(MessageBody.AbortRequest request, int nodeId) {
    abortRequesterIds.put(request.transactionId(), nodeId);
  }

  @Override
  public void onCommitted(long lsn) {
    if (coordinatedTerm != 0) {
      checker.checkCommit(coordinatedTerm, configuration, issuedLog, commitLsn + 1, lsn);
      if (readyTerm != 0) {
        cluster.recordAcknowledgment();
      }
    } else {
      checker.checkLearnedCommit(lsn);
    }
    commitLsn = lsn;
  }

  @Override
  public void onReadConfirmed(long readRound, long readLsn) {
    while (!pendingReads.isEmpty() && pendingReads.getFirst().round() <= readRound) {
      checker.checkRead(pendingReads.removeFirst().commitLsnAtRequest(), readLsn);
      confirmedReadLsns.add(readLsn);
    }
  }

  @Override
  public void onCoordinatorChanged(long term, int coordinatorId) {
    electionUnchecked = coordinatorId == node.getId();
    coordinatedTerm = electionUnchecked ? term : 0;
  }

  @Override
  public void onCoordinatorReady(long term) {
    SafetyChecker.check(
        applier.getAppliedLsn() > 0 && issuedLog.get(applier.getAppliedLsn()).getTerm() == term,
        "%s serves term %d before applying its opening event",
        this,
        term);
    readyTerm = term;
  }

  @Override
  public void onCoordinatorEnded(long term) {
    readyTerm = 0;
  }

  @Override
  public void onHandoverAbandoned() {
    abandonedHandoverCount++;
  }

  @Override
  public void requestSwitchover(int successorId, SwitchoverReason reason) {
    cluster.count("automatic switchovers");
    cluster.scheduler.schedule(
        1,
        () ->
            submit(current -> {
              try {
                current.startHandover(successorId);
              } catch (RequestRefusedException e) {
                cluster.trace(node.getId(), "the switchover is refused: " + e.getMessage());
              }
            }));
  }

  @Override
  public void onConfigurationChanged(Configuration configuration) {
    this.configuration = configuration;
  }

  @Override
  public void logNotice(String message) {
    notices.add(message);
    cluster.reportMilestone(node);
    cluster.trace(node.getId(), message);
  }

  @Override
  public String toString() {
    return "node " + node.getId();
  }
}
