package dev.quorate.cluster.resources;

import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Read-only statements with large intermediate results. */
final class QueryLoads {
  private QueryLoads() {}

  /** Returns a subquery of {@code rowCount} rows, each with an id and 320 characters of text. */
  static String createRows(int rowCount) {
    return "(SELECT g AS id, repeat(md5(g::text), 10) AS body FROM generate_series(1, %d) g)"
        .formatted(rowCount);
  }

  static String joinItems(int count, IntFunction<String> createItem) {
    return IntStream.range(0, count).mapToObj(createItem).collect(Collectors.joining(", "));
  }

  static void selectWideRows(LoadClient parent) {
    parent.runClients(
        parent.drawCount(12),
        client -> {
          int length = client.drawSize(100_000);
          String columns =
              joinItems(
                  client.drawCount(1_000), i -> "repeat('w', %d) || g AS c%d".formatted(length, i));
          client.checkQuery(
              4,
              "SELECT count(to_jsonb(t)) FROM (SELECT %s FROM generate_series(1, 4) g ORDER BY -g) t"
                  .formatted(columns));
        });
  }

  static void sortRows(LoadClient parent) {
    parent.runClients(
        parent.drawCount(6),
        client -> {
          int rowCount = client.drawSize(800_000);
          // A LIMIT beyond the row count invites a top-N sort of everything.
          client.checkQuery(
              rowCount,
              "SELECT count(body) FROM (SELECT * FROM %s r ORDER BY body %s) t"
                  .formatted(createRows(rowCount), client.drawElement("", "LIMIT 5000000")));
        });
  }

  static void groupRows(LoadClient parent) {
    parent.runClients(
        parent.drawCount(6),
        client -> {
          int rowCount = client.drawSize(600_000);
          String query =
              client.drawElement(
                  "SELECT count(m) FROM (SELECT max(body) m FROM %1$s r GROUP BY id) t",
                  "SELECT count(DISTINCT body) FROM %1$s r",
                  "SELECT sum(n) FROM (SELECT count(DISTINCT body) n FROM %1$s r GROUP BY id %% 5000) t",
                  "SELECT count(body) FROM (SELECT body, sum(id) FROM %1$s r GROUP BY ROLLUP (body)) t",
                  "SELECT count(*) FROM (SELECT * FROM %1$s a INTERSECT SELECT * FROM %1$s b) t");
          client.checkQuery(rowCount, query.formatted(createRows(rowCount)));
        });
  }

  static void collectRows(LoadClient parent) {
    parent.runClients(
        parent.drawCount(8),
        client -> {
          int rowCount = client.drawSize(600_000);
          String aggregate =
              client.drawElement(
                  "length(string_agg(body, '')) / 320",
                  "cardinality(array_agg(body ORDER BY body))",
                  "jsonb_array_length(jsonb_agg(r))",
                  "json_array_length(json_agg(r))");
          client.checkQuery(
              rowCount,
              "SELECT sum(n) FROM (SELECT %s AS n FROM %s r GROUP BY id %% %s) t"
                  .formatted(
                      aggregate, createRows(rowCount), client.drawElement("1", "10", "1000")));
        });
  }

  static void computeWindows(LoadClient parent) {
    parent.runClients(
        parent.drawCount(6),
        client -> {
          int rowCount = client.drawSize(600_000);
          String window =
              client.drawElement(
                  "max(body) OVER ()",
                  "lag(body, 100000, '') OVER (ORDER BY id)",
                  "ntile(4) OVER (PARTITION BY id % 2 ORDER BY body)");
          client.checkQuery(
              rowCount,
              "SELECT count(w) FROM (SELECT %s AS w FROM %s r) t"
                  .formatted(window, createRows(rowCount)));
        });
  }

  static void joinRows(LoadClient parent) {
    parent.runClients(
        parent.drawCount(6),
        client -> {
          int rowCount = client.drawSize(500_000);
          String query =
              client.drawElement(
                  "SELECT count(*) FROM %1$s a FULL JOIN %1$s b USING (body)",
                  "SELECT count(*) FROM %1$s a WHERE (body IN (SELECT body FROM %1$s b)) IS TRUE",
                  "WITH r AS MATERIALIZED %1$s SELECT count(b.body) FROM r a JOIN r b USING (id)",
                  // All rows of b have one key, so partitioning cannot divide them.
                  "SELECT count(b.body) FROM %1$s a LEFT JOIN %1$s b ON a.id = sign(b.id)::int");
          client.checkQuery(rowCount, query.formatted(createRows(rowCount)));
        });
  }

  static void runRecursiveQueries(LoadClient parent) {
    parent.runClients(
        parent.drawCount(6),
        client -> {
          int nodeCount = client.drawSize(1_000_000);
          client.checkQuery(
              nodeCount,
              """
              WITH RECURSIVE tree (id, path) AS (
                SELECT 1, ARRAY['root'] %s
                SELECT 2 * id + side, path || md5(id::text) FROM tree, (VALUES (0), (1)) v (side)
                WHERE 2 * id + side <= %d)
              SELECT count(path) FROM tree\
              """
                  .formatted(client.drawElement("UNION", "UNION ALL"), nodeCount));
        });
  }

  /** A value of many small elements is far larger in memory than its text. */
  static void parseLargeValues(LoadClient parent) {
    parent.runClients(
        parent.drawCount(8),
        client -> {
          int elementCount = client.drawSize(6_000_000);
          String query =
              client.drawElement(
                  "SELECT jsonb_array_length(('[' || repeat('{\"a\":1},', ? - 1) || '1]')::jsonb)",
                  "SELECT cardinality(string_to_array(repeat('ab,', ? - 1) || 'ab', ','))",
                  "SELECT cardinality(('{' || repeat('1.5,', ? - 1) || '1}')::numeric[])",
                  "SELECT count(*) FROM regexp_split_to_table(repeat('ab ', ? - 1) || 'ab', ' ')",
                  "SELECT count(*) FROM json_array_elements(('[' || repeat('[1],', ? - 1) || '1]')::json)");
          client.checkQuery(elementCount, query, elementCount);
        });
  }

  static void sendLongStatements(LoadClient parent) {
    parent.runClients(
        parent.drawCount(8),
        client -> {
          int itemCount = client.drawSize(400_000);
          client.checkQuery(
              itemCount,
              "SELECT count(*) FROM (VALUES %s) v"
                  .formatted(joinItems(itemCount, "(%1$d, 'item %1$d')"::formatted)));
          client.checkQuery(
              MixRun.SOURCE_ROW_COUNT,
              "SELECT count(*) FROM source WHERE id NOT IN (%s)"
                  .formatted(joinItems(itemCount, "-%d"::formatted)));
        });
  }
}
