package dev.quorate.cluster.faults;

import dev.quorate.cluster.Queries;
import dev.quorate.cluster.admin.PgOutputReader;
import dev.quorate.cluster.admin.SlotConsumer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the lists from a replication slot, which it reads on one random node after another. They
 * become a final state of the history, and so must have exactly the committed appends.
 */
final class SlotFollower implements StreamClient {
  /** The node ID of its final state, which sorts after those of the nodes. */
  static final int STATE_ID = Integer.MAX_VALUE;

  private static final String SLOT_NAME = "faults";
  private static final long END_LIST_ID = Long.MAX_VALUE;
  private static final int MAX_CONNECTION_MILLIS = 1_500;
  private static final int RETRY_DELAY_MILLIS = 50;

  private final SqlAddresses addresses;
  private final History history;
  private final SplittableRandom random;
  private final Map<Long, List<Long>> lists = new HashMap<>();
  private long position;
  private volatile boolean hasReadEnd;
  private volatile @Nullable SQLException lastError;

  SlotFollower(SqlAddresses addresses, History history, SplittableRandom random)
      throws SQLException {
    this.addresses = addresses;
    this.history = history;
    this.random = random;
    try (Connection connection = addresses.connect(1)) {
      Queries.execute(
          connection,
          "CREATE PUBLICATION everything FOR TABLE list, batch_row",
          "SELECT pg_create_logical_replication_slot('" + SLOT_NAME + "', 'pgoutput')");
    }
  }

  @Override
  public void runStep() {
    int nodeId = random.nextInt(addresses.getNodeIds().size()) + 1;
    long endNanos =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(random.nextInt(MAX_CONNECTION_MILLIS));
    // Without a position, the slot may repeat what it has not yet stored as confirmed.
    long startPosition = random.nextBoolean() ? position : 0;
    try (SlotConsumer consumer =
        new SlotConsumer(addresses.getUrl(nodeId), SLOT_NAME, startPosition)) {
      long previousPosition = startPosition;
      while (!hasReadEnd && System.nanoTime() < endNanos) {
        List<PgOutputReader.Message> changes = new ArrayList<>();
        consumer.readTransaction(changes::add);
        check(
            nodeId, "a commit follows its predecessor", consumer.getPosition() > previousPosition);
        previousPosition = consumer.getPosition();
        if (previousPosition > position) {
          applyTransaction(nodeId, changes);
          position = previousPosition;
          consumer.confirm();
        }
      }
    } catch (SQLException e) {
      lastError = e;
      Timing.sleepMillis(RETRY_DELAY_MILLIS);
    }
  }

  private void applyTransaction(int nodeId, List<PgOutputReader.Message> changes) {
    int batchRowCount = 0;
    for (PgOutputReader.Message change : changes) {
      List<String> row = change.newRow();
      long id = Long.parseLong(row.getFirst());
      if (change.table().equals("public.batch_row")) {
        if (batchRowCount++ == 0) {
          List<Long> old = lists.put(id, List.of(Long.valueOf(row.get(2))));
          check(nodeId, "a batch arrives once", old == null);
        }
      } else if (id == END_LIST_ID) {
        hasReadEnd = true;
      } else {
        applyListChange(nodeId, change.type(), id, RecordingSession.parseList(row.get(1)));
      }
    }
    check(
        nodeId,
        "a batch arrives whole",
        batchRowCount == 0 || batchRowCount == RecordingSession.BATCH_ROW_COUNT);
  }

  private void applyListChange(int nodeId, char type, long id, List<Long> elements) {
    List<Long> old = lists.put(id, elements);
    check(
        nodeId,
        "%c of list %d from %s to %s appends at most one element"
            .formatted(type, id, old, elements),
        old == null
            ? type == 'I' && elements.size() <= 1
            : type == 'U'
                && (elements.equals(old) || elements.subList(0, elements.size() - 1).equals(old)));
  }

  private void check(int nodeId, String description, boolean holds) {
    if (!holds) {
      history.valueChecks.add(
          new History.ValueCheck(
              Promise.STREAM_ORDER, nodeId, System.nanoTime(), description, "true", "false"));
    }
  }

  @Override
  public void finish() throws SQLException {
    if (!history.disasterRecoveries.isEmpty()) {
      Timing.waitUntil(
          "the recovered cluster reports that it has no slot",
          () -> lastError != null && "42704".equals(lastError.getSQLState()));
      return;
    }
    try (Connection connection = addresses.connect(1)) {
      Queries.execute(
          connection, "BEGIN; INSERT INTO list VALUES (%d, ''); COMMIT".formatted(END_LIST_ID));
      try {
        Timing.waitUntil("the slot has sent the last commit", () -> hasReadEnd);
      } catch (IllegalStateException e) {
        throw new IllegalStateException(e.getMessage() + "; last error: " + lastError, e);
      }
      Queries.execute(connection, "DELETE FROM list WHERE id = " + END_LIST_ID);
    }
    history.finalStates.put(STATE_ID, lists);
  }

  @Override
  public boolean isFinished() {
    return hasReadEnd;
  }
}
