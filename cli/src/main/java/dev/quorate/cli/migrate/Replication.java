package dev.quorate.cli.migrate;

import dev.quorate.cli.admin.ProgressPrinter;
import dev.quorate.server.subscription.ConnectionString;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/** The publication, the slot and the subscription of a migration, which share one name. */
final class Replication {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration MAX_CAUGHT_UP_LAG = Duration.ofSeconds(1);
  private static final String OBJECT_IN_USE = "55006";

  /** Bad data, violations, missing objects and limits, which no retry can overcome. */
  private static final Pattern PERMANENT_ERROR =
      Pattern.compile("\\(SQLSTATE (?:0A|2[23]|42|54|55(?=000)|P0)...\\) while ");

  private static final int MAX_PERMANENT_ERROR_COUNT = 2;

  private final String name;
  private final SqlSession source;
  private final SqlSession target;
  private final ProgressPrinter progress = new ProgressPrinter();
  private @Nullable String lastError;
  private @Nullable String lastErrorTime;
  private int permanentErrorCount;

  /** {@code name} needs no escaping. */
  Replication(String name, SqlSession source, SqlSession target) {
    this.name = name;
    this.source = source;
    this.target = target;
  }

  String getName() {
    return name;
  }

  /** Returns null if there is no subscription. */
  @Nullable MigrationState findState() throws SQLException, IOException {
    List<String> comments =
        target.queryColumn(
            "SELECT coalesce(obj_description(oid, 'pg_subscription'), '') FROM pg_subscription WHERE subname = ?",
            name);
    return comments.isEmpty() ? null : MigrationState.parse(comments.getFirst());
  }

  void storeState(MigrationState state) throws SQLException, IOException {
    target.execute(
        "COMMENT ON SUBSCRIPTION \"%s\" IS %s"
            .formatted(name, target.quoteLiteral(state.format())));
  }

  /** Slots and positions are server-wide, so those of another database would pass every check. */
  void requireSource(MigrationState state) throws SQLException, MigrationException {
    if ((!state.sourceId().isEmpty() && !state.sourceId().equals(SourceDatabase.readId(source)))
        || source.hasRows(
            "SELECT 1 FROM pg_replication_slots WHERE slot_name = ? AND database IS DISTINCT FROM current_database()",
            name)) {
      throw new MigrationException(
          "the subscription %s has another source; abandon that migration, and start again with an empty database"
              .formatted(name));
    }
  }

  boolean hasPublication() throws SQLException {
    return source.hasRows("SELECT 1 FROM pg_publication WHERE pubname = ?", name);
  }

  boolean isEnabled() throws SQLException {
    return target.hasRows("SELECT 1 FROM pg_subscription WHERE subname = ? AND subenabled", name);
  }

  boolean hasSlot() throws SQLException {
    return source.hasRows("SELECT 1 FROM pg_replication_slots WHERE slot_name = ?", name);
  }

  /** Creates the subscription without a connection, so it can commit with the definitions. */
  void createSubscription(ConnectionString connection) throws SQLException {
    target.execute(
        "CREATE SUBSCRIPTION \"%s\" CONNECTION %s PUBLICATION \"%1$s\" WITH (connect = false)"
            .formatted(name, target.quoteLiteral(connection.formatParameters())));
  }

  /** Makes the subscription follow {@code tables}, besides those that it already has. */
  void followTables(List<SourceDatabase.Table> tables) throws SQLException, MigrationException {
    int subscribedCount = countTables("true");
    if (!hasSlot() && subscribedCount > 0) {
      throw new MigrationException(
          "the source has lost the slot %s, and with it changes; start again with an empty cluster"
              .formatted(name));
    }
    if (!hasPublication()) {
      source.execute("CREATE PUBLICATION \"" + name + "\"");
    }
    Set<String> published = listPublishedTables();
    Set<String> subscribed = listSubscribedTables();
    for (SourceDatabase.Table table : tables) {
      if (subscribed.contains(table.name()) && !published.contains(table.name())) {
        throw new MigrationException(
            "table %s has left the publication, so the cluster lacks its changes; drop it there, and create it again"
                .formatted(table.name()));
      }
      if (!subscribed.contains(table.name())
          && target.hasRows("SELECT 1 FROM ONLY " + table.name() + " LIMIT 1")) {
        throw new MigrationException(
            "table %s has rows in the cluster before its copy; empty it there"
                .formatted(table.name()));
      }
      if (published.add(table.name())) {
        source.execute("ALTER PUBLICATION \"%s\" ADD TABLE ONLY %s".formatted(name, table.name()));
      }
    }
    if (!hasSlot()) {
      System.err.println("Creating the slot, which waits for the source's open transactions.");
      source.queryRows("SELECT pg_create_logical_replication_slot(?::name, 'pgoutput')", name);
    }
    if (!isEnabled()) {
      setEnabled(true);
    }
    if (!published.equals(subscribed)) {
      target.execute("ALTER SUBSCRIPTION \"" + name + "\" REFRESH PUBLICATION");
    }
  }

  /** Returns a line for each of {@code tables} whose changes the slot lacks. */
  List<String> findUnpublishedTables(List<SourceDatabase.Table> tables) throws SQLException {
    Set<String> published = listPublishedTables();
    return tables.stream()
        .filter(table -> !published.contains(table.name()))
        .map(table -> "table " + table.name() + " is not replicated")
        .toList();
  }

  private Set<String> listPublishedTables() throws SQLException {
    return new HashSet<>(
        source.queryColumn(
            "SELECT format('%I.%I', schemaname, tablename) FROM pg_publication_tables WHERE pubname = ?",
            name));
  }

