package dev.quorate.jdbc;

import java.sql.SQLException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;

/**
 * What SQL text may do, as far as a failover is concerned. The constants are in order of increasing
 * caution, and text that is not recognized gets the last.
 */
enum SqlKind {
  /** Stores nothing. */
  READ,
  /** Changes rows, and cannot end a transaction block. */
  WRITE,
  /** May commit. */
  CONTROL,
  /** May commit, or leave state in the session that a new connection would lack. */
  SESSION;

  private static final Pattern FIRST_WORDS =
      Pattern.compile("(?:[\\s(]|--[^\\r\\n]*+|/\\*[^*]*+(?<!/)\\*/)*+(\\w*+)\\s*+(\\w*+)");
  private static final Pattern SESSION_STATE =
      Pattern.compile(
          "\\b(?:set_config|pg_(?:try_)?advisory_lock\\w*+|pg_temp|"
              + "temp(?:orary)?\\s++(?:table|view|sequence))\\b",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern INTO = Pattern.compile("\\binto\\b", Pattern.CASE_INSENSITIVE);

  private static final Pattern INTO_TEMPORARY =
      Pattern.compile(
          "\\binto\\s++(?:(?:local|global)\\s++)?temp(?:orary)?\\b", Pattern.CASE_INSENSITIVE);

  static SqlKind classify(String sql) throws SQLException {
    if (SESSION_STATE.matcher(sql).find()) {
      return SESSION;
    }
    if (sql.indexOf(';') < 0) {
      return classifyStatement(sql);
    }
    SqlKind kind = READ;
    for (NativeQuery statement : Parser.parseJdbcSql(sql, true, false, true, false, false)) {
      kind = kind.combine(classifyStatement(statement.nativeSql));
    }
    return kind;
  }

  SqlKind combine(SqlKind other) {
    return compareTo(other) >= 0 ? this : other;
  }

  private static SqlKind classifyStatement(String sql) {
    Matcher words = FIRST_WORDS.matcher(sql);
    if (sql.isBlank() || !words.lookingAt()) {
      return READ;
    }
    return switch (words.group(1).toLowerCase(Locale.ROOT)) {
      case "select" -> INTO.matcher(sql).find() ? classifyQueryWithTarget(sql) : READ;
      case "with" -> classifyQueryWithTarget(sql);
      case "show", "values", "table" -> READ;
      case "insert", "update", "delete", "merge", "truncate" -> WRITE;
      // Some DDL cannot run in a transaction block, so it is never wrapped in one.
      case "create",
          "alter",
          "drop",
          "grant",
          "revoke",
          "comment",
          "analyze",
          "vacuum",
          "explain",
          "lock",
          "begin",
          "start",
          "commit",
          "end",
          "rollback",
          "abort",
          "savepoint",
          "release" ->
          CONTROL;
      case "set" -> words.group(2).matches("(?i)local|transaction|constraints") ? READ : SESSION;
      default -> SESSION;
    };
  }

  private static SqlKind classifyQueryWithTarget(String sql) {
    return INTO_TEMPORARY.matcher(sql).find() ? SESSION : WRITE;
  }
}
