package dev.quorate.server.logical;

import dev.quorate.server.replica.LocalReplica;
import dev.quorate.server.replica.LogHold;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.engine.Database;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's access to the cluster's slots, and its own claims on them. Thread-safe. */
final class SlotRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotRegistry.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** Whether the session of a claim still uses it. */
  enum Liveness {
    ALIVE,
    ENDED,
    UNKNOWN
  }

  final int nodeId;
  final LocalReplica replica;
  final Database database;
  final SlotTransport transport;
  final SlotLog log;
  final SlotLog archiveLog;
  private final Map<Long, Supplier<SlotRequest.ClaimStatus>> statusesByToken =
      new ConcurrentHashMap<>();

  SlotRegistry(int nodeId, LocalReplica replica, SlotTransport transport) {
    this.nodeId = nodeId;
    this.replica = replica;
    this.transport = transport;
    database = replica.getDatabase();
    LogHold hold = replica.getLogHold();
    log = new SlotLog(hold, hold.getSlotLogDirectory());
    archiveLog = new SlotLog(hold, hold.getArchiveLogDirectory());
  }

  /** Returns a log that has {@code lsn}, if either has. */
  SlotLog selectLog(long lsn) {
    return log.isTrimmed(lsn) ? archiveLog : log;
  }

  /** Waits until this node has applied every acknowledged commit. */
  void awaitCurrent() {
    long deadline = System.nanoTime() + Waits.TIMEOUT.toNanos();
    while (!Waits.tryAwait(database.awaitReadIndex(), Waits.TIMEOUT)) {
      if (System.nanoTime() - deadline > 0) {
        throw Waits.createUnavailableError("confirm the state of replication slots");
      }
      Waits.sleep(RETRY_DELAY);
    }
  }

  SlotTable readCurrentTable() {
    awaitCurrent();
    return SlotTable.readApplied(database);
  }

  /**
   * Replaces the slot {@code name} by what {@code change} derives from it, and returns that. Null
   * is an absent slot. The outcome of an attempt can be unknown, so {@code change} must return its
   * own earlier result unchanged.
   */
  @Nullable Slot updateSlot(String name, UnaryOperator<@Nullable Slot> change) {
    long deadline = System.nanoTime() + Waits.TIMEOUT.toNanos();
    while (true) {
      Slot current = readCurrentTable().findSlot(name);
      Slot replacement = change.apply(current);
      if (Objects.equals(current, replacement)
          || tryAskCoordinator(new SlotRequest.ReplaceSlot(name, current, replacement))) {
        return replacement;
      }
      if (System.nanoTime() - deadline > 0) {
        throw Waits.createUnavailableError("update replication slot \"" + name + "\"");
      }
      Waits.sleep(RETRY_DELAY);
    }
  }

  /** Is {@link #updateSlot}, unless {@code slot} has been dropped. */
  void updateIfPresent(Slot slot, Function<Slot, @Nullable Slot> change) {
    updateSlot(
        slot.name(),
        current -> current == null || current.id() != slot.id() ? current : change.apply(current));
  }

  /** Returns false too if there is no answer, or a new coordinator takes over before it. */
  boolean tryAskCoordinator(SlotRequest request) {
    int coordinatorId = replica.getTracker().getView().coordinatorId();
    CompletableFuture<Boolean> answer =
        CompletableFuture.supplyAsync(
            () -> transport.sendToCoordinator(request, Boolean.class), LogicalReplication.EXECUTOR);
    while (!answer.isDone() && replica.getTracker().getView().coordinatorId() == coordinatorId) {
      Waits.tryAwait(answer, RETRY_DELAY);
    }
    if (answer.isCompletedExceptionally()) {
      LOGGER.debug("the coordinator did not answer {}", request, answer.exceptionNow());
      return false;
    }
    return answer.getNow(false);
  }

  /** Returns a claim that is alive until {@link #endClaim}. */
  Slot.Claim startClaim(int processId) {
    long token = ThreadLocalRandom.current().nextLong();
    SlotRequest.ClaimStatus status = new SlotRequest.ClaimStatus(token, null, false, 0, 0, 0, 0, 0);
    statusesByToken.put(token, () -> status);
    return new Slot.Claim(nodeId, processId, token);
  }

  void setStatusSource(Slot.Claim claim, Supplier<SlotRequest.ClaimStatus> source) {
    statusesByToken.replace(claim.token(), source);
  }

  void endClaim(Slot.Claim claim) {
    statusesByToken.remove(claim.token());
  }

  SlotRequest.Claims listLocalClaims() {
    return new SlotRequest.Claims(statusesByToken.values().stream().map(Supplier::get).toList());
  }

  /** Returns the claims of the node {@code ownerId} by token, or null if it does not answer. */
  @Nullable Map<Long, SlotRequest.ClaimStatus> fetchClaims(int ownerId) {
    SlotRequest.Claims answer =
        probeNode(ownerId, new SlotRequest.ListClaims(), SlotRequest.Claims.class);
    return answer == null
        ? null
        : answer.claims().stream()
            .collect(Collectors.toMap(SlotRequest.ClaimStatus::token, status -> status));
  }

  /** Returns null if the node {@code targetId} does not answer at once. */
  <T> @Nullable T probeNode(int targetId, SlotRequest request, Class<T> resultType) {
    CompletableFuture<T> answer =
        CompletableFuture.supplyAsync(
            () -> transport.sendToNode(targetId, request, resultType), LogicalReplication.EXECUTOR);
    return Waits.tryAwait(answer, PROBE_TIMEOUT) ? answer.join() : null;
  }

  Liveness probeClaim(Slot.Claim claim) {
    Map<Long, SlotRequest.ClaimStatus> claims = fetchClaims(claim.nodeId());
    return claims == null
        ? Liveness.UNKNOWN
        : claims.containsKey(claim.token()) ? Liveness.ALIVE : Liveness.ENDED;
  }

  static Slot requireSlot(@Nullable Slot slot, String name) {
    if (slot == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "replication slot \"" + name + "\" does not exist");
    }
    return slot;
  }

  /**
   * Returns the slot {@code name} once no other session is known to use it.
   *
   * @param timeout how long a user may take to leave, before 55006
   */
  Slot awaitUnusedSlot(String name, Caller caller, Duration timeout) {
    long startNanos = System.nanoTime();
    while (true) {
      Slot slot = requireSlot(readCurrentTable().findSlot(name), name);
      Slot.Claim creator = slot.creator();
      Slot.Claim user =
          slot.temporary() && creator != null && creator.processId() != caller.processId()
              ? creator
              : slot.consumer();
      if (user == null || probeClaim(user) != Liveness.ALIVE) {
        return slot;
      }
      if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
        throw createActiveError(name, user);
      }
      caller.interruptCheck().run();
      Waits.sleep(RETRY_DELAY.multipliedBy(5));
    }
  }

  static SqlException createActiveError(String name, Slot.Claim user) {
    return new SqlException(
        SqlState.OBJECT_IN_USE,
        "replication slot \"" + name + "\" is active for PID " + user.processId());
  }
}
