package dev.quorate.cluster.clients;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import liquibase.Liquibase;
import liquibase.Scope;
import liquibase.database.jvm.JdbcConnection;
import liquibase.resource.ClassLoaderResourceAccessor;

/** Updates a schema with Liquibase, rolls a change back, and drops what a snapshot finds. */
final class LiquibaseApplication {
  /** Held here because java.util.logging forgets the level of an unreferenced logger. */
  private static final Logger LIQUIBASE_LOGGER = Logger.getLogger("liquibase");

  private LiquibaseApplication() {}

  static String runApplication(Endpoint endpoint) throws Exception {
    LIQUIBASE_LOGGER.setLevel(Level.SEVERE);
    Transcript transcript = new Transcript();
    // Liquibase otherwise sends usage statistics to its vendor.
    Scope.child(
        Map.of("liquibase.analytics.enabled", false),
        () -> {
          try (Liquibase liquibase =
              new Liquibase(
                  "clients/liquibase/changelog.yaml",
                  new ClassLoaderResourceAccessor(),
                  new JdbcConnection(endpoint.connect()))) {
            liquibase.update("");
            addRows(transcript, endpoint, "SELECT * FROM balance, account, entry");
            liquibase.rollback(1, "");
            addRows(transcript, endpoint, "SELECT * FROM account, entry");
            addRows(transcript, endpoint, "SELECT id FROM databasechangelog ORDER BY id");
            liquibase.dropAll();
          }
        });
    addRows(
        transcript,
        endpoint,
        "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1");
    return transcript.toString();
  }

  private static void addRows(Transcript transcript, Endpoint endpoint, String sql)
      throws SQLException {
    try (Connection connection = endpoint.connect();
        Statement statement = connection.createStatement()) {
      transcript.addRows(sql, statement.executeQuery(sql));
    }
  }
}
