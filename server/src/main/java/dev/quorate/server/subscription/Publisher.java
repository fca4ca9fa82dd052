package dev.quorate.server.subscription;

import dev.quorate.pgwire.PgOutput;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.type.LsnFormat;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.copy.PGCopyInputStream;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.replication.fluent.logical.ChainedLogicalStreamBuilder;

/** A replication connection to the publisher of a subscription. */
final class Publisher implements AutoCloseable {
  /** Text must have one meaning, and neither a timeout nor a policy may cut a copy short. */
  private static final String SESSION_SETTINGS =
      """
      SET search_path = ''; SET IntervalStyle = postgres; SET extra_float_digits = 3;
      SET statement_timeout = 0; SET lock_timeout = 0; SET row_security = off;
      SET idle_in_transaction_session_timeout = 0\
      """;

  /** The published part of a table, as a query. */
  record TableQuery(List<String> columnNames, String sql) {}

  private final Subscription subscription;
  private final Connection connection;
  private final Cancellation cancellation;
  private final Runnable abortAction = this::abort;

  private Publisher(Subscription subscription, Connection connection, Cancellation cancellation) {
    this.subscription = subscription;
    this.connection = connection;
    this.cancellation = cancellation;
    cancellation.addAction(abortAction);
  }

  static Publisher connect(Subscription subscription, Cancellation cancellation)
      throws SQLException {
    cancellation.throwIfCanceled();
    Connection connection;
    try {
      connection =
          ConnectionString.parse(subscription.source().connection())
              .connect(
                  Map.of(
                      PGProperty.REPLICATION, "database",
                      PGProperty.ASSUME_MIN_SERVER_VERSION, "10",
                      PGProperty.PREFER_QUERY_MODE, "simple",
                      PGProperty.LOGIN_TIMEOUT, "30",
                      PGProperty.SOCKET_FACTORY, PollingSocketFactory.class.getName(),
                      PGProperty.APPLICATION_NAME, subscription.name()));
    } catch (SQLException e) {
      throw new SQLException(
          "could not connect to the publisher: " + e.getMessage(),
          SqlState.CONNECTION_FAILURE.getCode());
    }
    Publisher publisher = new Publisher(subscription, connection, cancellation);
    try {
      publisher.execute(SESSION_SETTINGS);
    } catch (SQLException e) {
      publisher.close();
      throw e;
    }
    return publisher;
  }

  List<String> listMissingPublications() throws SQLException {
    List<String> missing = new ArrayList<>(subscription.source().publications());
    query("SELECT pubname FROM pg_catalog.pg_publication")
        .forEach(row -> missing.remove(row.getFirst()));
    return missing;
  }

  List<QualifiedName> listTables() throws SQLException {
    return query("SELECT DISTINCT schemaname, tablename " + getPublishedTablesClause()).stream()
        .map(row -> QualifiedName.of(row.get(0), row.get(1)))
        .toList();
  }

  void createSlot() throws SQLException {
    execute(
        "CREATE_REPLICATION_SLOT %s LOGICAL %s NOEXPORT_SNAPSHOT"
            .formatted(quoteName(getSlotName()), PgOutput.PLUGIN_NAME));
  }

  void dropSlot() throws SQLException {
    execute("DROP_REPLICATION_SLOT " + quoteName(getSlotName()) + " WAIT");
  }

  boolean isSlotActive() throws SQLException {
    return !query(
            "SELECT slot_name FROM pg_catalog.pg_replication_slots WHERE active AND slot_name = "
                + Identifiers.quoteLiteral(getSlotName()))
        .isEmpty();
  }

  /** Returns the LSN before which the slot sends nothing, or 0 if there is no such slot. */
  long readSlotLsn() throws SQLException {
    return queryColumn(
            "SELECT confirmed_flush_lsn FROM pg_catalog.pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL AND slot_name = "
                + Identifiers.quoteLiteral(getSlotName()))
        .stream()
        .mapToLong(LsnFormat::parseLsn)
        .findFirst()
        .orElse(0);
  }

  /**
   * Begins a transaction that sees exactly the commits before the returned LSN. Only the creation
   * of a slot gives such a pair.
   */
  long beginSnapshot(String temporarySlotName) throws SQLException {
    execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
    String sql =
        "CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL %s USE_SNAPSHOT"
            .formatted(quoteName(temporarySlotName), PgOutput.PLUGIN_NAME);
    return LogSequenceNumber.valueOf(query(sql).getFirst().get(1)).asLong();
  }