  /** Returns the names as the source quotes them. */
  private Set<String> listSubscribedTables() throws SQLException {
    return new HashSet<>(
        source.queryColumn(
            "SELECT format('%I.%I', parts[1], parts[2]) FROM unnest(?::text[]) name, parse_ident(name) parts",
            target.queryValue(
                "SELECT coalesce(array_agg(srrelid::regclass::text), '{}') FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid WHERE subname = ?",
                name)));
  }

  void setEnabled(boolean isEnabled) throws SQLException {
    target.execute("ALTER SUBSCRIPTION \"" + name + (isEnabled ? "\" ENABLE" : "\" DISABLE"));
  }

  /** Waits until the target has each earlier commit of the source, and lags by under a second. */
  void waitUntilCaughtUp() throws SQLException, MigrationException, InterruptedException {
    while (countTables("srsubstate <> 'r'") > 0) {
      checkSubscription();
      printProgress();
      Thread.sleep(POLL_INTERVAL);
    }
    long startNanos;
    do {
      startNanos = System.nanoTime();
      long appliedLsn = readAppliedLsn();
      long lsn = flushSourceLog();
      if (appliedLsn > lsn) {
        throw new MigrationException(
            "the source has returned to a position before the cluster's, as after a restore; start again with an empty database");
      }
      while (readAppliedLsn() < lsn) {
        checkSubscription();
        printProgress();
        Thread.sleep(POLL_INTERVAL);
      }
    } while (System.nanoTime() - startNanos > MAX_CAUGHT_UP_LAG.toNanos());
  }

  /** Returns whether the source has changes that the disabled subscription lacks. */
  boolean hasUnappliedChanges() throws SQLException, InterruptedException {
    String appliedLsn = LogSequenceNumber.valueOf(readAppliedLsn()).asString();
    flushSourceLog();
    while (true) {
      try {
        source.queryRows(
            "SELECT pg_replication_slot_advance(slot_name, greatest(?::pg_lsn, confirmed_flush_lsn)) FROM pg_replication_slots WHERE slot_name = ?",
            appliedLsn,
            name);
        return source.hasRows(
            """
            SELECT 1 FROM pg_logical_slot_peek_binary_changes(
              ?::name, NULL, NULL, 'proto_version', '1', 'publication_names', ?)
            WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D', 'T') LIMIT 1\
            """,
            name,
            name);
      } catch (SQLException e) {
        if (!OBJECT_IN_USE.equals(e.getSQLState())) {
          throw e;
        }
        progress.printProgress("waiting for the subscription to release its slot");
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** The subscription goes last, since it records the stage. */
  void dropObjects() throws SQLException {
    source.execute("DROP PUBLICATION IF EXISTS \"" + name + "\"");
    target.execute("DROP SUBSCRIPTION \"" + name + "\"");
  }

  /** Returns an LSN after all commits so far. A commit also flushes the asynchronous ones. */
  private long flushSourceLog() throws SQLException {
    return parseLsn(
        source.queryValue("SELECT pg_logical_emit_message(true, ?::text, ''::text)", name));
  }

  long readAppliedLsn() throws SQLException {
    return parseLsn(
        target.queryValue(
            "SELECT remote_lsn FROM pg_replication_origin_status JOIN pg_subscription s ON s.oid = local_id WHERE subname = ?",
            name));
  }

  private int countTables(String condition) throws SQLException {
    return Integer.parseInt(
        target.queryValue(
            "SELECT count(*) FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid WHERE subname = ? AND "
                + condition,
            name));
  }

  /** Throws if the subscription has stopped, or keeps failing for a reason that will not pass. */
  private void checkSubscription() throws SQLException, MigrationException {
    List<String> status =
        target
            .queryRows(
                "SELECT coalesce(last_error_time::text, ''), coalesce(last_error, 'none') FROM pg_stat_subscription_stats WHERE subname = ?",
                name)
            .getFirst();
    String error = status.get(1);
    if (lastErrorTime != null && !lastErrorTime.equals(status.get(0))) {
      permanentErrorCount += PERMANENT_ERROR.matcher(error).find() ? 1 : 0;
      if (!error.equals(lastError)) {
        lastError = error;
        System.err.println("The subscription retries after: " + error);
      }
    }
    lastErrorTime = status.get(0);
    if (permanentErrorCount >= MAX_PERMANENT_ERROR_COUNT || !isEnabled()) {
      throw new MigrationException("the subscription has stopped; its last error is: " + error);
    }
  }

  private void printProgress() throws SQLException {
    if (!progress.isDue()) {
      return;
    }
    StringBuilder line = new StringBuilder();
    line.append(
        "copied %d of %d tables".formatted(countTables("srsubstate <> 'i'"), countTables("true")));
    if (source.getMajorVersion() >= 14) {
      for (String rowCount :
          source.queryColumn(
              "SELECT sum(tuples_processed) FROM pg_stat_progress_copy JOIN pg_stat_activity USING (pid) WHERE application_name = ? HAVING count(*) > 0",
              name)) {
        line.append(", and %,d rows of those in progress".formatted(Long.parseLong(rowCount)));
      }
    }
    for (String lag :
        source.queryColumn(
            "SELECT pg_size_pretty(pg_current_wal_lsn() - confirmed_flush_lsn) FROM pg_replication_slots WHERE slot_name = ?",
            name)) {
      line.append("; lag ").append(lag);
    }
    System.err.println(line);
  }

  private static long parseLsn(String text) {
    return LogSequenceNumber.valueOf(text).asLong();
  }
}
