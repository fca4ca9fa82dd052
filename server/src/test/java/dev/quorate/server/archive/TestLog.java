package dev.quorate.server.archive;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.LoggedChanges;
import dev.quorate.transaction.apply.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds a log from LSN 1, as a coordinator would. */
final class TestLog {
  static final String CLUSTER_ID = "00000000000000ab";

  final List<LogEvent> events = new ArrayList<>();
  private final Map<Long, LoggedChanges> loggedByTransactionId = new HashMap<>();
  private long term = 1;

  void addChanges(long transactionId, Change... changes) {
    byte[] payload = Payload.encodeChanges(List.of(changes));
    getLogged(transactionId).add(ByteBuffer.wrap(payload));
    addEvent(transactionId, EventStatus.ACTIVE, payload);
  }

  void addRollback(long transactionId, int keptCount) {
    getLogged(transactionId).truncate(keptCount);
    addEvent(transactionId, EventStatus.ACTIVE, Payload.encodeRollback(keptCount));
  }

  void addCommit(long transactionId, long micros, Change... changes) {
    addEvent(
        transactionId,
        EventStatus.COMMITTED,
        Payload.encodeCommit(Payload.COMMIT, getLogged(transactionId), List.of(changes), micros));
  }

  void addAbort(long transactionId) {
    addEvent(transactionId, EventStatus.ABORTED, Payload.EMPTY);
  }

  void addOpening() {
    term++;
    addEvent(0, EventStatus.OPENING, Payload.EMPTY);
  }

  private LoggedChanges getLogged(long transactionId) {
    return loggedByTransactionId.computeIfAbsent(transactionId, _ -> new LoggedChanges());
  }

  private void addEvent(long transactionId, EventStatus status, byte[] payload) {
    events.add(LogEvent.of(term, events.size() + 1, transactionId, status, payload));
  }

  /** Archives the log; a {@code fileBytes} of 1 gives each event its own file. */
  LogArchive writeArchive(Path directory, long fileBytes) throws IOException {
    try (ArchiveWriter writer = ArchiveWriter.open(directory, CLUSTER_ID, fileBytes)) {
      for (LogEvent event : events) {
        writer.appendEvents(List.of(event));
      }
      writer.syncEvents();
    }
    return openArchive(directory);
  }

  static LogArchive openArchive(Path directory) throws IOException {
    return LogArchive.open(directory, _ -> {});
  }
}
