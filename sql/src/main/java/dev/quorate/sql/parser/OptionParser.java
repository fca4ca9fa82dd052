package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.SequenceOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the generic option lists of utility statements, and the options of sequences. */
final class OptionParser {
  private OptionParser() {}

  static Option createOption(String name, @Nullable String value, Position position) {
    return new Option(name, value, List.of(), position);
  }

  /** Parses a word, a string or a number. */
  static String parseValue(TokenStream tokens) {
    if (tokens.isAt("true") || tokens.isAt("false") || tokens.isAt("on")) {
      return tokens.next().text();
    }
    return tokens.peek().isLabel() || tokens.isAt(Token.Kind.STRING)
        ? tokens.parseWordOrString()
        : tokens.parseSignedNumber();
  }

  /** Parses {@code (name [value], ...)}. */
  static List<Option> parseUtilityOptions(TokenStream tokens) {
    return tokens.parseParenthesizedList(() -> {
      Position position = tokens.getPosition();
      String name =
          tokens.accept("analyze") || tokens.accept("analyse")
              ? "analyze"
              : parseOptionName(tokens);
      if (tokens.isAt("(")) {
        return new Option(
            name, null, tokens.parseParenthesizedList(tokens::parseWordOrString), position);
      }
      if (tokens.isAt(",") || tokens.isAt(")")) {
        return createOption(name, null, position);
      }
      return createOption(name, tokens.accept("*") ? "*" : parseValue(tokens), position);
    });
  }

  /** Parses {@code (name [= value], ...)}. */
  static List<Option> parseStorageOptions(TokenStream tokens) {
    return tokens.parseParenthesizedList(() -> {
      Position position = tokens.getPosition();
      String name = tokens.parseLabel();
      if (tokens.accept(".")) {
        name += "." + tokens.parseLabel();
      }
      return createOption(name, tokens.accept("=") ? parseValue(tokens) : null, position);
    });
  }

  /** Parses an optional {@code WITH (...)}. */
  static List<Option> parseWithOptions(TokenStream tokens) {
    if (!tokens.isAt("with", "(")) {
      return List.of();
    }
    tokens.next();
    return parseStorageOptions(tokens);
  }

  /** Parses options up to a closing parenthesis or the end of the statement. */
  static List<SequenceOption> parseSequenceOptions(TokenStream tokens) {
    List<SequenceOption> options = new ArrayList<>();
    Set<Class<?>> kinds = new HashSet<>();
    while (!tokens.isAtStatementEnd() && !tokens.isAt(")")) {
      SequenceOption option = parseSequenceOption(tokens);
      if (!kinds.add(option.getClass())) {
        throw tokens.createSyntaxError("conflicting or redundant options");
      }
      options.add(option);
    }
    return List.copyOf(options);
  }

  static SequenceOption parseSequenceOption(TokenStream tokens) {
    if (tokens.accept("as")) {
      return new SequenceOption.AsType(TypeParser.parseType(tokens));
    }
    if (tokens.accept("increment")) {
      tokens.accept("by");
      return new SequenceOption.Increment(tokens.parseSignedLong());
    }
    if (tokens.accept("start")) {
      tokens.accept("with");
      return new SequenceOption.Start(tokens.parseSignedLong());
    }
    if (tokens.accept("restart")) {
      boolean hasValue =
          tokens.accept("with") || tokens.peek().isNumber() || tokens.isAt("-") || tokens.isAt("+");
      return new SequenceOption.Restart(hasValue ? tokens.parseSignedLong() : null);
    }
    if (tokens.accept("cache")) {
      return new SequenceOption.Cache(tokens.parseSignedLong());
    }
    if (tokens.accept("owned", "by")) {
      return parseOwner(tokens);
    }
    if (tokens.accept("sequence", "name")) {
      return new SequenceOption.SequenceName(tokens.parseQualifiedName());
    }
    boolean enabled = !tokens.accept("no");
    if (tokens.accept("cycle")) {
      return new SequenceOption.Cycle(enabled);
    }
    boolean isMinimum = tokens.expectEither("minvalue", "maxvalue");
    Long limit = enabled ? tokens.parseSignedLong() : null;
    return isMinimum ? new SequenceOption.MinValue(limit) : new SequenceOption.MaxValue(limit);
  }

  private static String parseOptionName(TokenStream tokens) {
    // COPY has an option called NULL.
    tokens.require(tokens.peek().isName() || tokens.peek().isFunctionName() || tokens.isAt("null"));
    return tokens.parseLabel();
  }

  private static SequenceOption parseOwner(TokenStream tokens) {
    if (tokens.accept("none")) {
      return new SequenceOption.OwnedByNone();
    }
    Position position = tokens.getPosition();
    List<String> names = tokens.parseDottedNames();
    String column = names.removeLast();
    if (names.isEmpty()) {
      throw tokens.createSyntaxError("invalid OWNED BY option");
    }
    return new SequenceOption.OwnedBy(Identifiers.toQualifiedName(names, position), column);
  }
}
