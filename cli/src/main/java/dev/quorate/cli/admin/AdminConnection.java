package dev.quorate.cli.admin;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.MalformedDataException;
import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.admin.BackupStatus;
import dev.quorate.server.archive.TableNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A superuser's session, which calls the cluster's administration functions. Each call names {@code
 * pg_catalog}, since any role that can create in the search path could add a better overload.
 */
class AdminConnection implements AutoCloseable {
  private final Connection connection;

  AdminConnection(Connection connection) {
    this.connection = connection;
  }

  Object callFunction(String name, Object... arguments) throws SQLException {
    return Objects.requireNonNull(callNullableFunction(name, arguments));
  }

  @Nullable Object callNullableFunction(String name, Object... arguments) throws SQLException {
    String placeholders = String.join(", ", Collections.nCopies(arguments.length, "?"));
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT pg_catalog." + name + "(" + placeholders + ")")) {
      for (int index = 0; index < arguments.length; index++) {
        statement.setObject(index + 1, arguments[index]);
      }
      try (ResultSet result = statement.executeQuery()) {
        result.next();
        return result.getObject(1);
      }
    }
  }

  /** Lets later calls run for as long as the scan of a large table takes. */
  void disableTimeout() throws SQLException {
    connection.setNetworkTimeout(Runnable::run, 0);
  }

  /** Returns the OIDs of the stored tables. */
  List<Long> listTableOids() throws SQLException, IOException {
    List<Long> oids = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT oid FROM " + getStorageRelation() + " WHERE relkind = 'r' ORDER BY oid")) {
      while (rows.next()) {
        oids.add(rows.getLong(1));
      }
    }
    return oids;
  }

  /** Before cluster version 4 there is one database, and a node may lack the view. */
  private String getStorageRelation() throws SQLException, IOException {
    return fetchStatus().supportsDatabases()
        ? "pg_catalog.quorate_storage"
        : """
        (SELECT c.oid, relfilenode, relkind, pg_catalog.current_database() AS datname, nspname, relname
         FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
         WHERE relkind IN ('r', 'i') AND c.oid >= 16384) AS storage\
        """;
  }

  /** Returns the status of the node that this session is on. */
  NodeStatus fetchStatus() throws SQLException, IOException {
    NodeStatus status = Json.parse((String) callFunction("quorate_status"), NodeStatus.class);
    if (!status.hasServedClusterVersion()) {
      throw new IOException(
          "the cluster version of node %d is too old; use the quorate command of its release, or upgrade the cluster"
              .formatted(status.nodeId()));
    }
    return status;
  }

  /** Returns committed events from {@code fromLsn}; none if the node has not applied that one. */
  List<LogEvent> readEvents(long fromLsn) throws SQLException {
    ByteBuffer chunk = ByteBuffer.wrap(readLogSlices(fromLsn));
    List<LogEvent> events = new ArrayList<>();
    try {
      // A slice can end inside a later event, which the next call reads again.
      while (chunk.hasRemaining() && (events.isEmpty() || startsWithWholeEvent(chunk))) {
        events.add(LogEvent.readFrom(chunk));
      }
    } catch (MalformedDataException e) {
      throw new SQLException(
          "the log from LSN " + fromLsn + " arrived damaged: " + e.getMessage(), e);
    }
    return events;
  }

  /**
   * Joins slices until they hold the whole event at {@code fromLsn}, which starts with its size.
   */
  private byte[] readLogSlices(long fromLsn) throws SQLException {
    byte[] slice = (byte[]) callFunction("quorate_read_log", fromLsn, 0L);
    int eventBytes = slice.length < Integer.BYTES ? 0 : ByteBuffer.wrap(slice).getInt();
    ByteArrayOutputStream slices = new ByteArrayOutputStream();
    slices.writeBytes(slice);
    while (slice.length > 0 && slices.size() < eventBytes) {
      slice = (byte[]) callFunction("quorate_read_log", fromLsn, (long) slices.size());
      slices.writeBytes(slice);
    }
    return slices.toByteArray();
  }

  private static boolean startsWithWholeEvent(ByteBuffer chunk) {
    return chunk.remaining() >= Integer.BYTES
        && chunk.remaining() >= chunk.getInt(chunk.position());
  }

  BackupStatus fetchBackupStatus() throws SQLException, IOException {
    return Json.parse((String) callFunction("quorate_backup_status"), BackupStatus.class);
  }

  TableNames fetchTableNames() throws SQLException, IOException {
    // The text of a regclass would depend on the search path.
    String name =
        "CASE WHEN datname <> 'quorate' THEN pg_catalog.format('%I.%I.', datname, nspname)"
            + " WHEN nspname = 'public' THEN '' ELSE pg_catalog.quote_ident(nspname) || '.' END"
            + " || pg_catalog.quote_ident(relname)";
    String relation = getStorageRelation();
    String ancestors =
        hasColumn(relation, "ancestor_relnames")
            ? "ARRAY(SELECT "
                + name
                + " FROM ROWS FROM (pg_catalog.unnest(ancestor_nspnames), pg_catalog.unnest(ancestor_relnames)) AS ancestor (nspname, relname))"
            : "'{}'::pg_catalog.text[]";
    TableNames names = new TableNames(Map.of(), Set.of());
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT relfilenode::int8, relkind = 'i', %s, %s FROM %s"
                    .formatted(name, ancestors, relation))) {
      while (rows.next()) {
        int storageId = (int) rows.getLong(1);
        if (rows.getBoolean(2)) {
          names.indexStorageIds().add(storageId);
        } else {
          names.namesByStorageId().put(storageId, rows.getString(3));
          for (Object ancestor : (Object[]) rows.getArray(4).getArray()) {
            names.addPartition((String) ancestor, rows.getString(3));
          }
        }
      }
    }
    return names;
  }

  /** A node of an earlier release can lack a column. */
  private boolean hasColumn(String relation, String columnName) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSetMetaData columns =
          statement.executeQuery("SELECT * FROM " + relation + " LIMIT 0").getMetaData();
      for (int column = 1; column <= columns.getColumnCount(); column++) {
        if (columns.getColumnName(column).equals(columnName)) {
          return true;
        }
      }
      return false;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
