package dev.quorate.cluster.clients;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;

/** Applications of pgjdbc, HikariCP and Flyway. Each returns its transcript. */
final class JdbcApplications {
  private JdbcApplications() {}

  static String accessData(Endpoint endpoint) throws Exception {
    endpoint.runPsql("-f", "schema.sql");
    Transcript transcript = new Transcript();
    try (Connection connection =
            DriverManager.getConnection(
                endpoint.getJdbcUrl() + "&targetServerType=primary&reWriteBatchedInserts=true");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      insertRows(connection, transcript);
      Savepoint savepoint = connection.setSavepoint();
      transcript.addLine(
          catchThrowableOfType(
                  SQLException.class, () -> statement.execute("UPDATE shipment SET quantity = 0"))
              .getSQLState());
      connection.rollback(savepoint);
      connection.commit();
      try (PreparedStatement select =
          connection.prepareStatement("SELECT * FROM shipment WHERE id = ANY (?) ORDER BY id")) {
        select.setFetchSize(2);
        // Results become binary at the sixth execution.
        for (int id = 1; id <= 7; id++) {
          select.setArray(1, connection.createArrayOf("int4", new Object[] {id, id + 1, id + 2}));
          transcript.addRows("shipments", select.executeQuery());
        }
        transcript.addLine(select.getParameterMetaData().getParameterTypeName(1));
        ResultSetMetaData columns = select.getMetaData();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
          transcript.addLine(
              columns.getTableName(column),
              columns.getColumnTypeName(column),
              columns.getColumnType(column),
              columns.isNullable(column),
              columns.isAutoIncrement(column));
        }
      }
      statement.setQueryTimeout(1);
      transcript.addLine(
          catchThrowableOfType(SQLException.class, () -> statement.execute("SELECT pg_sleep(600)"))
              .getSQLState());
    }
    return transcript.toString();
  }

  static String readMetadata(Endpoint endpoint) throws Exception {
    endpoint.runPsql("-f", "schema.sql");
    Transcript transcript = new Transcript();
    try (Connection connection = endpoint.connect()) {
      DatabaseMetaData metadata = connection.getMetaData();
      transcript.addLine(
          connection.getSchema(),
          metadata.getMaxColumnNameLength(),
          metadata.getSQLKeywords().contains("returning"));
      transcript.addRows("schemas", metadata.getSchemas(null, "p%c"));
      transcript.addRows(
          "tables",
          metadata.getTables(
              null, "public", "%", new String[] {"TABLE", "VIEW", "INDEX", "SEQUENCE"}));
      for (String table : List.of("customer", "shipment", "scan", "large_shipment")) {
        transcript.addRows("columns", metadata.getColumns(null, "public", table, "%"));
        transcript.addRows("primary key", metadata.getPrimaryKeys(null, "public", table));
        transcript.addRows("imported keys", metadata.getImportedKeys(null, "public", table));
        transcript.addRows("exported keys", metadata.getExportedKeys(null, "public", table));
        transcript.addRows(
            "row identifier",
            metadata.getBestRowIdentifier(
                null, "public", table, DatabaseMetaData.bestRowSession, true));
        transcript.addRows("privileges", metadata.getTablePrivileges(null, "public", table));
        transcript.addRows(
            "indexes",
            metadata.getIndexInfo(null, "public", table, false, true),
            "index_name",
            "non_unique",
            "ordinal_position",
            "column_name",
            "asc_or_desc",
            "filter_condition");
      }
      transcript.addRows("functions", metadata.getFunctions(null, "public", "%"));
      transcript.addRows("procedures", metadata.getProcedures(null, "public", "%"));
      transcript.addRows(
          "domains", metadata.getUDTs(null, "public", "%", new int[] {Types.DISTINCT}));
      try (ResultSet types = metadata.getTypeInfo()) {
        while (types.next()) {
          if (Set.of("int8", "_int8", "shipment_state").contains(types.getString("TYPE_NAME"))) {
            transcript.addLine(types.getString("TYPE_NAME"), types.getInt("DATA_TYPE"));
          }
        }
      }
    }
    return transcript.toString();
  }

  static String usePool(Endpoint endpoint) throws SQLException {
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(endpoint.getJdbcUrl());
    config.setMaximumPoolSize(1);
    config.setTransactionIsolation("TRANSACTION_SERIALIZABLE");
    Transcript transcript = new Transcript();
    try (HikariDataSource pool = new HikariDataSource(config)) {
      try (Connection connection = pool.getConnection();
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE counter (value integer); INSERT INTO counter VALUES (1)");
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        connection.setAutoCommit(false);
        statement.execute("UPDATE counter SET value = 2");
        transcript.addRows(
            "before the return",
            statement.executeQuery(
                "SELECT value, current_setting('transaction_isolation') FROM counter"));
      }
      try (Connection connection = pool.getConnection();
          Statement statement = connection.createStatement()) {
        transcript.addLine(connection.isValid(10), connection.getTransactionIsolation());
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        transcript.addRows("after the return", statement.executeQuery("SELECT value FROM counter"));
        transcript.addLine(
            catchThrowableOfType(SQLException.class, () -> statement.execute("DELETE FROM counter"))
                .getSQLState());
      }
    }
    return transcript.toString();
  }

  static String migrateSchema(Endpoint endpoint) throws SQLException {
    Flyway flyway =
        Flyway.configure()
            .dataSource(endpoint.getJdbcUrl(), "quorate", null)
            .locations("clients/migrations")
            .cleanDisabled(false)
            .load();
    Transcript transcript = new Transcript();
    transcript.addLine(
        catchThrowableOfType(FlywayException.class, flyway::migrate)
            .getMessage()
            .contains("23505"));
    Stream.of(flyway.info().all())
        .forEach(migration -> transcript.addLine(migration.getVersion(), migration.getState()));
    try (Connection connection = endpoint.connect();
        Statement statement = connection.createStatement()) {
      transcript.addRows(
          "migrated", statement.executeQuery("SELECT *, to_regclass('rolled_back') FROM balance"));
      flyway.clean();
      transcript.addRows(
          "cleaned",
          statement.executeQuery(
              "SELECT count(*) FROM pg_class WHERE relnamespace = 'public'::regnamespace"));
    }
    return transcript.toString();
  }

  private static void insertRows(Connection connection, Transcript transcript) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO customer (name, credit, created_at) VALUES (?, ?, ?)",
            Statement.RETURN_GENERATED_KEYS)) {
      insert.setString(1, "Åkesson");
      insert.setBigDecimal(2, new BigDecimal("10.555"));
      insert.setObject(3, OffsetDateTime.parse("2027-01-02T03:04:05.6789+02:00"));
      insert.executeUpdate();
      transcript.addRows("generated keys", insert.getGeneratedKeys());
    }
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO shipment (leg, customer_id, quantity, reference, manifest, pallet_ids) VALUES (?, ?, ?, ?, ?::jsonb, ?)")) {
      for (int quantity = 1; quantity <= 11; quantity++) {
        insert.setShort(1, (short) 1);
        insert.setLong(2, 1);
        insert.setInt(3, quantity);
        insert.setObject(4, new UUID(7, quantity));
        insert.setString(5, "{\"b\":1,\"a\":[true]}");
        insert.setObject(6, new long[] {quantity, 2});
        insert.addBatch();
      }
      transcript.addLine(insert.executeBatch().length);
    }
  }
}
