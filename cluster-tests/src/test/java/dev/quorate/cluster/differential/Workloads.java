package dev.quorate.cluster.differential;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The generated workloads that run in one session. A seed determines every statement. */
final class Workloads {
  private static final int EXPRESSIONS_PER_SEED = 500;
  private static final int STATEMENTS_PER_SEED = 200;
  private static final int RERUNS_PER_SEED = 60;

  /** Limits the steps that a failed transaction answers with 25P02, which test little. */
  private static final int RECOVERY_INTERVAL = 5;

  private static final List<String> TABLES = List.of("t1", "t2", "t3");

  private static final int STORED_VALUE_COUNT = 12;
  private static final List<String> STORED_SYMBOLS =
      List.of(
          "bool",
          "int2",
          "int8",
          "numeric",
          "float4",
          "float8",
          "text",
          "bpchar",
          "bytea",
          "uuid",
          "inet",
          "date",
          "time",
          "timetz",
          "timestamp",
          "timestamptz",
          "interval",
          "json",
          "jsonb",
          "ints",
          "texts",
          "size");

  private Workloads() {}

  /** Evaluates scalar expressions, and set-returning functions and aggregates, of every type. */
  static void compareExpressions(DatabasePair databases, long seed) throws IOException {
    Grammar grammar = new Grammar("expressions.grammar");
    RandomGenerator random = new SplittableRandom(seed);
    databases.compare(grammar.generate("SET TimeZone = <zone>", 0, random));
    databases.compare(grammar.generate("SET IntervalStyle = <interval_style>", 0, random));
    for (int index = 0; index < EXPRESSIONS_PER_SEED; index++) {
      databases.compare(
          index % 2 == 0
              ? grammar.generate("<statement>", 1, random)
              : grammar.generate(
                  StatementResult.NESTED + " SELECT <value> AS v", random.nextInt(2, 4), random));
    }
  }

  /**
   * Creates three tables, and runs queries, DML and DDL on them. It stops at the first write that
   * differs, because the tables no longer match afterwards.
   */
  static void compareStatements(DatabasePair databases, long seed) throws IOException {
    Grammar grammar = new Grammar("statements.grammar");
    RandomGenerator random = new SplittableRandom(seed);
    databases.compare("DROP TABLE IF EXISTS child, t1, t2, t3 CASCADE");
    List<String> templates = new ArrayList<>();
    for (String table : TABLES) {
      templates.add("CREATE TABLE " + table + " <columns>");
      templates.addAll(
          Collections.nCopies(random.nextInt(4), "CREATE INDEX ON " + table + " <index>"));
      templates.addAll(
          Collections.nCopies(random.nextInt(40), "INSERT INTO " + table + " VALUES <row>"));
    }
    templates.add("<child_table>");
    templates.addAll(Collections.nCopies(20, "INSERT INTO child VALUES <child_row>"));
    for (String template : templates) {
      if (!databases.compare(grammar.generate(template, 0, random))) {
        return;
      }
    }
    for (int index = 0; index < STATEMENTS_PER_SEED; index++) {
      if (index % RECOVERY_INTERVAL == 0) {
        databases.recoverFailedTransaction("s");
      }
      if (random.nextInt(4) > 0) {
        databases.compare(grammar.generate("<query>", random.nextInt(4), random));
      } else if (!databases.compare(grammar.generate("<write>", random.nextInt(3), random))
          || !compareTables(databases)) {
        break;
      }
    }
    databases.compare("ROLLBACK");
  }

  /** Stores, indexes, sorts and groups generated values of each type. */
  static void compareStoredValues(DatabasePair databases, long seed) throws IOException {
    Grammar grammar = new Grammar("expressions.grammar");
    RandomGenerator random = new SplittableRandom(seed);
    databases.compare(grammar.generate("SET TimeZone = <zone>", 0, random));
    databases.compare("DROP TYPE IF EXISTS size CASCADE");
    databases.compare("CREATE TYPE size AS ENUM ('small', 'large')");
    databases.compare("ALTER TYPE size ADD VALUE 'medium' BEFORE 'large'");
    for (String symbol : STORED_SYMBOLS) {
      String value = "<" + symbol + ">";
      List<String> templates =
          new ArrayList<>(
              List.of(
                  "DROP TABLE IF EXISTS stored",
                  "CREATE TABLE stored AS SELECT 0 AS id, " + value + " AS v",
                  "CREATE <unique> INDEX ON stored (v <direction>)"));
      for (int id = 1; id <= STORED_VALUE_COUNT; id++) {
        templates.add("INSERT INTO stored VALUES (" + id + ", " + value + ")");
      }
      templates.addAll(
          Collections.nCopies(
              4,
              StatementResult.ORDERED
                  + " SELECT * FROM stored WHERE v <comparison> "
                  + value
                  + " ORDER BY v <direction>, id"));
      templates.add("SELECT v FROM stored WHERE v IN (" + value + ", " + value + ")");
      templates.add("SELECT min(id), count(*) FROM stored GROUP BY v");
      templates.add("SELECT x.id, y.id FROM stored x JOIN stored y USING (v)");
      templates.forEach(template -> databases.compare(grammar.generate(template, 0, random)));
    }
  }

  /** Runs statements with side effects, and compares the session's state after each. */
  static void compareReruns(DatabasePair databases, long seed) throws IOException {
    Grammar grammar = new Grammar("reruns.grammar");
    RandomGenerator random = new SplittableRandom(seed);
    databases.compare("DROP TABLE IF EXISTS target; DROP SEQUENCE IF EXISTS first_ids");
    databases.compare(
        "CREATE TABLE target (a bigint, b bigint, id serial); CREATE SEQUENCE first_ids");
    databases.compare(
        "SELECT nextval('first_ids'), nextval('target_id_seq'), set_config('app.count', '0', false)");
    boolean isEqual = true;
    for (int index = 0; isEqual && index < RERUNS_PER_SEED; index++) {
      if (index % RECOVERY_INTERVAL == 0) {
        databases.recoverFailedTransaction("s");
      }
      isEqual =
          databases.compare(grammar.generate("<step>", 0, random))
              && databases.compare(
                  "SELECT lastval(), currval('first_ids'), currval('target_id_seq'), current_setting('app.count'), count(*), sum(a * id), sum(b * id) FROM target");
    }
    databases.compare("ROLLBACK");
  }

  private static boolean compareTables(DatabasePair databases) {
    return Stream.concat(TABLES.stream(), Stream.of("child"))
        .allMatch(table -> databases.compare("SELECT * FROM " + table));
  }
}
