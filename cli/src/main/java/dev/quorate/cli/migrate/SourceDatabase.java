package dev.quorate.cli.migrate;

import dev.quorate.server.subscription.ConnectionString;
import dev.quorate.server.subscription.DumpScripts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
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
 * @param programDirectory has pg_dump, pg_dumpall and psql; null to search PATH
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
    if (session.getMajorVersion() >= 12) {
      // Version 18 refuses the updates of such a table. The others publish no value of the column.
      for (String name :
          listRelations(
              session,
              """
              relkind = 'r' AND relpersistence = 'p' AND EXISTS (SELECT FROM pg_attribute
                WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped AND CASE
                  WHEN relreplident = 'f' THEN %b
                  ELSE EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid
                    AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
                    AND CASE relreplident WHEN 'd' THEN indisprimary ELSE indisreplident END) END)\
              """
                  .formatted(session.getMajorVersion() >= 18))) {
        obstacles.add(
            "table %s has a generated column in its replica identity, which is not published: give it a key without one"
                .formatted(name));
      }
    }
    return obstacles;
  }

  /** Returns a line for each transaction of the database that has written, and can still commit. */
  static List<String> findOpenWriters(SqlSession session) throws SQLException {
    // The sessions come first, since one of them can prepare its transaction meanwhile.
    List<String> writers =
        new ArrayList<>(
            session.queryColumn(
                """
                SELECT format('process %s of the source has uncommitted writes', pid)
                FROM pg_stat_activity WHERE datname = current_database() AND backend_xid IS NOT NULL
                  AND pid <> pg_backend_pid() AND backend_type IS DISTINCT FROM 'autovacuum worker'\
                """));
    writers.addAll(
        session.queryColumn(
            "SELECT format('the source has the prepared transaction %L', gid) FROM pg_prepared_xacts WHERE database = current_database()"));
    return writers;
  }

  /** Returns what identifies the database, also on a promoted standby. */
  static String readId(SqlSession session) throws SQLException {
    return session.queryValue(
        "SELECT system_identifier || '/' || oid FROM pg_control_system(), pg_database WHERE datname = current_database()");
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

  /**
   * Returns, as a JSON object, the server-wide settings that change results and are not at their
   * defaults. The driver's startup message would hide some of them, such as TimeZone.
   */
  String readServerSettings() throws IOException, InterruptedException {
    return runProgram(
            connectionString.withoutSettings(),
            "psql",
            "--no-psqlrc",
            "--quiet",
            "--no-align",
            "--tuples-only",
            "--command=SET search_path = ''",
            """
            --command=SELECT coalesce(json_object_agg(name, reset_val), '{}') FROM pg_settings
            WHERE name IN ('TimeZone', 'DateStyle', 'IntervalStyle', 'search_path', 'bytea_output',
              'extra_float_digits', 'standard_conforming_strings', 'array_nulls', 'transform_null_equals',
              'xmloption', 'lc_numeric', 'lc_time', 'lc_monetary', 'timezone_abbreviations')
            AND reset_val <> coalesce(boot_val, 'Default')
            AND (name, reset_val) NOT IN (('TimeZone', 'UTC'), ('TimeZone', 'Etc/UTC'))
            AND NOT (name ~ '^lc_' AND reset_val ~* '^(C|POSIX|en_US|English_United States)([.].*)?$')
            AND (name, reset_val) NOT IN (
              SELECT split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1)
              FROM pg_db_role_setting, unnest(setconfig) setting, pg_roles r
              WHERE setrole = r.oid AND rolname = session_user)\
            """)
        .strip();
  }

  private List<String> runDump(String program, String... options)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--encoding=UTF8");
    // A dump has the literals of its session, and a cluster reads only the standard ones.
    return DumpScripts.splitStatements(
        runProgram(
            connectionString.withAddedOption("-c standard_conforming_strings=on"),
            program,
            arguments.toArray(String[]::new)));
  }

  private String runProgram(ConnectionString connectionString, String program, String... options)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(programDirectory == null ? program : programDirectory.resolve(program).toString());
    command.addAll(List.of(options));
    command.add("--no-password");
    // Other users can read the arguments of a process.
    command.add(
        "--dbname="
            + connectionString
                .withValue("password", null)
                .withValue("sslpassword", null)
                .formatParameters());
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().keySet().removeAll(List.of("PGTZ", "PGDATESTYLE", "PGOPTIONS"));
    builder.environment().put("PGCLIENTENCODING", "UTF8");
    String password = connectionString.findPassword();
    if (password != null) {
      builder.environment().put("PGPASSWORD", password);
    }
    String keyPassword = connectionString.findKeyPassword();
    if (keyPassword == null) {
      return readOutput(program, builder);
    }
    // libpq has no variable for it. Only the owner can read a temporary file.
    Path serviceFile = Files.createTempFile("quorate-migrate", ".conf");
    try {
      Files.writeString(serviceFile, "[source]\nsslpassword=" + keyPassword + "\n");
      builder.environment().put("PGSERVICEFILE", serviceFile.toString());
      builder.environment().put("PGSERVICE", "source");
      return readOutput(program, builder);
    } finally {
      Files.delete(serviceFile);
    }
  }

  private static String readOutput(String program, ProcessBuilder builder)
      throws IOException, InterruptedException {
    Process process = builder.start();
    String script = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new MigrationException(program + " exited with status " + process.exitValue());
    }
    return script;
  }
}
