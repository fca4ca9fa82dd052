package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.ast.UtilityStatement.LockLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses {@code EXPLAIN}, {@code LOCK}, {@code VACUUM} and {@code ANALYZE}. */
final class UtilityParser {
  private UtilityParser() {}

  static UtilityStatement parseDo(TokenStream tokens) {
    tokens.expect("do");
    boolean hasLanguage = acceptLanguage(tokens);
    String body = tokens.parseString();
    if (!hasLanguage) {
      acceptLanguage(tokens);
    }
    return new UtilityStatement.Do(body);
  }

  private static boolean acceptLanguage(TokenStream tokens) {
    if (!tokens.accept("language")) {
      return false;
    }
    if (!tokens.parseWordOrString().equals("plpgsql")) {
      throw tokens.createUnsupportedError("DO in a language other than plpgsql");
    }
    return true;
  }

  static UtilityStatement parseExplain(TokenStream tokens) {
    tokens.expect("explain");
    boolean hasOptionList =
        tokens.isAt("(")
            && !Set.of("(", "select", "values", "with", "table")
                .contains(tokens.peek(1).getSyntax());
    List<Option> options =
        hasOptionList
            ? OptionParser.parseUtilityOptions(tokens)
            : parseFlags(tokens, "analyze", "verbose");
    tokens.refuse("create", "EXPLAIN CREATE");
    tokens.refuse("declare", "EXPLAIN DECLARE");
    Statement statement =
        tokens.isAt("execute")
            ? SessionParser.parseStatement(tokens)
            : DmlParser.parseDataStatement(tokens);
    return new UtilityStatement.Explain(statement, options);
  }

  static UtilityStatement parseLock(TokenStream tokens) {
    tokens.expect("lock");
    tokens.accept("table");
    List<QualifiedName> tables = tokens.parseList(tokens::parseTableName);
    LockLevel level = LockLevel.ACCESS_EXCLUSIVE;
    if (tokens.accept("in")) {
      level = tokens.expectKeywords(LockLevel.values());
      tokens.expect("mode");
    }
    return new UtilityStatement.LockTables(tables, level, tokens.accept("nowait"));
  }

  static UtilityStatement parseVacuumOrAnalyze(TokenStream tokens) {
    boolean isVacuum = tokens.next().is("vacuum");
    List<Option> options;
    if (tokens.isAt("(")) {
      options = OptionParser.parseUtilityOptions(tokens);
    } else {
      options =
          isVacuum
              ? parseFlags(tokens, "full", "freeze", "verbose", "analyze")
              : parseFlags(tokens, "verbose");
    }
    List<UtilityStatement.AnalyzedTable> tables =
        tokens.isAtStatementEnd()
            ? List.of()
            : tokens.parseList(() ->
                new UtilityStatement.AnalyzedTable(
                    tokens.parseQualifiedName(), tokens.parseOptionalNameList()));
    return isVacuum
        ? new UtilityStatement.Vacuum(tables, options)
        : new UtilityStatement.Analyze(tables, options);
  }

  /** Parses those of {@code keywords} that are present, in that order. */
  private static List<Option> parseFlags(TokenStream tokens, String... keywords) {
    List<Option> options = new ArrayList<>();
    for (String keyword : keywords) {
      Position position = tokens.getPosition();
      if (tokens.accept(keyword) || (keyword.equals("analyze") && tokens.accept("analyse"))) {
        options.add(OptionParser.createOption(keyword, null, position));
      }
    }
    return List.copyOf(options);
  }

  static UtilityStatement parseListenOrNotify(TokenStream tokens) {
    return tokens.expectEither("listen", "notify")
        ? new UtilityStatement.Listen(tokens.parseName())
        : new UtilityStatement.Notify(
            tokens.parseName(), tokens.accept(",") ? tokens.parseString() : "");
  }
}
