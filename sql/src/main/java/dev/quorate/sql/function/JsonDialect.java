package dev.quorate.sql.function;

import dev.quorate.sql.type.JsonText;
import dev.quorate.sql.type.Jsonb;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The primitives on which json and jsonb differ: a json value is its text, and a jsonb value is a
 * tree. The functions that both types have are written once against them.
 */
enum JsonDialect {
  JSON("json") {
    @Override
    Jsonb.Kind getKind(Object json) {
      return JsonText.getKind((String) json);
    }

    @Override
    List<Child> listChildren(Object json) {
      return JsonText.listChildren((String) json).stream()
          .map(child -> new Child(child.key(), child.text()))
          .toList();
    }

    @Override
    Object fromJsonText(String text) {
      return text;
    }
  },
  JSONB("jsonb") {
    @Override
    Jsonb.Kind getKind(Object json) {
      return ((Jsonb) json).getKind();
    }

    @Override
    List<Child> listChildren(Object json) {
      return json instanceof Jsonb.ObjectNode object
          ? object.members().entrySet().stream()
              .map(member -> new Child(member.getKey(), member.getValue()))
              .toList()
          : ((Jsonb) json).getChildren().stream().map(element -> new Child(null, element)).toList();
    }

    @Override
    Object fromJsonText(String text) {
      return JsonText.parse(text);
    }
  };

  /** A member of an object, or an element of an array with a null {@code key}. */
  record Child(@Nullable String key, Object value) {}

  final String typeName;

  JsonDialect(String typeName) {
    this.typeName = typeName;
  }

  abstract Jsonb.Kind getKind(Object json);

  /** Returns the children of an array or object. */
  abstract List<Child> listChildren(Object json);

  /** Converts valid JSON text to a value of this type. */
  abstract Object fromJsonText(String text);

  /** Returns the value of the last member named {@code key}, or null. */
  @Nullable Object findMember(Object json, String key) {
    if (json instanceof Jsonb.ObjectNode object) {
      return object.members().get(key);
    }
    return getKind(json) != Jsonb.Kind.OBJECT
        ? null
        : listChildren(json).reversed().stream()
            .filter(child -> key.equals(child.key()))
            .map(Child::value)
            .findFirst()
            .orElse(null);
  }

  /** Returns the element at {@code index}, which counts from the end if negative, or null. */
  @Nullable Object findElement(Object json, long index) {
    if (getKind(json) != Jsonb.Kind.ARRAY) {
      return null;
    }
    List<?> elements =
        json instanceof Jsonb.ArrayNode array
            ? array.elements()
            : listChildren(json).stream().map(Child::value).toList();
    long position = index < 0 ? elements.size() + index : index;
    return position < 0 || position >= elements.size() ? null : elements.get((int) position);
  }

  /** Follows {@code path}, whose steps are strings, and returns null if one leads nowhere. */
  @Nullable Object findPath(FunctionContext context, Object json, Object[] path) {
    Object current = json;
    for (Object step : path) {
      if (step == null || current == null) {
        return null;
      }
      WorkAccounting.chargeSize(context, current);
      Long index = getKind(current) == Jsonb.Kind.ARRAY ? parseIndex((String) step) : null;
      current = index != null ? findElement(current, index) : findMember(current, (String) step);
    }
    return current;
  }

  /** Returns a string without its quotes, SQL null for JSON null, and otherwise the JSON text. */
  @Nullable String toText(@Nullable Object json) {
    return json == null
        ? null
        : switch (getKind(json)) {
          case NULL -> null;
          case STRING ->
              ((Jsonb.StringNode) (json instanceof String text ? JsonText.parse(text) : json))
                  .value();
          default -> json instanceof Jsonb tree ? JsonText.format(tree) : (String) json;
        };
  }

  /** Returns the array index that a path {@code step} denotes, or null if it is not an integer. */
  static @Nullable Long parseIndex(String step) {
    try {
      return (long) Integer.parseInt(step.stripLeading());
    } catch (NumberFormatException e) {
      return null;
    }
  }
}
