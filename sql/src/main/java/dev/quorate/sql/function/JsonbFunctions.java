package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.JsonText;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Containment, existence and modification, which only jsonb has. */
final class JsonbFunctions {
  /** What to do at the end of a path. */
  private enum Edit {
    DELETE,
    REPLACE,
    REPLACE_OR_CREATE,
    INSERT_BEFORE,
    INSERT_AFTER
  }

  private JsonbFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    registry
        .define("@>(jsonb, jsonb) bool")
        .asBinary(
            (context, outer, inner) -> containsDocument(context, (Jsonb) outer, (Jsonb) inner));
    registry
        .define("<@(jsonb, jsonb) bool")
        .asBinary(
            (context, inner, outer) -> containsDocument(context, (Jsonb) outer, (Jsonb) inner));
    registry.defineAlias("jsonb_contains", "@>(jsonb,jsonb)");
    registry.defineAlias("jsonb_contained", "<@(jsonb,jsonb)");
    // JDBC applications use the function names, because ? is their parameter marker.
    for (List<String> names :
        List.of(
            List.of("?", "?|", "?&"),
            List.of("jsonb_exists", "jsonb_exists_any", "jsonb_exists_all"))) {
      registry
          .define(names.get(0) + "(jsonb, text) bool")
          .as((Jsonb json, String key) -> getKeys(json).contains(key));
      registry
          .define(names.get(1) + "(jsonb, text[]) bool")
          .as((Jsonb json, ArrayValue keys) ->
              toSet(keys).stream().anyMatch(getKeys(json)::contains));
      registry
          .define(names.get(2) + "(jsonb, text[]) bool")
          .as((Jsonb json, ArrayValue keys) -> getKeys(json).containsAll(toSet(keys)));
    }
    registry.define("jsonb_pretty(jsonb) text").as(JsonText::formatIndented);
    registerModifications(registry);
  }

  private static void registerModifications(FunctionRegistry.Builder registry) {
    registry.define("||(jsonb, jsonb) jsonb").as(JsonbFunctions::concatenate);
    registry.define("jsonb_concat(jsonb, jsonb) jsonb").as(JsonbFunctions::concatenate);
    registry
        .define("-(jsonb, text) jsonb")
        .as((Jsonb json, String key) -> deleteKeys(json, Set.of(key)));
    registry
        .define("-(jsonb, text[]) jsonb")
        .as((Jsonb json, ArrayValue keys) -> deleteKeys(json, toSet(keys)));
    registry
        .define("-(jsonb, int4) jsonb")
        .as((Jsonb json, Long index) -> {
          if (json instanceof Jsonb.ObjectNode) {
            throw FunctionErrors.createInvalidParameter(
                "cannot delete from object using integer index");
          }
          return edit(json, ArrayValue.of(List.of(index.toString())), Edit.DELETE, json);
        });
    registry
        .define("#-(jsonb, text[]) jsonb")
        .as((Jsonb json, ArrayValue path) -> edit(json, path, Edit.DELETE, json));
    registry.defineAlias("jsonb_delete_path", "#-(jsonb,_text)");
    registry
        .define(
            "jsonb_set(jsonb_in jsonb, path text[], replacement jsonb, create_if_missing bool = true) jsonb")
        .asNary((_, arguments) ->
            edit(
                (Jsonb) arguments[0],
                (ArrayValue) arguments[1],
                (Boolean) arguments[3] ? Edit.REPLACE_OR_CREATE : Edit.REPLACE,
                (Jsonb) arguments[2]));
    registry
        .define(
            "jsonb_set_lax(jsonb_in jsonb, path text[], replacement jsonb, create_if_missing bool = true, null_value_treatment text = use_json_null) jsonb")
        .acceptNulls()
        .asNary((_, arguments) -> setNullable(arguments));
    registry
        .define(
            "jsonb_insert(jsonb_in jsonb, path text[], replacement jsonb, insert_after bool = false) jsonb")
        .asNary((_, arguments) ->
            edit(
                (Jsonb) arguments[0],
                (ArrayValue) arguments[1],
                (Boolean) arguments[3] ? Edit.INSERT_AFTER : Edit.INSERT_BEFORE,
                (Jsonb) arguments[2]));
  }

  private static @Nullable Jsonb setNullable(Object[] arguments) {
    if (!(arguments[0] instanceof Jsonb json
        && arguments[1] instanceof ArrayValue path
        && arguments[3] instanceof Boolean createsMissing)) {
      return null;
    }
    Edit edit = createsMissing ? Edit.REPLACE_OR_CREATE : Edit.REPLACE;
    if (arguments[2] instanceof Jsonb value && arguments[4] != null) {
      return edit(json, path, edit, value);
    }
    return switch (String.valueOf(arguments[4])) {
      case "use_json_null" -> edit(json, path, edit, JsonText.parse("null"));
      case "delete_key" -> edit(json, path, Edit.DELETE, json);
      case "return_target" -> json;
      case "raise_exception" ->
          throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "JSON value must not be null");
      default ->
          throw FunctionErrors.createInvalidParameter(
              "null_value_treatment must be delete_key, return_target, use_json_null or raise_exception");
    };
  }

  /** At the top level alone, an array contains a scalar that is one of its elements. */
  private static boolean containsDocument(FunctionContext context, Jsonb outer, Jsonb inner) {
    return contains(
        context,
        outer,
        outer instanceof Jsonb.ArrayNode && inner.isScalar()
            ? new Jsonb.ArrayNode(List.of(inner))
            : inner);
  }

  private static boolean contains(FunctionContext context, @Nullable Jsonb outer, Jsonb inner) {
    if (outer == null || outer.getKind() != inner.getKind()) {
      return false;
    }
    if (inner instanceof Jsonb.ObjectNode object) {
      return object.members().entrySet().stream()
          .allMatch(member ->
              contains(
                  context,
                  ((Jsonb.ObjectNode) outer).members().get(member.getKey()),
                  member.getValue()));
    }
    return inner.isScalar()
        ? outer.compareTo(inner) == 0
        : inner.getChildren().stream()
            .allMatch(element -> {
              context.chargeWork(outer.getChildren().size() / 16);
              return outer.getChildren().stream()
                  .anyMatch(candidate -> contains(context, candidate, element));
            });
  }

  /** Returns the keys of an object, the strings of an array, or a string itself. */
  private static Set<String> getKeys(Jsonb json) {
    if (json instanceof Jsonb.ObjectNode object) {
      return object.members().keySet();
    }
    return toElements(json).stream()
        .filter(Jsonb.StringNode.class::isInstance)
        .map(element -> ((Jsonb.StringNode) element).value())
        .collect(Collectors.toSet());
  }

  private static Set<String> toSet(ArrayValue keys) {
    return Arrays.stream(keys.elements())
        .filter(Objects::nonNull)
        .map(String.class::cast)
        .collect(Collectors.toSet());
  }

  private static List<Jsonb> toElements(Jsonb json) {
    return json instanceof Jsonb.ArrayNode array ? array.elements() : List.of(json);
  }

  private static Jsonb concatenate(Jsonb left, Jsonb right) {
    Values.checkBytes(left.estimateBytes() + right.estimateBytes());
    if (left instanceof Jsonb.ObjectNode first && right instanceof Jsonb.ObjectNode second) {
      SortedMap<String, Jsonb> members = first.copyMembers();
      members.putAll(second.members());
      return new Jsonb.ObjectNode(members);
    }
    return new Jsonb.ArrayNode(
        Stream.concat(toElements(left).stream(), toElements(right).stream()).toList());
  }

  private static Jsonb deleteKeys(Jsonb json, Set<String> keys) {
    if (requireContainer(json) instanceof Jsonb.ObjectNode object) {
      SortedMap<String, Jsonb> members = object.copyMembers();
      members.keySet().removeAll(keys);
      return new Jsonb.ObjectNode(members);
    }
    return new Jsonb.ArrayNode(
        json.getChildren().stream()
            .filter(element ->
                !(element instanceof Jsonb.StringNode string && keys.contains(string.value())))
            .toList());
  }

  private static Jsonb edit(Jsonb json, ArrayValue path, Edit edit, Jsonb value) {
    if (path.getDimensionCount() > 1) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    if (requireContainer(json).getChildren().isEmpty()
        && (edit == Edit.DELETE || edit == Edit.REPLACE)) {
      return json;
    }
    if (edit != Edit.DELETE) {
      checkInsertionLimits(json, path.elements().length, value);
    }
    return path.isEmpty() ? json : editNode(json, path.elements(), 0, edit, value);
  }

  static void checkInsertionLimits(Jsonb json, int pathLength, Jsonb value) {
    Values.checkBytes(json.estimateBytes() + value.estimateBytes());
    if (pathLength + measureDepth(value) > JsonText.MAX_DEPTH) {
      throw JsonText.createDepthError();
    }
  }

  static long parseArrayStep(String step, int level) {
    Long index = JsonDialect.parseIndex(step);
    if (index == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "path element at position %d is not an integer: \"%s\"".formatted(level + 1, step));
    }
    return index;
  }

  private static int measureDepth(Jsonb json) {
    int depth = 0;
    for (Jsonb child : json.getChildren()) {
      depth = Math.max(depth, measureDepth(child));
    }
    return json.isScalar() ? 0 : depth + 1;
  }

  private static Jsonb editNode(Jsonb json, Object[] path, int level, Edit edit, Jsonb value) {
    if (path[level] == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "path element at position " + (level + 1) + " is null");
    }
    return switch (json) {
      case Jsonb.ObjectNode object -> editObject(object.copyMembers(), path, level, edit, value);
      case Jsonb.ArrayNode array ->
          editArray(new ArrayList<>(array.elements()), path, level, edit, value);
      default -> json;
    };
  }

  private static Jsonb editObject(
      SortedMap<String, Jsonb> members, Object[] path, int level, Edit edit, Jsonb value) {
    String key = (String) path[level];
    if (level + 1 < path.length) {
      members.computeIfPresent(key, (_, member) -> editNode(member, path, level + 1, edit, value));
    } else {
      switch (edit) {
        case DELETE -> members.remove(key);
        case REPLACE -> members.replace(key, value);
        case REPLACE_OR_CREATE -> members.put(key, value);
        case INSERT_BEFORE, INSERT_AFTER -> {
          if (members.put(key, value) != null) {
            throw FunctionErrors.createInvalidParameter("cannot replace existing key");
          }
        }
      }
    }
    return new Jsonb.ObjectNode(members);
  }

  private static Jsonb editArray(
      List<Jsonb> elements, Object[] path, int level, Edit edit, Jsonb value) {
    long step = parseArrayStep((String) path[level], level);
    int index = (int) (step < 0 ? step + elements.size() : step);
    boolean isLast = level + 1 == path.length;
    if (index < 0 || index >= elements.size()) {
      if (isLast && edit != Edit.DELETE && edit != Edit.REPLACE) {
        elements.add(index < 0 ? 0 : elements.size(), value);
      }
    } else if (!isLast) {
      elements.set(index, editNode(elements.get(index), path, level + 1, edit, value));
    } else {
      switch (edit) {
        case DELETE -> elements.remove(index);
        case REPLACE, REPLACE_OR_CREATE -> elements.set(index, value);
        case INSERT_BEFORE -> elements.add(index, value);
        case INSERT_AFTER -> elements.add(index + 1, value);
      }
    }
    return new Jsonb.ArrayNode(elements);
  }

  private static Jsonb requireContainer(Jsonb json) {
    if (json.isScalar()) {
      throw FunctionErrors.createInvalidParameter("cannot modify a jsonb scalar");
    }
    return json;
  }
}
