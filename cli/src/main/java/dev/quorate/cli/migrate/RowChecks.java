package dev.quorate.cli.migrate;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Finds rows of the source that the target would refuse or change, although it has accepted their
 * definitions. Both sessions are a superuser's, so only built-in types and functions are evaluated.
 */
final class RowChecks {
  /** Leaves room for a key's encoding, and for the primary key that follows it. */
  private static final int MAX_KEY_VALUE_BYTES = 32_000;

  private static final int MAX_SAMPLE_ROWS = 10_000;
  private static final int MAX_SAMPLE_BYTES = 4 << 20;

  /** The published tables, as {@code c}. The only parameter is the array of their names. */
  private static final String TABLES = "c.oid = ANY (?::regclass[])";

  /**
   * Aggregates the columns {@code a}, which have a {@code position}, to two lists: their texts for
   * {@link #readSample}, and their values in the target.
   */
  private static final String SAMPLE_COLUMNS =
      """
      string_agg(format('%I::text', a.attname), ', ' ORDER BY a.attnum),
      string_agg(format('(fields ->> %s)::%s%s AS %I', a.position, format_type(a.atttypid, a.atttypmod),
        (SELECT ' COLLATE "C"' FROM pg_collation WHERE oid = a.attcollation AND collname IN ('C', 'POSIX')),
        a.attname), ', ')\
      """;

  private final SqlSession source;
  private final SqlSession target;
  private final String tableNames;
  private final List<String> findings = new ArrayList<>();

  private RowChecks(Relations relations) throws SQLException {
    source = relations.source();
    target = relations.target();
    tableNames =
        formatArray(relations.listTables().stream().map(SourceDatabase.Table::name).toList());
  }

  /** Returns a line for each finding. The target's open transaction must have the definitions. */
  static List<String> findRefusedRows(Relations relations) throws SQLException {
    RowChecks checks = new RowChecks(relations);
    checks.checkIndexKeys();
    if (checks.source.getMajorVersion() >= 12) {
      checks.checkPartitionBounds();
      checks.checkGeneratedColumns();
    }
    checks.checkConstraints();
    return checks.findings;
  }

  /** These methods have no limit on a value in PostgreSQL, and are ordered indexes in a cluster. */
  private void checkIndexKeys() throws SQLException {
    for (List<String> row :
        source.queryRows(
            """
            SELECT indexrelid::regclass, c.oid::regclass, quote_ident(attname)
            FROM pg_class c JOIN pg_index ON indrelid = c.oid JOIN pg_class i ON i.oid = indexrelid
              JOIN pg_am am ON am.oid = i.relam
              JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (indkey::int2[])
            WHERE %s AND amname IN ('hash', 'brin', 'gist') AND indisvalid AND indpred IS NULL
              AND atttypid = ANY ('{text,varchar,bpchar,bytea}'::regtype[])\
            """
                .formatted(TABLES),
            tableNames)) {
      if (hasSourceRow(
          "ONLY " + row.get(1),
          "octet_length(%s) > %d".formatted(row.get(2), MAX_KEY_VALUE_BYTES))) {
        findings.add(
            "index %s has a value of over %,d bytes, which exceeds the limit of an index key: index its hash"
                .formatted(row.get(0), MAX_KEY_VALUE_BYTES));
      }
    }
  }

  /** A cluster compares text by code point, so it can assign a row to another range. */
  private void checkPartitionBounds() throws SQLException {
    for (List<String> row :
        source.queryRows(
            """
            SELECT c.oid::regclass, pg_get_partition_constraintdef(c.oid), string_agg(DISTINCT
              format('%%I %%s AS %%1$I', attname, CASE WHEN attcollation <> 0 THEN 'COLLATE "C"' END), ', ')
            FROM pg_class c, pg_partition_ancestors(c.oid) ancestor
              JOIN pg_partitioned_table ON partrelid = ancestor.relid
              JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs::int2[])
            WHERE %s GROUP BY c.oid
            HAVING bool_or(partstrat = 'r' AND attcollation <> 0)
              AND NOT EXISTS (SELECT FROM pg_partition_ancestors(c.oid)
                JOIN pg_partitioned_table ON partrelid = relid WHERE partexprs IS NOT NULL)
              AND bool_and(atttypid < 16384)\
            """
                .formatted(TABLES),
            tableNames)) {
      if (row.get(1) != null
          && hasSourceRow(
              "(SELECT %s FROM ONLY %s) AS keys".formatted(row.get(2), row.get(0)),
              "NOT (" + row.get(1) + ")")) {
        findings.add(
            "partition %s has rows that are outside its bounds when text sorts by code point: partition it with COLLATE \"C\""
                .formatted(row.get(0)));
      }
    }
  }

