package dev.quorate.jdbc;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.Parser;

/**
 * What SQL text may do, as far as a failover is concerned. The constants are in order of increasing
 * caution, and text that is not recognized gets {@link #SESSION}.
 */
enum SqlKind {
  /** Stores nothing. */
  READ,
  /** A query that calls a function whose effect needs no commit. */
  IMMEDIATE_EFFECT,
  /** Changes rows, or calls a function that may, and cannot end a transaction block. */
  WRITE,
  /** Runs procedural code, which may commit unless it is in a transaction block. */
  PROCEDURE,
  /** May commit. */
  CONTROL,
  /** May commit, or leave state in the session that a new connection would lack. */
  SESSION,
  /** May commit, and leaves a cursor in the session that a new connection would lack. */
  HOLDABLE_CURSOR;

  private static final Pattern FIRST_WORDS =
      Pattern.compile("[\\s(]*+(?:\\{[\\s?=]*+)?+(\\w*+)\\s*+(\\w*+)");
  private static final Pattern SESSION_STATE =
      Pattern.compile(
          "\\b(?:set_config(?!\\s*+\\([^()]*,\\s*+true\\s*+\\))|"
              + "pg_(?:try_)?advisory_lock\\w*+|pg_temp(?:_\\d++)?|"
              + "temp(?:orary)?\\s++(?:table|view|sequence))\\b",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern WITH_HOLD =
      Pattern.compile("\\bwith\\s++hold\\s++for\\b", Pattern.CASE_INSENSITIVE);
  private static final Pattern WRITING_FUNCTION =
      Pattern.compile(
          "\\b(?:pg_notify|pg_logical_emit_message|quorate_(?:set_idempotency_key|free_temporary_storage))\\b",
          Pattern.CASE_INSENSITIVE);

  /** An administration function counts unless it is known to only read. */
  private static final Pattern IMMEDIATE_FUNCTION =
      Pattern.compile(
          "\\b(?:setval|pg_cancel_backend|pg_terminate_backend|pg_stat_(?:statements_)?reset\\w*+|"
              + "pg_(?:create_logical|drop)_replication_slot|pg_replication_slot_advance|pg_logical_slot_get_\\w++|"
              + "quorate_(?!status|idempotency_|set_idempotency_key)\\w++)[\\s\"]*+\\(",
          Pattern.CASE_INSENSITIVE);

  /** A name before a parenthesis, unless it is an alias or a type; group 1 is its qualifier. */
  private static final Pattern CALL =
      Pattern.compile(
          "(?:\\bas\\s++|::\\s*+)[\\w$]++|([\\w$]++\\s*+\\.\\s*+|\"\\s*+\\.\\s*+)?([\\w$]++|\")(\\s*+\\()?",
          Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CHARACTER_CLASS);

  /** Keywords, and the common built-in functions. Any other function may be a user's, and write. */
  private static final Pattern NON_WRITING_NAME =
      Pattern.compile(
          "select|values|from|join|lateral|on|using|where|and|or|not|in|exists|any|all|some|between|like|ilike|case|when|then|else|"
              + "distinct|by|having|union|intersect|except|limit|offset|first|next|over|filter|group|grouping|sets|rollup|cube|array|row|"
              + "cast|coalesce|nullif|greatest|least|count|sum|min|max|avg|every|bool_and|bool_or|string_agg|array_agg|"
              + "row_number|rank|dense_rank|lag|lead|abs|round|ceil|floor|trunc|mod|random|lower|upper|length|char_length|"
              + "concat|concat_ws|substr|substring|position|replace|trim|left|right|format|md5|now|clock_timestamp|date_trunc|date_part|extract|"
              + "to_char|to_date|to_timestamp|to_jsonb?|row_to_json|jsonb?_(?:agg|object_agg|build_object|build_array)|"
              + "unnest|cardinality|array_length|generate_series|gen_random_uuid|nextval|currval|lastval|setval|"
              + "version|current_(?:setting|schema|database)|set_config|txid_\\w++|pg_\\w++|quorate_\\w++",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern INTO = Pattern.compile("\\binto\\b", Pattern.CASE_INSENSITIVE);

  private static final Pattern INTO_TEMPORARY =
      Pattern.compile(
          "\\binto\\s++(?:(?:local|global)\\s++)?temp(?:orary)?\\b", Pattern.CASE_INSENSITIVE);

  static SqlKind classify(String sql) {
    String code = removeCommentsAndStrings(sql);
    if (WITH_HOLD.matcher(code).find()) {
      return HOLDABLE_CURSOR;
    }
    if (SESSION_STATE.matcher(code).find()) {
      return SESSION;
    }
    SqlKind kind = READ;
    for (String statement : code.split(";")) {
      kind = kind.combine(classifyStatement(statement));
    }
    // A node refuses the unseen writes only of a query that is alone in its transaction.
    return kind == READ && hasSeveralStatements(sql) ? WRITE : kind;
  }

  static boolean hasSeveralStatements(String sql) {
    return sql.indexOf(';') >= 0
        && Arrays.stream(removeCommentsAndStrings(sql).split(";"))
                .filter(statement -> !statement.isBlank())
                .count()
            > 1;
  }

  /** Returns whether {@code sql} calls a function whose effect a rollback does not undo. */
  static boolean hasImmediateEffect(String sql) {
    return IMMEDIATE_FUNCTION.matcher(removeCommentsAndStrings(sql)).find();
  }

  /** Each semicolon of the result ends a statement. */
  private static String removeCommentsAndStrings(String sql) {
    char[] text = sql.toCharArray();
    StringBuilder code = new StringBuilder();
    for (int index = 0; index < text.length; index++) {
      int lastIndex =
          switch (text[index]) {
            case '-' -> Parser.parseLineComment(text, index);
            case '/' -> Parser.parseBlockComment(text, index);
            case '\'' -> Parser.parseSingleQuotes(text, index, true);
            case '"' -> Parser.parseDoubleQuotes(text, index);
            case '$' -> Parser.parseDollarQuotes(text, index);
            default -> index;
          };
      if (text[index] == '"') {
        code.append(sql.substring(index, lastIndex).replace(';', '_')).append('"');
      } else {
        code.append(lastIndex == index ? text[index] : ' ');
      }
      index = lastIndex;
    }
    return code.toString();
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
      case "select", "values", "table" -> classifyQuery(sql);
      case "with" -> classifyQueryWithTarget(sql);
      case "show" -> READ;
      case "call", "do" -> PROCEDURE;
      case "insert", "update", "delete", "merge", "truncate", "notify" -> WRITE;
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

  private static SqlKind classifyQuery(String sql) {
    if (INTO.matcher(sql).find()
        || WRITING_FUNCTION.matcher(sql).find()
        || mayCallUserFunction(sql)) {
      return classifyQueryWithTarget(sql);
    }
    return IMMEDIATE_FUNCTION.matcher(sql).find() ? IMMEDIATE_EFFECT : READ;
  }

  private static boolean mayCallUserFunction(String sql) {
    return CALL.matcher(sql)
        .results()
        .filter(match -> match.group(3) != null)
        .anyMatch(call ->
            call.group(1) == null
                ? !NON_WRITING_NAME.matcher(call.group(2)).matches()
                : !call.group(1).toLowerCase(Locale.ROOT).matches("pg_catalog\\s*+\\.\\s*+"));
  }

  private static SqlKind classifyQueryWithTarget(String sql) {
    return INTO_TEMPORARY.matcher(sql).find() ? SESSION : WRITE;
  }
}
