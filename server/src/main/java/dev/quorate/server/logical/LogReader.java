package dev.quorate.server.logical;

import dev.quorate.replication.LogEvent;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryUse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads committed events from this node's log, or from a peer's if a rebuild has discarded them.
 */
final class LogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReader.class);
  private static final int LOCAL_CHUNK_BYTES = 256 << 10;

  /** Each remote read opens a connection. */
  private static final int REMOTE_CHUNK_BYTES = 4 << 20;

  /** The frames, their events, and the growing response. */
  private static final int SERVED_COPY_COUNT = 4;

  private final SlotRegistry registry;
  private final Slot slot;
  private final PeerLogs peers;

  LogReader(SlotRegistry registry, Slot slot) {
    this.registry = registry;
    this.slot = slot;
    peers = new PeerLogs(registry.transport);
  }

  /** Answers a peer's {@link SlotRequest.ReadLog}. */
  static SlotRequest.Events serveEvents(SlotLog log, long fromLsn) {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    // The response is built after this returns, so the reservation only limits concurrent reads.
    try (var memory = MemoryBudget.PROCESS.createReservation(MemoryUse.STATEMENTS, null)) {
      log.readEvents(
              fromLsn,
              REMOTE_CHUNK_BYTES,
              sizeBytes -> memory.resize(SERVED_COPY_COUNT * sizeBytes))
          .forEach(event -> encoded.writeBytes(event.getEncodedBytes()));
    } catch (IOException e) {
      LOGGER.debug("cannot serve the log from LSN {}", fromLsn, e);
    }
    return new SlotRequest.Events(encoded.toByteArray(), log.isTrimmed(fromLsn));
  }

  /**
   * Returns some events from {@code fromLsn}, or none if this node has not applied that event.
   * {@code reserveRead} gets their size before a local read, or after a remote one.
   */
  List<LogEvent> readEvents(long fromLsn, LongConsumer reserveRead) {
    if (fromLsn > registry.database.getAppliedState().appliedLsn()) {
      return List.of();
    }
    try {
      List<LogEvent> events = registry.log.readEvents(fromLsn, LOCAL_CHUNK_BYTES, reserveRead);
      if (!events.isEmpty()) {
        return events;
      }
    } catch (IOException e) {
      LOGGER.debug("cannot read the local log from LSN {}", fromLsn, e);
    }
    List<LogEvent> events = fetchEvents(fromLsn);
    reserveRead.accept(events.stream().mapToLong(LogEvent::getPayloadSize).sum());
    return events;
  }

  boolean isFor(Slot other) {
    return slot.id() == other.id();
  }

  /** Returns at least one event from a peer, and invalidates the slot if no node has it. */
  List<LogEvent> fetchEvents(long fromLsn) {
    PeerLogs.Result result = peers.fetchEvents(fromLsn);
    if (!result.events().isEmpty()) {
      return result.events();
    }
    if (result.isTrimmedEverywhere()) {
      // The peers also trim the events that another node's consumer has confirmed meanwhile.
      registry.updateIfPresent(
          slot,
          current -> current.checkpoint().restartLsn() <= fromLsn ? current.asLost() : current);
      slot.asLost().requireNotLost();
    }
    throw new SqlException(
        SqlState.CANNOT_CONNECT_NOW,
        "no reachable node has the log from LSN %d, which replication slot \"%s\" needs"
            .formatted(fromLsn, slot.name()));
  }
}
