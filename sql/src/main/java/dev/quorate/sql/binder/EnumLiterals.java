package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the enum literals of a prepared statement keep their labels through renames. The statement
 * is kept and forwarded as text, so each literal gets an annotation with the OIDs of its labels.
 * That is a comment, which a node of an earlier release ignores.
 *
 * <p>As in {@link LiteralInputs}, the identity of its text tells one literal from another.
 */
public final class EnumLiterals {
  private static final String ANNOTATION_PREFIX = "/*quorate_labels ";
  private static final Pattern ANNOTATION =
      Pattern.compile(Pattern.quote(ANNOTATION_PREFIX) + "([0-9,]+)\\*/");

  private final IdentityHashMap<String, List<String>> annotatedOidsByText =
      new IdentityHashMap<>(0);
  private final IdentityHashMap<String, Object> valuesByText = new IdentityHashMap<>(0);

  EnumLiterals() {}

  public static boolean hasAnnotations(String sql) {
    return sql.contains(ANNOTATION_PREFIX);
  }

  /**
   * Reads the annotations of {@code sql}; call it before binding {@code tree}.
   *
   * @param offset the index of {@code sql} in the text to which the tree's positions refer
   */
  public void readAnnotations(String sql, int offset, Object tree) {
    if (!hasAnnotations(sql)) {
      return;
    }
    Map<Integer, String> oidsByOffset = new HashMap<>();
    for (Matcher matcher = ANNOTATION.matcher(sql); matcher.find(); ) {
      oidsByOffset.put(offset + matcher.end(), matcher.group(1));
    }
    for (Expr.Literal literal : Trees.findAll(tree, Expr.Literal.class)) {
      String oids = oidsByOffset.get(literal.position().offset());
      if (oids != null) {
        annotatedOidsByText.put(literal.text(), List.of(oids.split(",", -1)));
      }
    }
  }

  /** Returns the annotations of the literals of {@code tree} by position; call it after binding. */
  public Map<Integer, String> createAnnotations(Object tree) {
    if (valuesByText.isEmpty()) {
      return Map.of();
    }
    Map<Integer, String> annotationsByOffset = new HashMap<>();
    for (Expr.Literal literal : Trees.findAll(tree, Expr.Literal.class)) {
      String oids =
          streamElements(valuesByText.get(literal.text()))
              .map(label -> formatOid((EnumLabel) label))
              .collect(Collectors.joining(","));
      if (!oids.isEmpty()) {
        annotationsByOffset.put(literal.position().offset(), ANNOTATION_PREFIX + oids + "*/");
      }
    }
    return annotationsByOffset;
  }

  /**
   * Returns {@code text} with the present names of its annotated labels, or unchanged if those are
   * not labels of {@code type}.
   */
  String renameLabels(String text, DataType type, TypeContext context) {
    List<String> oids = annotatedOidsByText.isEmpty() ? null : annotatedOidsByText.get(text);
    if (oids == null) {
      return text;
    }
    Map<String, String> namesByOid =
        getScalarType(type).getEnumLabels().stream()
            .collect(Collectors.toMap(EnumLiterals::formatOid, EnumLabel::name));
    if (!namesByOid.keySet().containsAll(oids)) {
      return text;
    }
    Iterator<String> names = oids.stream().map(namesByOid::get).iterator();
    if (!type.isArray()) {
      return names.next();
    }
    DataType textArrayType = Types.TEXT.getArrayType();
    ArrayValue oldNames = (ArrayValue) textArrayType.parseText(text, context);
    return textArrayType.formatText(
        oldNames.mapElements(oldName -> names.hasNext() ? names.next() : oldName), context);
  }

  void recordValue(String text, DataType type, @Nullable Object value) {
    if (value != null && getScalarType(type).getCategory() == TypeCategory.ENUM) {
      valuesByText.put(text, value);
    }
  }

  private static Stream<Object> streamElements(@Nullable Object value) {
    return value instanceof ArrayValue array
        ? Arrays.stream(array.elements()).filter(Objects::nonNull)
        : Stream.ofNullable(value);
  }

  private static DataType getScalarType(DataType type) {
    return type.isArray() ? type.getElementType() : type;
  }

  private static String formatOid(EnumLabel label) {
    return Integer.toString(label.oid());
  }
}
