package dev.quorate.sql.parser;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Valid statements that cover the grammar, and random mutations of them. */
public final class StatementCorpus {
  private final List<String> statements;
  private final List<List<String>> tokenLists;

  public StatementCorpus() throws IOException {
    try (InputStream input = StatementCorpus.class.getResourceAsStream("/parser/statements.sql")) {
      statements = new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    }
    tokenLists = statements.stream().map(StatementCorpus::splitTokens).toList();
  }

  public List<String> getStatements() {
    return statements;
  }

  /** Returns a statement with one or two tokens deleted, inserted, replaced or swapped. */
  public String mutateTokens(Random random) {
    List<String> tokens = new ArrayList<>(chooseElement(tokenLists, random));
    for (int remaining = 1 + random.nextInt(2); remaining > 0 && !tokens.isEmpty(); remaining--) {
      int index = random.nextInt(tokens.size());
      String other =
          chooseElement(random.nextBoolean() ? tokens : chooseElement(tokenLists, random), random);
      switch (random.nextInt(4)) {
        case 0 -> tokens.remove(index);
        case 1 -> tokens.add(index, other);
        case 2 -> tokens.set(index, other);
        default -> Collections.swap(tokens, index, random.nextInt(tokens.size()));
      }
    }
    return String.join(" ", tokens);
  }

  /** Returns a statement with a few characters replaced, and possibly truncated. */
  public String mutateCharacters(Random random) {
    String alphabet = "'\"\\$&;:.-/*+eEuU09 \n\0()[]\uD83D\u00e5";
    StringBuilder text = new StringBuilder(chooseElement(statements, random));
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      text.setCharAt(
          random.nextInt(text.length()), alphabet.charAt(random.nextInt(alphabet.length())));
    }
    return random.nextBoolean()
        ? text.toString()
        : text.substring(0, random.nextInt(text.length()));
  }

  private static <T> T chooseElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<String> splitTokens(String statement) {
    List<String> tokens = new ArrayList<>();
    Lexer lexer = new Lexer(statement);
    while (lexer.advance() != Token.Kind.END) {
      tokens.add(statement.substring(lexer.getStart(), lexer.getEnd()));
    }
    return tokens;
  }
}
