package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.History.StatusQuery;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads every node after the last fault and the last write. */
final class FinalState {
  private FinalState() {}

  static void recordFinalState(SqlAddresses addresses, History history)
      throws IOException, InterruptedException, SQLException {
    for (int nodeId : addresses.getNodeIds()) {
      recordNodeState(addresses, nodeId, history);
      try (RecordingSession session =
          new RecordingSession(
              history, Attempt.TEMPORARY_CLIENT, nodeId, addresses.getUrl(nodeId))) {
        InvariantTransactions.checkInvariants(session, Attempt.Kind.READ_ONLY);
      }
    }
    addresses.runCommand("verify");
  }

  private static void recordNodeState(SqlAddresses addresses, int nodeId, History history)
      throws SQLException {
    try (Connection connection = addresses.connect(nodeId)) {
      history.outcomeQueries.addAll(
          queryStatuses(
              connection, nodeId, "pg_xact_status(s::xid8)", history, Attempt::transactionId));
      history.idempotencyQueries.addAll(
          queryStatuses(
              connection,
              nodeId,
              "quorate_idempotency_status(s)",
              history,
              Attempt::idempotencyKey));
      Map<Long, List<Long>> lists = new HashMap<>();
      try (Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery(RecordingSession.READ_ALL_LISTS)) {
        while (rows.next()) {
          lists.put(rows.getLong(1), RecordingSession.parseList(rows.getString(2)));
        }
      }
      history.finalStates.put(nodeId, lists);
    }
  }

  /** Evaluates {@code expression} with {@code s} bound to each subject in the history. */
  private static Collection<StatusQuery> queryStatuses(
      Connection connection,
      int nodeId,
      String expression,
      History history,
      Function<Attempt, @Nullable String> getSubject)
      throws SQLException {
    Object[] subjects =
        history.attempts.stream().map(getSubject).filter(Objects::nonNull).distinct().toArray();
    List<StatusQuery> queries = new ArrayList<>();
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT s, " + expression + " FROM unnest(?) AS s")) {
      statement.setArray(1, connection.createArrayOf("text", subjects));
      long startNanos = System.nanoTime();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          queries.add(
              new StatusQuery(
                  nodeId, rows.getString(1), startNanos, System.nanoTime(), rows.getString(2)));
        }
      }
    }
    if (queries.size() != subjects.length) {
      throw new SQLException(queries.size() + " answers for " + subjects.length + " subjects");
    }
    return queries;
  }
}
