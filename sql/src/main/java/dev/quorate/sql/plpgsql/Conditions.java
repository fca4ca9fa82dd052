package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Token;
import dev.quorate.sql.type.Resources;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The errors that a handler catches. A code that ends in three zeros stands for its class. */
record Conditions(List<String> codes, boolean hasOthers) {
  /** An aborted transaction, a cancellation and an internal error, unless RAISE imitates them. */
  private static final Set<String> UNHANDLED_CLASSES = Set.of("40", "57", "XX");

  /** A few names have several codes, of which RAISE uses the first. */
  private static final Map<String, List<String>> CODES_BY_NAME =
      Resources.readText(Conditions.class, "conditions.txt")
          .lines()
          .collect(
              Collectors.groupingBy(
                  line -> line.substring(6),
                  Collectors.mapping(line -> line.substring(0, 5), Collectors.toList())));

  private static final Pattern CODE_PATTERN = Pattern.compile("[0-9A-Z]{5}");

  static Conditions parseList(BodyScanner scanner) {
    List<String> codes = new ArrayList<>();
    boolean hasOthers = false;
    do {
      if (scanner.accept("others")) {
        hasOthers = true;
      } else {
        codes.addAll(
            scanner.accept("sqlstate")
                ? List.of(parseCode(scanner))
                : resolveName(scanner.readName()));
      }
    } while (scanner.accept("or"));
    return new Conditions(List.copyOf(codes), hasOthers);
  }

  static String parseCode(BodyScanner scanner) {
    if (scanner.peek().kind() == Token.Kind.STRING && !isCode(scanner.peek().text())) {
      throw scanner.createSyntaxError("invalid SQLSTATE code");
    }
    return scanner.readString();
  }

  static boolean isCode(String text) {
    return CODE_PATTERN.matcher(text).matches();
  }

  static List<String> resolveName(String name) {
    List<String> codes = CODES_BY_NAME.get(name);
    if (codes == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "unrecognized exception condition \"" + name + "\"");
    }
    return codes;
  }

  boolean matches(SqlException error) {
    if (UNHANDLED_CLASSES.contains(error.getState().getCode().substring(0, 2))) {
      return false;
    }
    String actual = error.getCode();
    // OTHERS would silently skip a refused statement that PostgreSQL executes.
    return (hasOthers
            && error.getState() != SqlState.FEATURE_NOT_SUPPORTED
            && !actual.equals(SqlState.QUERY_CANCELED.getCode())
            && !actual.equals(SqlState.ASSERT_FAILURE.getCode()))
        || codes.stream()
            .anyMatch(code -> code.regionMatches(0, actual, 0, code.endsWith("000") ? 2 : 5));
  }
}
