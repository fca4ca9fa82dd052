package dev.quorate.server;

import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.TransactionIds;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.TermLog;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.engine.Database;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs write transactions on a scratch database. A follower plans and executes no write, so it
 * would otherwise load and link that code during its takeover, while every client waits. See
 * journal/takeover-warm-up.md.
 */
final class WriteWarmUp {
  private static final long ROW_STORE_BYTES = 16 << 20;

  /** Enough for the first tier of the compiler, whose threshold is 200 calls. */
  private static final int TRANSACTION_COUNT = 250;

  private static final String SCHEMA =
      """
      CREATE TABLE parent (id bigint PRIMARY KEY, total numeric NOT NULL CHECK (total >= 0), version int);
      CREATE TABLE child (
        id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, parent_id bigint REFERENCES parent,
        label text, created_at timestamptz DEFAULT now());
      CREATE INDEX ON child (parent_id, label);
      INSERT INTO parent VALUES (1, 0, 0)
      """;

  private static final String WRITES =
      """
      SELECT total FROM parent WHERE id = 1 FOR UPDATE;
      INSERT INTO child (parent_id, label) VALUES (1, 'a'), (1, 'b') RETURNING id;
      UPDATE parent SET total = total + 1, version = version + 1 WHERE id = 1 RETURNING version;
      INSERT INTO parent SELECT id, 0, 0 FROM parent WHERE id = 1 ON CONFLICT (id) DO UPDATE SET version = 0;
      DELETE FROM child WHERE parent_id = 1 AND label IN ('a', 'b')
      """;

  private final Database database;
  private final MemoryLog log = new MemoryLog();
  private final Coordinator coordinator;
  private final SqlEngine engine;
  private final SessionState session =
      new SessionState("quorate", 1, SessionSettings.create(Catalog.BOOTSTRAP_ROLE_NAME, Map.of()));

  private WriteWarmUp(Database database, Path directory) {
    this.database = database;
    log.append(TransactionIds.NONE, EventStatus.OPENING, new byte[0]);
    database.apply(log.takeEvents());
    Coordinator started = database.startTerm(log);
    coordinator = started;
    engine = new SqlEngine(directory, () -> started.begin(Isolation.READ_COMMITTED), List.of());
  }

  /** Creates and deletes {@code directory}, and returns the number of events that were applied. */
  static long runIn(Path directory) throws IOException {
    try (Database database =
        Database.open(directory, ROW_STORE_BYTES, () -> CompletableFuture.completedFuture(0L))) {
      WriteWarmUp warmUp = new WriteWarmUp(database, directory);
      warmUp.commitScript(SCHEMA);
      for (int count = 0; count < TRANSACTION_COUNT; count++) {
        warmUp.commitScript(WRITES);
      }
      return database.getAppliedState().appliedLsn();
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private void commitScript(String script) {
    Transaction transaction = coordinator.begin(Isolation.SERIALIZABLE);
    transaction.setBlocking(true);
    session.beginTransaction(0);
    for (SqlStatement statement : engine.parse(script)) {
      transaction.runStatement(() ->
          engine.execute(
              statement, session, transaction, SqlEngine.NO_PARAMETERS, new DiscardingSink()));
    }
    transaction.commit().join();
    database.apply(log.takeEvents());
  }

  /** Commits each event at once. One thread uses it. */
  private static final class MemoryLog implements TermLog {
    private List<LogEvent> events = new ArrayList<>();
    private long lastLsn;

    List<LogEvent> takeEvents() {
      List<LogEvent> taken = events;
      events = new ArrayList<>();
      return taken;
    }

    @Override
    public long getTerm() {
      return 1;
    }

    @Override
    public void append(long transactionId, EventStatus status, byte[] payload) {
      events.add(LogEvent.of(getTerm(), ++lastLsn, transactionId, status, payload));
    }

    @Override
    public CompletableFuture<?> appendDurably(
        long transactionId, EventStatus status, byte[] payload) {
      append(transactionId, status, payload);
      return confirmTerm();
    }

    @Override
    public CompletableFuture<?> confirmTerm() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public @Nullable CompletableFuture<?> getBackpressure() {
      return null;
    }
  }

  private static final class DiscardingSink implements ResultSink {
    @Override
    public void startRows(List<ResultColumn> columns, TypeContext context) {}

    @Override
    public void addRow(Object[] values) {}

    @Override
    public void addNotice(Notice notice) {}

    @Override
    public InputStream startCopyInput(boolean binary, int columnCount) {
      return InputStream.nullInputStream();
    }

    @Override
    public void startCopyOutput(boolean binary, int columnCount) {}

    @Override
    public void addCopyData(byte[] data, int length) {}
  }
}
