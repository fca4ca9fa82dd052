package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DatabaseStatement;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Position;
import java.util.ArrayList;
import java.util.List;

/** The grammar of databases. Each rule parses what follows {@code DATABASE}. */
final class DatabaseParser {
  private DatabaseParser() {}

  static DdlStatement parseCreate(TokenStream tokens) {
    return new DatabaseStatement.Create(tokens.parseName(), parseOptions(tokens));
  }

  static DdlStatement parseDrop(TokenStream tokens) {
    boolean ifExists = tokens.accept("if", "exists");
    String name = tokens.parseName();
    boolean forces = tokens.accept("with") || tokens.isAt("(");
    if (forces) {
      tokens.expect("(", "force", ")");
    }
    return new DatabaseStatement.Drop(name, ifExists, forces);
  }

  /** The value of an option is null for {@code DEFAULT}. */
  static List<Option> parseOptions(TokenStream tokens) {
    tokens.accept("with");
    List<Option> options = new ArrayList<>();
    while (!tokens.isAtStatementEnd()) {
      Position position = tokens.getPosition();
      String option =
          tokens.accept("connection", "limit") ? "connection_limit" : tokens.parseName();
      tokens.accept("=");
      options.add(
          OptionParser.createOption(
              option, tokens.accept("default") ? null : OptionParser.parseValue(tokens), position));
    }
    return List.copyOf(options);
  }
}
