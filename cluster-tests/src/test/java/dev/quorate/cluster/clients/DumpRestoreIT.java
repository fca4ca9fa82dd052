package dev.quorate.cluster.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.differential.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stores each expression of {@code dump_expressions.txt} in each kind of definition in which
 * PostgreSQL accepts it, renames what the expressions name, and restores the dump in both systems.
 */
class DumpRestoreIT {
  private static final Path RESOURCES =
      Endpoint.HOME.resolve("cluster-tests/src/test/resources/clients");
  private static final int MIN_DEFINITION_COUNT = 1200;

  /** {@code query} reads the definition's result, and is empty if it has none. */
  private record Template(String definition, String query) {
    Template(String definition) {
      this(definition, "");
    }
  }

  /** NAME is unique, EXPRESSION is the expression, and TARGET is its own copy of {@code item}. */
  private static final List<Template> TEMPLATES =
      List.of(
          new Template("ALTER TABLE TARGET ADD NAME text DEFAULT (EXPRESSION)::text"),
          new Template("ALTER TABLE TARGET ADD CHECK ((EXPRESSION)::text <> 'z')"),
          new Template(
              "ALTER TABLE TARGET ADD NAME bool GENERATED ALWAYS AS ((EXPRESSION) IS NULL) STORED"),
          new Template(
              "CREATE INDEX ON TARGET (((EXPRESSION) IS NULL)) WHERE (EXPRESSION) IS NOT NULL"),
          new Template("CREATE POLICY NAME ON TARGET USING ((EXPRESSION)::text <> 'z')"),
          new Template(
              "CREATE TRIGGER NAME BEFORE DELETE ON TARGET FOR EACH ROW"
                  + " WHEN ((EXPRESSION)::text <> 'z') EXECUTE FUNCTION keep_row()"),
          new Template(
              "CREATE TABLE NAME (LIKE item) PARTITION BY LIST (((EXPRESSION) IS NULL OR id = 1))"),
          new Template(
              "CREATE DOMAIN NAME AS text DEFAULT (EXPRESSION)::text"
                  + " CHECK (VALUE <> (EXPRESSION)::text)"),
          new Template(
              "CREATE MATERIALIZED VIEW NAME AS SELECT (EXPRESSION)::text AS v FROM item GROUP BY 1"),
          new Template("CREATE VIEW NAME AS SELECT EXPRESSION FROM item", "TABLE NAME"),
          new Template(
              "CREATE FUNCTION NAME(v text DEFAULT (EXPRESSION)::text) RETURNS text RETURN v",
              "SELECT NAME()"));

  /** A rename of what these name is refused, since a body keeps its text. */
  private static final List<Template> BODY_TEMPLATES =
      List.of(
          new Template(
              "CREATE FUNCTION NAME() RETURNS text RETURN (EXPRESSION)::text", "SELECT NAME()"),
          new Template(
              "CREATE FUNCTION NAME() RETURNS text"
                  + " BEGIN ATOMIC SELECT (EXPRESSION)::text FROM item; END",
              "SELECT NAME()"));

  private static final String RENAMES =
      """
      ALTER TYPE state RENAME TO phase;
      ALTER TYPE "Level" SET SCHEMA ledger;
      ALTER DOMAIN amount RENAME TO "Cost";
      ALTER SEQUENCE counter SET SCHEMA public;
      ALTER FUNCTION twice(int) RENAME TO doubled;
      ALTER FUNCTION "Pad" SET SCHEMA ledger;
      ALTER TABLE item RENAME label TO "select"
      """;
  private static final String SET_PATH = "SET search_path = ledger, public";

  @Test
  void everyDefinitionRestores(@TempDir Path directory) throws Exception {
    try (PostgresServer server = PostgresServer.start();
        LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start()) {
      try (Connection connection = server.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE ROLE quorate SUPERUSER LOGIN");
        statement.execute("CREATE DATABASE quorate OWNER quorate");
      }
      List<Endpoint> endpoints =
          List.of(new Endpoint(server.getPort()), new Endpoint(cluster.getSqlPort(1)));
      int definitionCount =
          checkRestore(endpoints, TEMPLATES, RENAMES, directory)
              + checkRestore(endpoints, BODY_TEMPLATES, SET_PATH, directory);
      assertThat(definitionCount).isGreaterThan(MIN_DEFINITION_COUNT);
    }
  }

  /** Returns the number of definitions. The first of {@code endpoints} is PostgreSQL. */
  private static int checkRestore(
      List<Endpoint> endpoints, List<Template> templates, String alteration, Path directory)
      throws Exception {
    Endpoint quorate = endpoints.getLast();
    for (Endpoint endpoint : endpoints) {
      endpoint.dropAllObjects();
      endpoint.runPsql("-f", "dump_objects.sql");
    }
    List<Template> created = createDefinitions(endpoints.getFirst(), quorate, templates);
    quorate.runPsql("-c", SET_PATH, "-c", alteration);
    Path report = directory.resolve("report.sql");
    Files.write(report, created.stream().map(template -> template.query() + ";").toList());
    String expectedResults = quorate.runPsql("-qAt", "-c", SET_PATH, "-f", report.toString());
    String dump = directory.resolve("dump.sql").toString();
    quorate.runProgram(PostgresServer.findProgram("pg_dump"), "-f", dump);

    for (Endpoint endpoint : endpoints) {
      endpoint.dropAllObjects();
      endpoint.runPsql("-qb", "-f", dump);
      assertThat(endpoint.runPsql("-qAt", "-c", SET_PATH, "-f", report.toString()))
          .isEqualTo(expectedResults);
    }
    return created.size();
  }

  private static List<Template> createDefinitions(
      Endpoint postgres, Endpoint quorate, List<Template> templates) throws Exception {
    List<Template> created = new ArrayList<>();
    try (Connection referenceConnection = postgres.connect();
        Statement reference = referenceConnection.createStatement();
        Connection connection = quorate.connect();
        Statement statement = connection.createStatement()) {
      for (String expression : Files.readAllLines(RESOURCES.resolve("dump_expressions.txt"))) {
        String target = "target_" + created.size();
        for (Statement each : List.of(reference, statement)) {
          each.setEscapeProcessing(false);
          each.execute(SET_PATH + "; CREATE TABLE " + target + " (LIKE item)");
        }
        for (Template template : templates) {
          String name = "object_" + created.size();
          String definition =
              template
                  .definition()
                  .replace("NAME", name)
                  .replace("TARGET", target)
                  .replace("EXPRESSION", expression);
          if (isAccepted(reference, definition)) {
            statement.execute(definition);
            created.add(new Template(definition, template.query().replace("NAME", name)));
          }
        }
      }
    }
    return created;
  }

  private static boolean isAccepted(Statement statement, String definition) {
    try {
      statement.execute(definition);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }
}
