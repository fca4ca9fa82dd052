package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.SessionStatement.SetVariable;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses {@code SET}, {@code RESET} and {@code SHOW}. */
final class SettingParser {
  private SettingParser() {}

  static Statement parseSet(TokenStream tokens) {
    tokens.expect("set");
    if (tokens.accept("constraints")) {
      List<QualifiedName> constraints =
          tokens.accept("all") ? List.of() : tokens.parseList(tokens::parseQualifiedName);
      return new UtilityStatement.SetConstraints(
          constraints, tokens.expectEither("deferred", "immediate"));
    }
    boolean local =
        !isAtAssignment(tokens)
            && !tokens.isAt("session", "authorization")
            && !tokens.isAt("session", "characteristics")
            && tokens.acceptEither("local", "session");
    return parseAssignment(tokens, local);
  }

  /** Parses what follows {@code ALTER ROLE role}; {@code role} is null for {@code ALL}. */
  static DdlStatement parseRoleSettings(TokenStream tokens, @Nullable String role) {
    String database = tokens.accept("in", "database") ? tokens.parseName() : null;
    return parseStoredSetting(tokens, ObjectKind.ROLE, role, database);
  }

  /** Parses the SET or RESET clause of {@code ALTER ROLE} or {@code ALTER DATABASE}. */
  static DdlStatement parseStoredSetting(
      TokenStream tokens, ObjectKind kind, @Nullable String role, @Nullable String database) {
    if (tokens.isAt("reset")) {
      String name = ((SessionStatement.Reset) parseResetOrShow(tokens)).name();
      return new DdlStatement.AlterSettings(kind, role, database, name, List.of());
    }
    tokens.expect("set");
    if (!(parseAssignment(tokens, false) instanceof SetVariable set)) {
      throw SqlException.unsupported("SET TRANSACTION for a role or the database")
          .with(
              SqlException.Field.HINT,
              "Set default_transaction_isolation or default_transaction_read_only.");
    }
    return new DdlStatement.AlterSettings(kind, role, database, set.name(), set.values());
  }

  /** Parses a SET or RESET clause of a function or a procedure. */
  static RoutineStatement.SettingClause parseRoutineSetting(TokenStream tokens) {
    if (tokens.isAt("set") && (tokens.peek(2).is("from") || tokens.peek(2).is("."))) {
      tokens.next();
      String name = parseSettingName(tokens);
      boolean isFromCurrent = tokens.accept("from", "current");
      return new RoutineStatement.SettingClause(
          name, isFromCurrent ? List.of() : parseValues(tokens), isFromCurrent);
    }
    DdlStatement.AlterSettings clause =
        (DdlStatement.AlterSettings) parseStoredSetting(tokens, ObjectKind.ROUTINE, null, null);
    return new RoutineStatement.SettingClause(clause.name(), clause.values(), false);
  }

  private static List<String> parseValues(TokenStream tokens) {
    tokens.expectEither("=", "to");
    return tokens.accept("default")
        ? List.of()
        : tokens.parseList(() -> OptionParser.parseValue(tokens));
  }

  private static Statement parseAssignment(TokenStream tokens, boolean local) {
    if (!isAtAssignment(tokens)) {
      Statement special = parseSpecialSet(tokens, local);
      if (special != null) {
        return special;
      }
    }
    String name = parseSettingName(tokens);
    tokens.refuse("from", "SET FROM CURRENT");
    return new SetVariable(name, parseValues(tokens), local);
  }

  static Statement parseResetOrShow(TokenStream tokens) {
    boolean isReset = tokens.expectEither("reset", "show");
    String name;
    if (tokens.accept("time", "zone")) {
      name = "timezone";
    } else if (tokens.accept("transaction", "isolation", "level")) {
      name = "transaction_isolation";
    } else if (tokens.accept("session", "authorization")) {
      name = "session_authorization";
    } else {
      name = tokens.accept("all") ? null : parseSettingName(tokens);
    }
    return isReset ? new SessionStatement.Reset(name) : new SessionStatement.Show(name);
  }

  private static boolean isAtAssignment(TokenStream tokens) {
    Token second = tokens.peek(1);
    return second.is("=") || second.is("to") || second.is(".");
  }

  private static @Nullable Statement parseSpecialSet(TokenStream tokens, boolean local) {
    if (tokens.accept("transaction")) {
      if (tokens.accept("snapshot")) {
        return new TransactionStatement.SetSnapshot(tokens.parseString());
      }
      tokens.require(!tokens.isAtStatementEnd());
      return new TransactionStatement.SetTransaction(TransactionParser.parseModes(tokens));
    }
    if (tokens.accept("session", "characteristics", "as", "transaction")) {
      tokens.require(!tokens.isAtStatementEnd());
      return new SessionStatement.SetSessionCharacteristics(TransactionParser.parseModes(tokens));
    }
    if (tokens.accept("session", "authorization")) {
      return parseSingleValue(tokens, "session_authorization", local);
    }
    if (tokens.accept("time", "zone")) {
      if (tokens.accept("local")) {
        return new SetVariable("timezone", List.of(), local);
      }
      if (tokens.isAt("interval")) {
        return new SetVariable("timezone", List.of(parseOffsetHours(tokens)), local);
      }
      tokens.require(!tokens.peek().isKeyword() || tokens.isAt("default"));
      return parseSingleValue(tokens, "timezone", local);
    }
    if (tokens.accept("names")) {
      return parseSingleValue(tokens, "client_encoding", local);
    }
    if (tokens.accept("schema")) {
      return parseSingleValue(tokens, "search_path", local);
    }
    return tokens.accept("role") ? parseSingleValue(tokens, "role", local) : null;
  }

  private static Statement parseSingleValue(TokenStream tokens, String name, boolean local) {
    return new SetVariable(
        name,
        tokens.accept("default") ? List.of() : List.of(OptionParser.parseValue(tokens)),
        local);
  }

  /** Parses an interval literal, and returns it in the equivalent form of a number of hours. */
  private static String parseOffsetHours(TokenStream tokens) {
    Expr.Cast literal = TypeParser.parseKeywordLiteral(tokens);
    String text = ((Expr.Literal) literal.operand()).text();
    Interval offset =
        (Interval)
            Types.INTERVAL
                .withModifiers(literal.type().modifiers())
                .parseText(text, TypeContext.DEFAULT);
    if (offset.months() != 0 || offset.days() != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "time zone interval \"" + text + "\" must have no months or days");
    }
    return Double.toString(offset.microseconds() / 3.6e9);
  }

  private static String parseSettingName(TokenStream tokens) {
    StringBuilder name = new StringBuilder(tokens.parseName());
    while (tokens.accept(".")) {
      name.append('.').append(tokens.parseName());
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }
}