  void endSnapshot(String temporarySlotName) throws SQLException {
    execute("COMMIT");
    execute("DROP_REPLICATION_SLOT " + quoteName(temporarySlotName));
  }

  /** Returns the columns and rows of the table {@code name} that the publications have. */
  TableQuery createTableQuery(QualifiedName name) throws SQLException {
    int version = connection.getMetaData().getDatabaseMajorVersion();
    String schemaLiteral = Identifiers.quoteLiteral(Objects.requireNonNull(name.schema()));
    String tableLiteral = Identifiers.quoteLiteral(name.name());
    List<List<String>> attributes =
        query(
            """
            SELECT attname, relkind FROM pg_catalog.pg_class c
              JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
              LEFT JOIN pg_catalog.pg_attribute
                ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped %s
            WHERE nspname = %s AND relname = %s ORDER BY attnum\
            """
                .formatted(
                    version >= 12 && version < 18 ? "AND attgenerated = ''" : "",
                    schemaLiteral,
                    tableLiteral));
    String clause =
        "%s AND schemaname = %s AND tablename = %s"
            .formatted(getPublishedTablesClause(), schemaLiteral, tableLiteral);
    List<String> filters =
        queryColumn(
            "SELECT " + (version >= 15 ? "coalesce(rowfilter, 'true') " : "'true' ") + clause);
    if (attributes.isEmpty() || filters.isEmpty()) {
      throw new SQLException(
          "table \"" + name + "\" is in no publication of the subscription; refresh that",
          SqlState.UNDEFINED_OBJECT.getCode());
    }
    List<String> columnNames = new ArrayList<>();
    attributes.stream().map(List::getFirst).filter(Objects::nonNull).forEach(columnNames::add);
    if (version >= 15) {
      Set<String> published = new HashSet<>(queryColumn("SELECT unnest(attnames) " + clause));
      columnNames.retainAll(published);
    }
    return new TableQuery(
        columnNames,
        "SELECT %s FROM %s%s.%s WHERE (%s)"
            .formatted(
                columnNames.stream().map(Publisher::quoteName).collect(Collectors.joining(", ")),
                attributes.getFirst().get(1).equals("p") ? "" : "ONLY ",
                quoteName(name.schema()),
                quoteName(name.name()),
                String.join(") OR (", filters)));
  }

  /** Returns the rows in COPY's text format. The stream fails unless it has all of them. */
  InputStream startCopy(TableQuery query) throws SQLException {
    return new PGCopyInputStream(
        connection.unwrap(PGConnection.class), "COPY (" + query.sql() + ") TO STDOUT");
  }

  /** Streams the transactions that commit from {@code startLsn}; 0 is the slot's position. */
  PGReplicationStream startStream(long startLsn) throws SQLException {
    String publicationNames =
        subscription.source().publications().stream()
            .map(Publisher::quoteName)
            .collect(Collectors.joining(","));
    ChainedLogicalStreamBuilder builder =
        connection
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(quoteName(getSlotName()))
            .withStartPosition(LogSequenceNumber.valueOf(startLsn))
            .withSlotOption("proto_version", 1)
            // The driver puts a value between quotes as it is.
            .withSlotOption("publication_names", publicationNames.replace("'", "''"))
            // The driver would confirm positions that are not stored.
            .withAutomaticFlush(false)
            // An interval becomes a socket timeout, which can fire in the middle of a message.
            .withStatusInterval(0, TimeUnit.MILLISECONDS);
    return (subscription.options().binary() ? builder.withSlotOption("binary", true) : builder)
        .start();
  }

  private String getSlotName() {
    return Objects.requireNonNull(subscription.options().slotName());
  }

  private String getPublishedTablesClause() {
    return subscription.source().publications().stream()
        .map(Identifiers::quoteLiteral)
        .collect(
            Collectors.joining(
                ", ", "FROM pg_catalog.pg_publication_tables WHERE pubname IN (", ")"));
  }

  /** The keywords of the publisher and of its replication commands are unknown here. */
  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  private List<String> queryColumn(String sql) throws SQLException {
    return query(sql).stream().map(List::getFirst).toList();
  }

  private List<List<String>> query(String sql) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result = statement.executeQuery(sql);
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private void abort() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException("the driver refused to abort a connection", e);
    }
  }

  /** Closes the socket, so it never waits for the publisher or for a thread that reads. */
  @Override
  public void close() {
    cancellation.removeAction(abortAction);
    abort();
  }
}
