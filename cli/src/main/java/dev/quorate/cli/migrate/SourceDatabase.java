package dev.quorate.cli.migrate;

import dev.quorate.server.subscription.ConnectionString;
import dev.quorate.server.subscription.DumpScripts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;

/**
 * The PostgreSQL database that is migrated.
 *
 * @param programDirectory has pg_dump and pg_dumpall; null to search PATH
 */
record SourceDatabase(ConnectionString connectionString, @Nullable Path programDirectory) {
  /** The relations that a dump has, as {@code c} with the schema {@code n}. */
  private static final String USER_RELATIONS =
      """
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'
        AND NOT EXISTS (SELECT FROM pg_depend
          WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
      """;

  private static final String RELATION_NAME = "format('%I.%I', nspname, relname)";

  /** A quoted table name, and the quoted list of the table's columns. */
  record Table(String name, String columns) {}

  SqlSession openSession() throws SQLException {
    return new SqlSession(
        connectionString.connect(
            Map.of(
                PGProperty.APPLICATION_NAME, "quorate-migrate",
                PGProperty.LOGIN_TIMEOUT, "30",
                PGProperty.PREFER_QUERY_MODE, "simple")));
  }

  /** Returns the tables whose rows can be published, largest first. */
  static List<Table> listTables(SqlSession session) throws SQLException {
    return session
        .queryRows(
            """
            SELECT %s, (SELECT coalesce(string_agg(quote_ident(attname), ', ' ORDER BY attnum), '')
              FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)
            %s AND relkind = 'r' AND relpersistence = 'p' ORDER BY relpages DESC, 1\
            """
                .formatted(RELATION_NAME, USER_RELATIONS))
        .stream()
        .map(row -> new Table(row.get(0), row.get(1)))
        .toList();
  }

  /** Returns the quoted names of the relations for which the SQL {@code condition} holds. */
  static List<String> listRelations(SqlSession session, String condition) throws SQLException {
    return session.queryColumn(
        "SELECT %s %s AND %s ORDER BY c.oid".formatted(RELATION_NAME, USER_RELATIONS, condition));
  }

  /** Returns what must change before the database can be published. */
  static List<String> findObstacles(SqlSession session) throws SQLException {
    List<String> obstacles = new ArrayList<>();
    if (!session.queryValue("SHOW wal_level").equals("logical")) {
      obstacles.add("wal_level must be logical, which takes a restart of PostgreSQL");
    }
    for (String name :
        listRelations(
            session,
            """
            relkind = 'r' AND relpersistence = 'p' AND relreplident <> 'f'
            AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate
              AND indisvalid AND CASE relreplident
                WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)\
            """)) {
      obstacles.add(
          "table %s has no replica identity, so a publication would make its updates fail: add a primary key, or run ALTER TABLE %s REPLICA IDENTITY FULL"
              .formatted(name, name));
    }
    return obstacles;
  }

  /** Returns the data that logical replication leaves behind. */
  static List<String> findUnpublishedData(SqlSession session) throws SQLException {
    List<String> findings = new ArrayList<>();
    for (String name : listRelations(session, "relkind = 'r' AND relpersistence = 'u'")) {
      findings.add("the rows of the unlogged table " + name + " are not copied");
    }
    if (session.hasRows("SELECT 1 FROM pg_largeobject_metadata LIMIT 1")) {
      findings.add("large objects are not copied");
    }
    return findings;
  }

  List<String> dumpRoles(boolean includesPasswords) throws IOException, InterruptedException {
    return includesPasswords
        ? runDump("pg_dumpall", "--roles-only")
        : runDump("pg_dumpall", "--roles-only", "--no-role-passwords");
  }

  List<String> dumpSchema() throws IOException, InterruptedException {
    return runDump(
        "pg_dump", "--schema-only", "--no-publications", "--no-subscriptions", "--no-tablespaces");
  }

  private List<String> runDump(String program, String... options)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(programDirectory == null ? program : programDirectory.resolve(program).toString());
    command.addAll(List.of(options));
    command.addAll(List.of("--no-password", "--encoding=UTF8"));
    // Other users can read the arguments of a process.
    command.add("--dbname=" + connectionString.withValue("password", null).formatParameters());
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    String password = connectionString.findPassword();
    if (password != null) {
      builder.environment().put("PGPASSWORD", password);
    }
    Process process = builder.start();
    String script = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new MigrationException(program + " exited with status " + process.exitValue());
    }
    return DumpScripts.splitStatements(script);
  }
}
