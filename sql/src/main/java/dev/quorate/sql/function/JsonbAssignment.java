package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * {@code SET column[subscript]... = value} on jsonb. Unlike {@code jsonb_set}, it creates the
 * missing containers of the path, and pads an array with nulls.
 */
public final class JsonbAssignment {
  private static final Jsonb JSON_NULL = new Jsonb.NullNode();

  private final List<String> path;
  private final Jsonb value;

  private JsonbAssignment(List<String> path, Jsonb value) {
    this.path = path;
    this.value = value;
  }

  /** {@code operands} are the document, the value and the subscripts; each may be null. */
  public static Jsonb assign(Object[] operands) {
    List<String> path = new ArrayList<>();
    for (int index = 2; index < operands.length; index++) {
      if (operands[index] == null) {
        throw new SqlException(
            SqlState.NULL_VALUE_NOT_ALLOWED, "jsonb subscript in assignment must not be null");
      }
      path.add(operands[index].toString());
    }
    Jsonb document =
        operands[0] instanceof Jsonb json ? json : createContainer(operands[2] instanceof Long);
    Jsonb value = operands[1] instanceof Jsonb json ? json : JSON_NULL;
    JsonbFunctions.checkInsertionLimits(document, path.size(), value);
    return new JsonbAssignment(path, value).assignInNode(document, 0);
  }

  private static Jsonb createContainer(boolean isArray) {
    return isArray ? new Jsonb.ArrayNode(List.of()) : new Jsonb.ObjectNode(Jsonb.createMembers());
  }

  private Jsonb assignInNode(@Nullable Jsonb node, int level) {
    if (level == path.size()) {
      return value;
    }
    String step = path.get(level);
    return switch (node) {
      case null -> {
        Long index = JsonDialect.parseIndex(step);
        yield index == null
            ? assignInNode(createContainer(false), level)
            : assignInArray(List.of(), Math.max(index, 0), level);
      }
      case Jsonb.ObjectNode object -> {
        SortedMap<String, Jsonb> members = object.copyMembers();
        members.put(step, assignInNode(members.get(step), level + 1));
        yield new Jsonb.ObjectNode(members);
      }
      case Jsonb.ArrayNode(List<Jsonb> elements) -> {
        long index = JsonbFunctions.parseArrayStep(step, level);
        yield assignInArray(elements, index < 0 ? index + elements.size() : index, level);
      }
      default ->
          throw FunctionErrors.createInvalidParameter(
              "cannot assign to subscript \"" + step + "\" of a jsonb scalar");
    };
  }

  private Jsonb assignInArray(List<Jsonb> oldElements, long index, int level) {
    if (index < 0) {
      throw FunctionErrors.createInvalidParameter(
          "path element at position " + (level + 1) + " is out of range: " + path.get(level));
    }
    List<Jsonb> elements = new ArrayList<>(oldElements);
    if (index < elements.size()) {
      elements.set((int) index, assignInNode(elements.get((int) index), level + 1));
    } else {
      Jsonb element = assignInNode(null, level + 1);
      Values.checkBytes(index * JSON_NULL.estimateBytes() + element.estimateBytes());
      elements.addAll(Collections.nCopies((int) index - elements.size(), JSON_NULL));
      elements.add(element);
    }
    return new Jsonb.ArrayNode(elements);
  }
}
