package dev.quorate.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A READ COMMITTED statement that waits for a lock, and PostgreSQL 15's results. The file
 * lock-waits.txt lists the scenarios, and describes their fields.
 */
public record LockWaitScenario(
    String statement, String first, String probe, String later, String expected) {
  /** A session. A result is its sorted rows, or the SQLSTATE of its error. */
  public interface Client {
    String run(String sql);

    /** Returns when {@code sql} waits for a lock, or has ended. */
    CompletableFuture<String> start(String sql);

    String await(CompletableFuture<String> result);

    /** Is {@link #run}, but gives 55P03 if {@code sql} has to wait. */
    default String runWithoutWait(String sql) {
      return run("SET LOCAL lock_timeout = 1;" + sql);
    }
  }

  public static final String SCHEMA =
      """
      CREATE TABLE stock (id int PRIMARY KEY, kind int, quantity int, code int UNIQUE);
      CREATE TABLE category (id int PRIMARY KEY, kind int, bound int);
      INSERT INTO category VALUES (1, 1, 15), (2, 2, 25), (3, 4, 35);
      CREATE VIEW plain AS SELECT id, kind, quantity * 2 AS doubled FROM stock;
      CREATE SEQUENCE counter
      """;

  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";

  public static List<LockWaitScenario> readAll() {
    List<LockWaitScenario> scenarios = new ArrayList<>();
    try (InputStream input = LockWaitScenario.class.getResourceAsStream("lock-waits.txt")) {
      String statement = "";
      for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
        if (line.startsWith("  ")) {
          List<String> fields = Stream.of(line.split("!", -1)).map(String::strip).toList();
          scenarios.add(
              new LockWaitScenario(
                  statement, fields.get(0), fields.get(1), fields.get(2), fields.get(3)));
        } else if (!line.startsWith("#")) {
          statement = line;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return scenarios;
  }

  public LockWaitScenario withFirst(String newFirst) {
    return new LockWaitScenario(statement, newFirst, probe, later, expected);
  }

  /** Returns the scenario whose statement is in a function, which {@code client} creates. */
  public LockWaitScenario moveToFunction(Client client) {
    String body =
        statement.startsWith("MERGE")
            ? statement
            : "FOR r IN " + statement + " LOOP RETURN NEXT btrim(r::text, '()'); END LOOP";
    assertThat(
            client.run(
                "CREATE OR REPLACE FUNCTION run() RETURNS SETOF text LANGUAGE plpgsql AS $$DECLARE r record; BEGIN %s; END$$"
                    .formatted(body)))
        .isEmpty();
    return new LockWaitScenario("SELECT run()", first, probe, later, expected);
  }

  /** Returns the results in the form of {@link #expected}. */
  public String run(Client holder, Client waiter, Client prober) {
    holder.run(
        """
        DELETE FROM stock;
        INSERT INTO stock VALUES (1, 1, 10, 1), (2, 2, 20, 2), (3, 3, 30, 3)
        """);
    if (statement.contains("counter") || statement.contains("run()")) {
      holder.run("SELECT setval('counter', 1, false)");
    }
    holder.run(BEGIN + first);
    waiter.run(BEGIN);
    CompletableFuture<String> result = waiter.start(statement);
    List<String> results = new ArrayList<>();
    results.add(result.isDone() ? "no wait" : "");
    if (!probe.isEmpty()) {
      prober.run(BEGIN);
      results.add(prober.runWithoutWait(probe));
      prober.run("COMMIT");
    }
    if (!later.isEmpty()) {
      results.add(holder.run(later));
    }
    holder.run("COMMIT");
    results.add("[" + waiter.await(result) + "]");
    waiter.run("COMMIT");
    results.add(holder.run("TABLE stock"));
    return String.join(" ", results.stream().filter(text -> !text.isEmpty()).toList());
  }
}
