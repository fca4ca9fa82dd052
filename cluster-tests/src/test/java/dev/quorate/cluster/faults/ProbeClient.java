package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Kind;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Runs one kind of transaction on rows and tables that no other client uses. No conflict can
 * therefore explain its errors, and no row lock its delays.
 */
final class ProbeClient {
  static final String SCHEMA =
      """
      CREATE TABLE probe_row (
        client_id int, row_index int, version bigint, PRIMARY KEY (client_id, row_index))
      """;

  private static final int ELEMENTS_PER_KEY = 24;
  private static final int PIPELINE_LENGTH = 3;

  private final RecordingSession session;
  private final SplittableRandom random;
  private final int clientId;
  private final int batchRowCount;
  private final long firstKey;
  private long lastElement;

  ProbeClient(RecordingSession session, SplittableRandom random, Capacity capacity) {
    this.session = session;
    this.random = random;
    clientId = session.getClientId();
    batchRowCount = capacity.scaleCount(RecordingSession.BATCH_ROW_COUNT);
    firstKey = KeyWindow.getFirstKey(clientId);
  }

  Attempt runTransaction(Probe probe) {
    return session.runTransaction(
        probe == Probe.AUTOCOMMIT ? Kind.AUTOCOMMIT : Kind.READ_WRITE,
        switch (probe) {
          case EXPLICIT -> this::readAndAppend;
          case FORWARDED -> this::useCoordinatorFeatures;
          case AUTOCOMMIT -> () -> session.appendByUpdate(createAppend());
          case PIPELINED -> this::insertInPipeline;
          case BATCH -> this::updateBatch;
          case DDL -> this::replaceTable;
        });
  }

  private void readAndAppend() throws SQLException {
    Append append = createAppend();
    if (random.nextBoolean()) {
      session.readForUpdate(append.key());
    } else {
      session.read(append.key());
    }
    session.appendByUpdate(append);
  }

  private void useCoordinatorFeatures() throws SQLException {
    session.append(createAppend());
    session.appendAndRollBack(createAppend());
    session.readSequenceValue();
    session.readTransactionId();
  }

  private void insertInPipeline() throws SQLException {
    List<Append> appends =
        Stream.generate(() -> new Append(firstKey + ++lastElement, lastElement))
            .limit(PIPELINE_LENGTH)
            .toList();
    session.insertInPipeline(appends, random.nextBoolean());
  }

  private void updateBatch() throws SQLException {
    String update = "UPDATE probe_row SET version = version + 1 WHERE client_id = ?";
    if (session.executeUpdate(update, clientId) == 0) {
      session.execute(
          "INSERT INTO probe_row SELECT ?, generate_series(1, ?), 0", clientId, batchRowCount);
    }
    session.appendByUpdate(createAppend());
  }

  private void replaceTable() throws SQLException {
    String table = "probe_" + clientId;
    session.execute("DROP TABLE IF EXISTS " + table);
    session.execute("CREATE TABLE " + table + " (id int PRIMARY KEY)");
    session.execute("INSERT INTO " + table + " VALUES (1)");
    session.appendByUpdate(createAppend());
  }

  private Append createAppend() {
    lastElement++;
    return new Append(firstKey + lastElement / ELEMENTS_PER_KEY, lastElement);
  }
}
