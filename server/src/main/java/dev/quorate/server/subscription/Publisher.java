package dev.quorate.server.subscription;

import dev.quorate.pgwire.PgOutput;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.type.LsnFormat;
import dev.quorate.transaction.TransactionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.copy.CopyDual;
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
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN
        ('idle_in_transaction_session_timeout', 'idle_session_timeout', 'transaction_timeout')\
      """;

  /**
   * Finds a running transaction that the current snapshot includes. A lock has only the low 32 bits
   * of its ID, which is within 2^31 of the snapshot's bound. The view pg_locks may be revoked.
   */
  private static final String UNFINISHED_COMMIT_QUERY =
      """
      SELECT 1 FROM pg_catalog.pg_lock_status(), txid_current_snapshot() s, txid_snapshot_xmax(s) bound
      WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND txid_visible_in_snapshot(
        bound + (transactionid::text::int8 - bound)::bit(32)::int4, s) LIMIT 1\
      """;

  /** In the order of precedence. The second needs a superuser of PostgreSQL. */
  private static final List<String> TIME_ZONE_QUERIES =
      List.of(
          """
          SELECT substr(setting, length('TimeZone=') + 1)
          FROM pg_catalog.pg_db_role_setting, unnest(setconfig) setting
          WHERE lower(setting) LIKE 'timezone=%'
            AND (setrole = 0 OR pg_get_userbyid(setrole) = session_user)
            AND (setdatabase = 0 OR setdatabase IN (
              SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
          ORDER BY setrole = 0, setdatabase = 0\
          """,
          "SELECT setting FROM pg_catalog.pg_file_settings WHERE lower(name) = 'timezone' AND applied");

  private static final Duration SLOT_RELEASE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SLOT_POLL_INTERVAL = Duration.ofMillis(20);

  /** PostgreSQL stores the changes in a temporary file, and ends at a transaction's end. */
  private static final int MAX_PEEKED_CHANGE_COUNT = 1_000_000;

  private static final byte COPY_DATA = 'd';
  private static final byte LOG_DATA = 'w';
  private static final int LOG_DATA_HEADER_BYTES = 1 + 3 * Long.BYTES;

  /** The published part of a table, as a query. */
  record TableQuery(List<String> columnNames, String sql) {}

  private final Subscription subscription;
  private final Connection connection;
  private final Cancellation cancellation;
  private final Runnable abortAction = this::abort;
  private final MessageMemory messageMemory = new MessageMemory();

  /** The slot that this connection is creating or using, by which a probe finds it. */
  private volatile @Nullable String activeSlotName;

  private volatile boolean isStreaming;

  // Only the reading thread uses these.
  private boolean hasLargeMessage;
  private @Nullable RuntimeException messageRefusal;

  private Publisher(Subscription subscription, Connection connection, Cancellation cancellation) {
    this.subscription = subscription;
    this.connection = connection;
    this.cancellation = cancellation;
    cancellation.addAction(abortAction);
  }

  static Publisher connect(Subscription subscription, Cancellation cancellation)
      throws SQLException {
    return connect(subscription, cancellation, Map.of(PGProperty.REPLICATION, "database"));
  }

  private static Publisher connect(
      Subscription subscription, Cancellation cancellation, Map<PGProperty, String> addedProperties)
      throws SQLException {
    cancellation.throwIfCanceled();
    Map<PGProperty, String> properties = new EnumMap<>(PGProperty.class);
    properties.put(PGProperty.ASSUME_MIN_SERVER_VERSION, "10");
    properties.put(PGProperty.PREFER_QUERY_MODE, "simple");
    properties.put(PGProperty.LOGIN_TIMEOUT, "30");
    properties.put(PGProperty.SOCKET_FACTORY, PollingSocketFactory.class.getName());
    properties.put(PGProperty.APPLICATION_NAME, subscription.name());
    properties.putAll(addedProperties);
    Connection connection;
    try {
      connection = ConnectionString.parse(subscription.source().connection()).connect(properties);
    } catch (SQLException e) {
      throw new SQLException(
          "could not connect to the publisher: " + e.getMessage(),
          SqlState.CONNECTION_FAILURE.getCode());
    }
    Publisher publisher = new Publisher(subscription, connection, cancellation);
    try {
      GuardedSocket.install(connection, publisher.new MessageGuard());
      publisher.execute(SESSION_SETTINGS);
    } catch (SQLException | RuntimeException e) {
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

  /** Omits a partition whose rows another publication sends under the name of an ancestor. */
  List<QualifiedName> listTables() throws SQLException {
    Set<QualifiedName> names =
        queryNames("SELECT schemaname, tablename " + getPublishedTablesClause());
    if (subscription.source().publications().size() > 1
        && connection.getMetaData().getDatabaseMajorVersion() >= 13) {
      // A cluster keeps the partitions' names beside a publication that has only TRUNCATE.
      names.removeAll(
          queryNames(
              """
              WITH relation AS (SELECT c.oid, nspname, relname, relispartition
                FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
                WHERE relkind IN ('r', 'p'))
              SELECT nspname, relname FROM (SELECT * FROM relation WHERE relispartition) part,
                pg_catalog.pg_partition_ancestors(part.oid) ancestor
              WHERE relid::oid <> part.oid AND relid::oid IN (
                SELECT oid FROM relation WHERE (nspname, relname) IN (
                  SELECT schemaname, tablename %s AND pubname IN (
                    SELECT pubname FROM pg_catalog.pg_publication
                    WHERE pubinsert OR pubupdate OR pubdelete OR NOT EXISTS (
                      SELECT FROM pg_catalog.pg_settings WHERE name = 'quorate.local_execution'))))\
              """
                  .formatted(getPublishedTablesClause())));
    }
    return List.copyOf(names);
  }

  private Set<QualifiedName> queryNames(String sql) throws SQLException {
    return query(sql).stream()
        .map(row -> QualifiedName.of(row.get(0), row.get(1)))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Undoes the driver's choice of this host's time zone, which shows in a timestamptz that is
   * stored as another type. That zone stays if the role cannot read the server's configuration.
   */
  private void restoreTimeZone() throws SQLException {
    String zone = ConnectionString.parse(subscription.source().connection()).findTimeZone();
    for (String sql : TIME_ZONE_QUERIES) {
      try {
        zone = zone != null ? zone : queryColumn(sql).stream().findFirst().orElse(null);
      } catch (SQLException e) {
        // The role may lack a privilege, and a cluster has no configuration file.
        if (!String.valueOf(e.getSQLState()).matches("42...|0A000")) {
          throw e;
        }
      }
    }
    if (zone != null) {
      execute("SELECT set_config('TimeZone', " + Identifiers.quoteLiteral(zone) + ", false)");
    }
  }

  /** Returns the LSN from which the new slot has every commit. */
  long createSlot() throws SQLException {
    return createSlot(getSlotName(), "LOGICAL " + PgOutput.PLUGIN_NAME + " NOEXPORT_SNAPSHOT");
  }

  private long createSlot(String slotName, String options) throws SQLException {
    activeSlotName = slotName;
    String sql = "CREATE_REPLICATION_SLOT %s %s".formatted(quoteName(slotName), options);
    return LsnFormat.parseLsn(query(sql).getFirst().get(1));
  }

  void dropSlot() throws SQLException {
    execute("DROP_REPLICATION_SLOT " + quoteName(getSlotName()) + " WAIT");
  }

  /**
   * Throws if the publisher no longer has this connection's session, as after a reboot, of which a
   * connection that only reads gets no notice. The probe takes none of its WAL senders.
   */
  void requireLiveSession() throws SQLException {
    String slotName = activeSlotName;
    if (slotName == null) {
      return;
    }
    try (Publisher probe = connect(subscription, cancellation, Map.of())) {
      probe.connection.setNetworkTimeout(
          Runnable::run, (int) GuardedSocket.PROBE_INTERVAL.toMillis());
      if (probe
          .query(
              "SELECT slot_name FROM pg_catalog.pg_replication_slots WHERE (active OR temporary) AND slot_name = "
                  + Identifiers.quoteLiteral(slotName))
          .isEmpty()) {
        throw new SQLException(
            "the publisher has dropped the connection", SqlState.CONNECTION_FAILURE.getCode());
      }
    }
  }

  /** Returns the end of the publisher's durable log. */
  long readCurrentLsn() throws SQLException {
    return LsnFormat.parseLsn(query("IDENTIFY_SYSTEM").getFirst().get(2));
  }

  /** Returns the time of the clock that dates the publisher's commits, as a timestamp. */
  long readClock() throws SQLException {
    // In a publishing cluster, that is the coordinator's. PostgreSQL ignores the setting.
    execute("SET quorate.local_execution = off");
    String microseconds =
        queryColumn(
                "SELECT (extract(epoch FROM clock_timestamp() - '2000-01-01 00:00+00') * 1000000)::int8")
            .getFirst();
    execute("RESET quorate.local_execution");
    return Long.parseLong(microseconds);
  }

  /**
   * Logs a {@link StreamMessage.CopyMarker} durably, and returns the LSN of its end, or 0 if the
   * publisher cannot. PostgreSQL streams none before version 14, and a cluster does not tell the
   * LSN.
   */
  long writeCopyMarker(long content) throws SQLException {
    if (connection.getMetaData().getDatabaseMajorVersion() < 14 || !isPostgresPrimary()) {
      return 0;
    }
    try {
      // Only the commit of a transaction with an ID flushes the log.
      return LsnFormat.parseLsn(
          queryColumn(
                  """
                  SELECT pg_logical_emit_message(false, '%s', '%d'::text), pg_current_xact_id(),
                    set_config('synchronous_commit', 'local', true)\
                  """
                      .formatted(StreamMessage.CopyMarker.PREFIX, content))
              .getFirst());
    } catch (SQLException e) {
      if (!SqlState.INSUFFICIENT_PRIVILEGE.getCode().equals(e.getSQLState())) {
        throw e;
      }
      return 0;
    }
  }

  /**
   * Returns the bytes of PostgreSQL's WAL from {@code startLsn} to {@code endLsn}, which must be
   * durable. A physical stream has no end, so it takes a connection of its own.
   */
  byte[] readLog(long startLsn, long endLsn) throws SQLException {
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(endLsn - startLsn));
    try (Publisher reader = connect(subscription, cancellation)) {
      reader.connection.setNetworkTimeout(
          Runnable::run, (int) GuardedSocket.PROBE_INTERVAL.toMillis());
      CopyDual stream =
          reader
              .connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyDual("START_REPLICATION PHYSICAL " + LsnFormat.formatLsn(startLsn));
      while (bytes.hasRemaining()) {
        byte[] message = stream.readFromCopy();
        if (message == null) {
          throw new SQLException(
              "the publisher's log ends before " + LsnFormat.formatLsn(endLsn),
              SqlState.CONNECTION_FAILURE.getCode());
        }
        if (message[0] == LOG_DATA) {
          int length = Math.min(bytes.remaining(), message.length - LOG_DATA_HEADER_BYTES);
          bytes.put(message, LOG_DATA_HEADER_BYTES, length);
        }
      }
    }
    return bytes.array();
  }

  /** Returns when the server started, in microseconds, or 0 unless it is a PostgreSQL primary. */
  long readStartTimestamp() throws SQLException {
    try {
      return isPostgresPrimary()
          ? Long.parseLong(
              queryColumn("SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8")
                  .getFirst())
          : 0;
    } catch (SQLException e) {
      if (!SqlState.INSUFFICIENT_PRIVILEGE.getCode().equals(e.getSQLState())) {
        throw e;
      }
      return 0;
    }
  }

  /** Returns whether a transaction that the slot can send may overlap a change of a publication. */
  boolean hasRecentPublicationChange() throws SQLException {
    return !query(
            """
            SELECT 1 FROM pg_catalog.pg_replication_slots,
              (SELECT xmin FROM pg_catalog.pg_publication
                UNION ALL SELECT xmin FROM pg_catalog.pg_publication_rel) change (id)
            WHERE slot_name = %s AND age(id) <= age(catalog_xmin) LIMIT 1\
            """
                .formatted(Identifiers.quoteLiteral(getSlotName())))
        .isEmpty();
  }

  private boolean isPostgresPrimary() throws SQLException {
    return query(
            "SELECT 1 FROM pg_catalog.pg_settings WHERE name = 'quorate.local_execution' OR pg_is_in_recovery() LIMIT 1")
        .isEmpty();
  }

  /** Returns the IDs that a stream has for those of the tables {@code names} that exist. */
  Set<Integer> findRelationIds(Set<QualifiedName> names) throws SQLException {
    return query(
            "SELECT c.oid, nspname, relname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p')")
        .stream()
        .filter(row -> names.contains(QualifiedName.of(row.get(1), row.get(2))))
        .map(row -> Integer.parseUnsignedInt(row.getFirst()))
        .collect(Collectors.toSet());
  }

  int getProcessId() throws SQLException {
    return connection.unwrap(PGConnection.class).getBackendPID();
  }

  /**
   * Ends the process {@code formerProcessId} if it holds the slot, as after a pause of its
   * consumer. Then waits briefly for any holder, whose last confirmation can still move the slot.
   */
  void awaitFreeSlot(int formerProcessId) throws SQLException {
    String clause =
        " FROM pg_catalog.pg_replication_slots WHERE active AND slot_name = "
            + Identifiers.quoteLiteral(getSlotName());
    long deadlineNanos = System.nanoTime() + SLOT_RELEASE_TIMEOUT.toNanos();
    List<String> processIds = queryColumn("SELECT active_pid" + clause);
    if (formerProcessId != 0 && processIds.contains(Integer.toString(formerProcessId))) {
      tryTerminateProcess(formerProcessId);
    }
    while (!processIds.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      cancellation.sleep(SLOT_POLL_INTERVAL);
      processIds = queryColumn("SELECT active_pid" + clause);
    }
  }

  private void tryTerminateProcess(int processId) {
    try {
      execute("SELECT pg_terminate_backend(" + processId + ")");
    } catch (SQLException _) {
      // The publisher's own timeout ends it, and the next query reports a lost connection.
    }
  }

  /** Returns whether the publisher's commits can wait for the confirmations of a stream. */
  boolean hasSynchronousStandbys() throws SQLException {
    return !query(
            "SELECT 1 FROM pg_catalog.pg_settings WHERE name = 'synchronous_standby_names' AND setting <> ''")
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
    restoreTimeZone();
    boolean isPostgresPrimary = isPostgresPrimary();
    execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
    long snapshotLsn =
        createSlot(
            temporarySlotName, "TEMPORARY LOGICAL " + PgOutput.PLUGIN_NAME + " USE_SNAPSHOT");
    // PostgreSQL builds the snapshot from its WAL, which has a commit before the commit log does.
    // A scan in between would skip that transaction's rows, and mark them as aborted on the
    // publisher. So nothing may read a table, or a catalog, until such transactions have ended.
    while (isPostgresPrimary && !query(UNFINISHED_COMMIT_QUERY).isEmpty()) {
      cancellation.sleep(SLOT_POLL_INTERVAL);
    }
    return snapshotLsn;
  }

  /**
   * Throws 40001 if the table {@code copiedName} or a partition was rewritten or replaced after the
   * snapshot. PostgreSQL's COPY then reads the new storage, whose rows the snapshot does not see
   * and the stream does not send. That is harmless only if the stream truncates the table.
   */
  void endSnapshot(String temporarySlotName, QualifiedName copiedName) throws SQLException {
    List<String> changedOids = findChangedStorage(copiedName);
    execute("COMMIT");
    if (!changedOids.isEmpty()
        && (changedOids.contains("0")
            || !hasStreamedTruncate(temporarySlotName, changedOids.getFirst()))) {
      throw createChangedStorageError();
    }
    execute("DROP_REPLICATION_SLOT " + quoteName(temporarySlotName));
    activeSlotName = null;
  }

  private static SQLException createChangedStorageError() {
    return new SQLException(
        "the publisher has rewritten, truncated or replaced the table since the copy's snapshot",
        SqlState.SERIALIZATION_FAILURE.getCode());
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
      // PostgreSQL 18 omits a table that was replaced after the snapshot from its publication.
      if (!attributes.isEmpty() && findChangedStorage(name).contains("0")) {
        throw createChangedStorageError();
      }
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

  /**
   * Returns 0 if the table {@code name} was replaced after the snapshot, and its OID if it has lost
   * a partition, or it or a partition has new storage. Only a COPY's locks prevent a later rewrite.
   */
  private List<String> findChangedStorage(QualifiedName name) throws SQLException {
    // A cluster's snapshot keeps the old storage.
    if (!query("SELECT 1 FROM pg_catalog.pg_settings WHERE name = 'quorate.local_execution'")
        .isEmpty()) {
      return List.of();
    }
    String schema = Objects.requireNonNull(name.schema());
    String currentOid =
        Identifiers.quoteLiteral(quoteName(schema) + "." + quoteName(name.name())) + "::regclass";
    int version = connection.getMetaData().getDatabaseMajorVersion();
    // The scan of pg_class has the snapshot, and the cast and the functions the newest catalog.
    String sql =
        """
        SELECT 0::oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        WHERE nspname = %s AND relname = %s AND c.oid <> %s
        UNION SELECT %3$s::oid FROM pg_catalog.pg_class
        WHERE oid IN (SELECT %3$s::oid %s) AND relfilenode <> pg_relation_filenode(oid)\
        """
            .formatted(
                Identifiers.quoteLiteral(schema),
                Identifiers.quoteLiteral(name.name()),
                currentOid,
                version >= 12
                    ? "UNION SELECT relid::oid FROM pg_partition_tree(" + currentOid + ")"
                    : "");
    if (version >= 12) {
      // A partition whose detachment is pending in the snapshot is in neither tree.
      sql +=
          """
           UNION (WITH RECURSIVE part (oid) AS (SELECT %1$s::oid
              UNION SELECT inhrelid FROM pg_catalog.pg_inherits JOIN part ON inhparent = part.oid %2$s)
            SELECT %1$s::oid FROM part JOIN pg_catalog.pg_class USING (oid)
            WHERE relispartition AND oid NOT IN (SELECT relid::oid FROM pg_partition_tree(%1$s)))\
          """
              .formatted(currentOid, version >= 14 ? "WHERE NOT inhdetachpending" : "");
    }
    return queryColumn(sql);
  }

  /** Returns false also if the slot cannot be read, or has too many earlier changes. */
  private boolean hasStreamedTruncate(String slotName, String tableOid) {
    // The message has the type T, a count and options in 6 bytes, and then the tables' OIDs.
    String sql =
        """
        SELECT 1 FROM pg_catalog.pg_logical_slot_peek_binary_changes(
            %s, NULL, %d, 'proto_version', '1', 'publication_names', %s),
          generate_series(7, CASE get_byte(data, 0) WHEN ascii('T') THEN length(data) END, 4) start
        WHERE substr(data, start, 4) = oidsend(%s::oid) LIMIT 1\
        """
            .formatted(
                Identifiers.quoteLiteral(slotName),
                MAX_PEEKED_CHANGE_COUNT,
                Identifiers.quoteLiteral(formatPublicationNames()),
                Identifiers.quoteLiteral(tableOid));
    try {
      return !query(sql).isEmpty();
    } catch (SQLException _) {
      return false;
    }
  }

  /** Returns whether the last message was large, so that it holds {@link #getMessageMemory}. */
  boolean takeLargeMessage() {
    boolean result = hasLargeMessage;
    hasLargeMessage = false;
    return result;
  }

  /** Returns why the stream's last large message is truncated, or null if it is whole. */
  @Nullable RuntimeException findMessageRefusal() {
    return messageRefusal;
  }

  MessageMemory getMessageMemory() {
    return messageMemory;
  }

  /**
   * Streams the transactions that commit from {@code startLsn}; 0 is the slot's position.
   *
   * @param usesSlotCopy whether to read a temporary copy, so that no confirmation moves the slot
   */
  PGReplicationStream startStream(long startLsn, boolean usesSlotCopy, boolean includesMessages)
      throws SQLException {
    restoreTimeZone();
    String slotName = usesSlotCopy ? createTemporarySlotName(0) : getSlotName();
    if (usesSlotCopy) {
      execute(
          "SELECT pg_catalog.pg_copy_logical_replication_slot(%s, %s, true)"
              .formatted(
                  Identifiers.quoteLiteral(getSlotName()), Identifiers.quoteLiteral(slotName)));
    }
    activeSlotName = slotName;
    isStreaming = true;
    ChainedLogicalStreamBuilder builder =
        connection
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(quoteName(slotName))
            .withStartPosition(LogSequenceNumber.valueOf(startLsn))
            .withSlotOption("proto_version", 1)
            // The driver puts a value between quotes as it is.
            .withSlotOption("publication_names", formatPublicationNames().replace("'", "''"))
            // The driver would confirm positions that are not stored.
            .withAutomaticFlush(false)
            // An interval becomes a socket timeout, which can fire in the middle of a message.
            .withStatusInterval(0, TimeUnit.MILLISECONDS);
    if (includesMessages) {
      builder.withSlotOption("messages", true);
    }
    return (subscription.options().binary() ? builder.withSlotOption("binary", true) : builder)
        .start();
  }

  /** The slot of an interrupted attempt can still exist, so each name is new. */
  String createTemporarySlotName(int tableOid) {
    return "quorate_%d_sync_%d_%x"
        .formatted(subscription.oid(), tableOid, ThreadLocalRandom.current().nextInt());
  }

  private String getSlotName() {
    return Objects.requireNonNull(subscription.options().slotName());
  }

  private String formatPublicationNames() {
    return subscription.source().publications().stream()
        .map(Publisher::quoteName)
        .collect(Collectors.joining(","));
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
    messageMemory.close();
  }

  private final class MessageGuard implements GuardedSocket.Guard {
    /** A stream continues after a refused change, which may belong to a skipped transaction. */
    @Override
    public boolean admitMessage(byte type, int sizeBytes) {
      hasLargeMessage = true;
      messageRefusal = null;
      try {
        if (!isStreaming && type == COPY_DATA) {
          messageMemory.reserveCopyRow(sizeBytes);
        } else {
          messageMemory.reserveMessage(sizeBytes);
        }
      } catch (SqlException | TransactionException e) {
        if (!isStreaming || type != COPY_DATA) {
          throw e;
        }
        messageRefusal = e;
      }
      return messageRefusal == null;
    }

    @Override
    public void probeConnection() throws IOException {
      try {
        requireLiveSession();
      } catch (SQLException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
  }
}
