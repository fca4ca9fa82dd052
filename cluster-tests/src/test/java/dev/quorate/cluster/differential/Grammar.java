package dev.quorate.cluster.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates SQL from a grammar file. Each line is {@code symbol := a ; b}, which lists terminal
 * alternatives, or {@code symbol -> a ; b}, which lists those used while depth remains.
 *
 * <p>In an alternative, <code>&lt;symbol&gt;</code> expands a symbol and <code>&lt;0..9&gt;</code>
 * is a random integer. <code>&lt;symbol:xy&gt;</code> expands it with the table aliases x and y in
 * scope, and <code>@.</code> is one of the aliases in scope.
 */
final class Grammar {
  private static final Pattern RULE = Pattern.compile("(\\w+) (:=|->) (.*)");
  private static final Pattern PLACEHOLDER =
      Pattern.compile("<([a-z]\\w*)(?::([a-z]+))?>|<(-?\\d+)\\.\\.(\\d+)>|@\\.");

  private final Map<String, List<String>> terminals = new HashMap<>();
  private final Map<String, List<String>> productions = new HashMap<>();

  Grammar(String resourceName) throws IOException {
    try (InputStream input = Grammar.class.getResourceAsStream(resourceName)) {
      for (String line :
          new String(input.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> !line.isBlank() && !line.startsWith("#"))
              .toList()) {
        Matcher rule = RULE.matcher(line);
        assertThat(rule.matches()).as(line).isTrue();
        (rule.group(2).equals(":=") ? terminals : productions)
            .computeIfAbsent(rule.group(1), _ -> new ArrayList<>())
            .addAll(List.of(rule.group(3).split(" ; ")));
      }
    }
  }

  /** Expands {@code template}, nesting productions at most {@code depth} deep. */
  String generate(String template, int depth, RandomGenerator random) {
    return expand(template, "x", depth, true, random);
  }

  private String expand(
      String template, String aliases, int depth, boolean isRoot, RandomGenerator random) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(match -> {
          String symbol = match.group(1);
          if (symbol == null) {
            return match.group(3) == null
                ? aliases.charAt(random.nextInt(aliases.length())) + "."
                : Integer.toString(
                    random.nextInt(
                        Integer.parseInt(match.group(3)), Integer.parseInt(match.group(4)) + 1));
          }
          boolean hasTerminals = terminals.containsKey(symbol);
          boolean isTerminal =
              hasTerminals
                  && (depth <= 0
                      || !productions.containsKey(symbol)
                      || (!isRoot && random.nextInt(3) == 0));
          List<String> alternatives =
              requireNonNull((isTerminal ? terminals : productions).get(symbol), symbol);
          // A symbol without terminals only selects among other symbols, so it uses no depth.
          String text =
              expand(
                  alternatives.get(random.nextInt(alternatives.size())),
                  match.group(2) == null ? aliases : match.group(2),
                  isTerminal ? 0 : hasTerminals ? depth - 1 : depth,
                  isRoot && !hasTerminals,
                  random);
          return Matcher.quoteReplacement(hasTerminals && !isTerminal ? "(" + text + ")" : text);
        });
  }
}
