package dev.quorate.sql.parser;

import static dev.quorate.sql.parser.OptionParser.createOption;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;

/** Parses {@code COPY}, with the current option syntax and the older, unparenthesized one. */
final class CopyParser {
  private CopyParser() {}

  static UtilityStatement parseCopy(TokenStream tokens) {
    tokens.expect("copy");
    if (tokens.isAt("(")) {
      DataStatement query = DmlParser.parseNestedStatement(tokens, "COPY");
      tokens.expect("to");
      return new UtilityStatement.CopyQueryTo(query, parseStreamAndOptions(tokens, false));
    }
    boolean binary = tokens.accept("binary");
    QualifiedName table = tokens.parseQualifiedName();
    List<String> columns = tokens.parseOptionalNameList();
    boolean isInput = tokens.expectEither("from", "to");
    List<Option> options = parseStreamAndOptions(tokens, binary);
    return isInput
        ? new UtilityStatement.CopyFrom(
            table, columns, options, ExpressionParser.parseClause(tokens, "where"))
        : new UtilityStatement.CopyTableTo(table, columns, options);
  }

  private static List<Option> parseStreamAndOptions(TokenStream tokens, boolean binary) {
    if (tokens.isAt(Token.Kind.STRING) || tokens.isAt("program")) {
      throw tokens
          .createUnsupportedError("COPY with a file or program on the server")
          .with(SqlException.Field.HINT, "Use STDIN or STDOUT, or psql's \\copy command.");
    }
    tokens.expectEither("stdin", "stdout");
    List<Option> options = new ArrayList<>();
    if (binary) {
      options.add(createOption("format", "binary", Position.NONE));
    }
    if (tokens.accept("using", "delimiters") || tokens.accept("delimiters")) {
      options.add(createOption("delimiter", tokens.parseString(), Position.NONE));
    }
    tokens.accept("with");
    if (tokens.isAt("(")) {
      options.addAll(OptionParser.parseUtilityOptions(tokens));
    } else {
      while (!tokens.isAtStatementEnd() && !tokens.isAt("where")) {
        options.add(parseOldOption(tokens));
      }
    }
    return List.copyOf(options);
  }

  private static Option parseOldOption(TokenStream tokens) {
    Position position = tokens.getPosition();
    return switch (tokens.peek().getSyntax()) {
      case "binary", "csv" -> createOption("format", tokens.next().text(), position);
      case "freeze", "header" -> createOption(tokens.next().text(), null, position);
      case "delimiter", "null", "quote", "escape", "encoding" -> {
        String name = tokens.next().text();
        tokens.accept("as");
        yield createOption(name, tokens.parseString(), position);
      }
      default -> {
        tokens.expect("force");
        String name =
            tokens.accept("not", "null")
                ? "force_not_null"
                : tokens.expectEither("quote", "null") ? "force_quote" : "force_null";
        yield tokens.accept("*")
            ? createOption(name, "*", position)
            : new Option(name, null, tokens.parseList(tokens::parseName), position);
      }
    };
  }
}
