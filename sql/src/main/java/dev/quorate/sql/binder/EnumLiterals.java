package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Lets the enum literals of a prepared statement keep their labels through renames, until one of
 * its tables changes. The statement is kept and forwarded as text, so each literal gets a comment
 * with the digest of those tables and the OIDs of its labels. The node that runs the statement
 * compares the digest, because the session's node can lag behind an acknowledged change.
 *
 * <p>As in {@link LiteralInputs}, the identity of its text tells one literal from another.
 */
public final class EnumLiterals {
  private static final String PREFIX = "/*quorate_labels ";
  private static final Pattern ANNOTATION =
      Pattern.compile(
          Pattern.quote(PREFIX) + "(-?[0-9]{1,19}):([0-9]{1,10}+(?:,[0-9]{1,10}+)*+)\\*/");

  private final IdentityHashMap<String, List<Integer>> annotatedOidsByText =
      new IdentityHashMap<>(0);
  private final IdentityHashMap<String, List<Integer>> parsedOidsByText = new IdentityHashMap<>(0);

  EnumLiterals() {}

  public static String formatAnnotation(long tableDigest, List<Integer> labelOids) {
    return labelOids.stream()
        .map(String::valueOf)
        .collect(Collectors.joining(",", formatPrefix(tableDigest), "*/"));
  }

  private static String formatPrefix(long tableDigest) {
    return PREFIX + tableDigest + ":";
  }

  public static boolean hasAnnotations(String sql) {
    return sql.contains(PREFIX);
  }

  public static boolean hasAnnotations(String sql, long tableDigest) {
    return sql.contains(formatPrefix(tableDigest));
  }

  public static String removeAnnotations(String sql) {
    return hasAnnotations(sql) ? ANNOTATION.matcher(sql).replaceAll("") : sql;
  }

  /**
   * Reads the annotations of {@code sql}; call it before binding {@code tree}.
   *
   * @param offset the index of {@code sql} in the text to which the tree's positions refer
   */
  public void readAnnotations(String sql, int offset, Object tree) {
    Map<Integer, String> oidsByOffset = new HashMap<>();
    for (Matcher matcher = ANNOTATION.matcher(sql); matcher.find(); ) {
      oidsByOffset.put(offset + matcher.end(), matcher.group(2));
    }
    for (Expr.Literal literal : Trees.findAll(tree, Expr.Literal.class)) {
      String oids = oidsByOffset.get(literal.position().offset());
      if (oids != null) {
        annotatedOidsByText.put(
            literal.text(),
            Arrays.stream(oids.split(",", -1)).map(oid -> (int) Long.parseLong(oid)).toList());
      }
    }
  }

  /** Returns the label OIDs of the literals of {@code tree} by position; call it after binding. */
  public Map<Integer, List<Integer>> findLabelOids(Object tree) {
    if (parsedOidsByText.isEmpty()) {
      return Map.of();
    }
    Map<Integer, List<Integer>> oidsByOffset = new HashMap<>();
    for (Expr.Literal literal : Trees.findAll(tree, Expr.Literal.class)) {
      List<Integer> oids = parsedOidsByText.get(literal.text());
      if (oids != null) {
        oidsByOffset.put(literal.position().offset(), oids);
      }
    }
    return oidsByOffset;
  }

  List<Integer> getAnnotatedOids(String text) {
    return annotatedOidsByText.getOrDefault(text, List.of());
  }

  void recordLabels(String text, List<Integer> labelOids) {
    if (!labelOids.isEmpty()) {
      parsedOidsByText.put(text, labelOids);
    }
  }
}