  /** The cluster computes these columns again. It does so here for a sample of the rows. */
  private void checkGeneratedColumns() throws SQLException {
    for (List<String> row :
        source.queryRows(
            """
            SELECT c.oid::regclass, quote_ident(g.attname), format_type(g.atttypid, g.atttypmod),
              pg_get_expr(adbin, adrelid), %s
            FROM pg_class c JOIN pg_attribute g ON g.attrelid = c.oid
              JOIN pg_attrdef d ON adrelid = c.oid AND adnum = g.attnum,
              LATERAL (SELECT *, row_number() OVER (ORDER BY attnum) - 1 AS position FROM pg_attribute
                WHERE attrelid = c.oid AND (attnum = g.attnum OR attnum IN (
                  SELECT refobjsubid FROM pg_depend WHERE refobjid = c.oid AND (classid, objid, objsubid) IN
                    (('pg_attrdef'::regclass, d.oid, 0), ('pg_class'::regclass, c.oid, g.attnum))))) a
            WHERE %s AND g.attgenerated = 's' AND NOT g.attisdropped
              AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid <> 'pg_class'::regclass
                AND (classid, objid, objsubid) IN
                  (('pg_attrdef'::regclass, d.oid, 0), ('pg_class'::regclass, c.oid, g.attnum)))
            GROUP BY 1, 2, 3, 4 HAVING bool_and(a.atttypid < 16384 AND a.attnum > 0)\
            """
                .formatted(SAMPLE_COLUMNS, TABLES),
            tableNames)) {
      if (hasSampleRow(
          readSample(row.get(4), "ONLY " + row.get(0)),
          row.get(5),
          "%s::text IS DISTINCT FROM (%s)::%s::text"
              .formatted(row.get(1), row.get(3), row.get(2)))) {
        findings.add(
            "the cluster computes other values for the generated column %s of %s, so the table would differ: run ALTER TABLE %2$s ALTER %1$s DROP EXPRESSION"
                .formatted(row.get(1), row.get(0)));
      }
    }
  }

  /**
   * The copy evaluates each check now, in the database's time zone and with text in the order of
   * code points. The source finds the rows that fail so, and the target confirms one of them.
   */
  private void checkConstraints() throws SQLException {
    String zone = target.readDatabaseTimeZone();
    source.setTimeZone(zone);
    target.setTimeZone(zone);
    // A function that is not immutable may only concern time, since any other can act as the user.
    for (List<String> row :
        source.queryRows(
            """
            SELECT c.oid::regclass, quote_ident(conname), pg_get_expr(conbin, conrelid), %s, string_agg(
              format('%%I %%s AS %%1$I', attname, CASE WHEN attcollation <> 0 THEN 'COLLATE "C"' END), ', ')
            FROM pg_class c JOIN pg_constraint k ON conrelid = c.oid,
              LATERAL (SELECT *, row_number() OVER (ORDER BY attnum) - 1 AS position FROM pg_attribute
                WHERE attrelid = c.oid AND attnum = ANY (conkey)) a,
              LATERAL (SELECT bool_or(provolatile = 's' OR (proname ~ '[lg][te]$' AND typcollation <> 0)) AS varies,
                  bool_and(provolatile = 'i' OR (provolatile = 's'
                    AND 'timestamptz'::regtype = ANY (proargtypes::oid[] || prorettype))) AS is_safe
                FROM regexp_matches(conbin::text, 'funcid ([0-9]+)', 'g') id JOIN pg_proc p ON p.oid = id[1]::oid
                  LEFT JOIN pg_type t ON t.oid = proargtypes[0]) functions
            WHERE %s AND contype = 'c' AND convalidated AND 0 < ALL (conkey) AND is_safe
              AND (varies OR conbin::text ~ 'SQLVALUEFUNCTION') AND conbin::text !~ ':type 19 '
              AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid <> 'pg_class'::regclass
                AND (classid, objid) = ('pg_constraint'::regclass, k.oid))
            GROUP BY 1, 2, 3 HAVING bool_and(atttypid < 16384)\
            """
                .formatted(SAMPLE_COLUMNS, TABLES),
            tableNames)) {
      String violation = "NOT (" + row.get(2) + ")";
      String violatingRows =
          "(SELECT %s FROM ONLY %s) AS checked WHERE %s"
              .formatted(row.get(5), row.get(0), violation);
      if (hasSampleRow(readSample(row.get(3), violatingRows), row.get(4), violation)) {
        findings.add(
            "table %s has rows that fail its check %s under the cluster's clock, time zone or order of text: make the check NOT VALID"
                .formatted(row.get(0), row.get(1)));
      }
    }
    source.setTimeZone("UTC");
    target.setTimeZone("UTC");
  }

  /**
   * Returns a JSON array with the {@code fields} of the first rows of the source's {@code from}.
   */
  private String readSample(String fields, String from) throws SQLException {
    return source.queryValue(
        """
        SELECT coalesce(json_agg(fields), '[]') FROM (
          SELECT fields, sum(octet_length(fields::text)) OVER (ROWS UNBOUNDED PRECEDING) AS total_bytes
          FROM (SELECT to_json(ARRAY[%s]) AS fields FROM %s LIMIT %d) AS sample) AS sized
        WHERE total_bytes <= %d\
        """
            .formatted(fields, from, MAX_SAMPLE_ROWS, MAX_SAMPLE_BYTES));
  }

  private boolean hasSampleRow(String sample, String columns, String condition)
      throws SQLException {
    return hasTargetRow(
        "SELECT 1 FROM (SELECT %s FROM json_array_elements(%s) fields) AS sample WHERE %s LIMIT 1"
            .formatted(columns, target.quoteLiteral(sample), condition));
  }

  private boolean hasSourceRow(String relation, String condition) throws SQLException {
    return source.hasRows("SELECT 1 FROM %s WHERE %s LIMIT 1".formatted(relation, condition));
  }

  /** A query that the target refuses has no row: the definition's refusal has been reported. */
  private boolean hasTargetRow(String sql) throws SQLException {
    target.execute("SAVEPOINT sample");
    boolean hasRow = false;
    try {
      hasRow = target.hasRows(sql);
    } catch (SQLException e) {
      if (MigrateCommand.isTransient(e)) {
        throw e;
      }
    }
    target.execute("ROLLBACK TO sample; RELEASE sample");
    return hasRow;
  }

  private static String formatArray(List<String> elements) {
    return elements.stream()
        .map(element -> '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }
}
