package dev.quorate.cluster.differential;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The workloads in which a plan or a definition outlives the statement that it was made for. */
final class DefinitionWorkloads {
  private static final int LITERAL_STATEMENT_COUNT = 300;
  private static final int SETTINGS_ROUND_COUNT = 6;
  private static final int VIEW_COUNT = 25;

  private static final String CREATE_SCHEMAS =
      """
      DROP VIEW IF EXISTS public.v, public.v_copy;
      DROP SCHEMA IF EXISTS first, second, third CASCADE;
      CREATE SCHEMA first; CREATE SCHEMA second; SET search_path = first;
      CREATE TYPE first.mood AS ENUM ('calm');
      """;

  private DefinitionWorkloads() {}

  /** Runs statements that differ only in their literals. It needs the simple protocol. */
  static void compareLiterals(DatabasePair databases, long seed) throws IOException {
    Grammar grammar = new Grammar("literals.grammar");
    RandomGenerator random = new SplittableRandom(seed);
    databases.compare(
        """
        DROP TABLE IF EXISTS sale, task;
        CREATE TABLE sale (day date, amount int, note text);
        INSERT INTO sale VALUES ('2020-01-01', 1, '01'), ('2020-01-02', 2, NULL),
          ('2020-02-01', 4, '3'), ('2020-02-01', 7, '05');
        CREATE TABLE task (hours interval hour, years interval year, code char(2), price numeric(3, 0))
        """);
    for (int index = 0; index < LITERAL_STATEMENT_COUNT; index++) {
      databases.compare(
          grammar
              .generate("<query>", 0, random)
              .replace("KEY", grammar.generate("<key>", 0, random)));
    }
  }

  /** Uses constraints, defaults, indexes, views and prepared statements under other settings. */
  static void compareUnderOtherSettings(DatabasePair databases, long seed) throws IOException {
    Grammar grammar = new Grammar("definitions.grammar");
    RandomGenerator random = new SplittableRandom(seed);
    for (int round = 0; round < SETTINGS_ROUND_COUNT; round++) {
      compareScript(
          databases,
          "DROP TABLE IF EXISTS public.event CASCADE; DEALLOCATE ALL;"
              + CREATE_SCHEMAS
              + """
              CREATE TYPE second.mood AS ENUM ('calm');
              CREATE TABLE first.marker (); CREATE TABLE second.marker ();
              CREATE TABLE public.event (id int, at timestamptz, due timestamptz, object_name text)
              """);
      List<String> templates =
          List.of(
              "SET TimeZone = <zone>",
              "CREATE VIEW public.event_view AS <event_query>",
              "<definition>",
              "<setting>",
              "<definition>",
              "<definition>",
              "<setting>");
      templates.forEach(template -> databases.compare(grammar.generate(template, 0, random)));
      copyView(databases, "public.event_view", "public.event_copy");
      databases.compare(grammar.generate("PREPARE event_query AS <prepared_query>", 0, random));
      // PostgreSQL analyzes a prepared statement again when the search path has changed.
      for (int index = 0; index < 40; index++) {
        String sql = grammar.generate(index % 4 == 0 ? "<setting>" : "<use>", 0, random);
        databases.compare(sql);
        if (sql.startsWith("SET search_path")) {
          databases.compare("DEALLOCATE ALL");
          databases.compare(grammar.generate("PREPARE event_query AS <prepared_query>", 0, random));
        }
      }
    }
  }

  /** Alters what a view reads, and then reads the view and a copy made from its definition. */
  static void compareAlteredViews(DatabasePair databases, long seed) throws IOException {
    Grammar grammar = new Grammar("definitions.grammar");
    RandomGenerator random = new SplittableRandom(seed);
    for (int index = 0; index < VIEW_COUNT; index++) {
      compareScript(
          databases,
          CREATE_SCHEMAS
              + """
              CREATE SEQUENCE counter;
              CREATE TABLE p (id int PRIMARY KEY, unused int, a int, b int, x int);
              CREATE TABLE q (id int PRIMARY KEY, a int, c int);
              CREATE TABLE second.p (id int, d int, x int);
              CREATE VIEW inner_view AS SELECT id, b FROM p;
              INSERT INTO p VALUES (1, 9, 1, 2, 0), (2, 9, 3, 1, 1), (3, 9, 1, 4, 2);
              INSERT INTO q VALUES (1, 1, 1), (2, 2, 5), (4, 3, 0);
              INSERT INTO second.p VALUES (1, 3, 0), (2, 0, 5), (5, 6, 2)
              """);
      databases.compare(grammar.generate("<view>", 0, random));
      for (int step = 0; step < 8; step++) {
        databases.compare(grammar.generate("<alteration>", 0, random));
      }
      databases.compare(grammar.generate("SET search_path = <search_path>", 0, random));
      copyView(databases, "public.v", "public.v_copy");
      databases.compare("SET search_path = ''");
      databases.compare("SELECT * FROM public.v");
      databases.compare("SELECT * FROM public.v_copy");
    }
  }

  /** For binary results, the driver describes every statement of a script before it runs any. */
  private static void compareScript(DatabasePair databases, String script) {
    Stream.of(script.split(";")).map(String::strip).forEach(databases::compare);
  }

  private static void copyView(DatabasePair databases, String name, String copyName) {
    databases.compareGenerated(
        "SELECT 'CREATE VIEW %s AS' || pg_get_viewdef('%s')".formatted(copyName, name));
  }
}
