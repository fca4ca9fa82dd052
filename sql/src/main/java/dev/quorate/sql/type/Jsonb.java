package dev.quorate.sql.type;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A jsonb value: an immutable tree, ordered as PostgreSQL orders jsonb. */
public sealed interface Jsonb extends Comparable<Jsonb> {
  /** The kinds of node, in sort order. */
  enum Kind {
    NULL,
    STRING,
    NUMBER,
    BOOLEAN,
    ARRAY,
    OBJECT
  }

  /** JSON null. */
  record NullNode() implements Jsonb {}

  /** A string. */
  record StringNode(String value) implements Jsonb {}

  /** A number, with the limits and the scale of a numeric. */
  record NumberNode(BigDecimal value) implements Jsonb {}

  /** A boolean. */
  record BooleanNode(boolean value) implements Jsonb {}

  /** An array. */
  record ArrayNode(List<Jsonb> elements) implements Jsonb {}

  /** An object. {@code members} iterates in the order of {@link #createMembers}. */
  record ObjectNode(Map<String, Jsonb> members) implements Jsonb {
    /** Returns a modifiable copy of the members. */
    public SortedMap<String, Jsonb> copyMembers() {
      SortedMap<String, Jsonb> copy = createMembers();
      copy.putAll(members);
      return copy;
    }
  }

  /** Returns an empty map in jsonb key order: shorter in UTF-8 first, then by code point. */
  static SortedMap<String, Jsonb> createMembers() {
    return new TreeMap<>(Jsonb::compareKeys);
  }

  default Kind getKind() {
    return switch (this) {
      case NullNode _ -> Kind.NULL;
      case StringNode _ -> Kind.STRING;
      case NumberNode _ -> Kind.NUMBER;
      case BooleanNode _ -> Kind.BOOLEAN;
      case ArrayNode _ -> Kind.ARRAY;
      case ObjectNode _ -> Kind.OBJECT;
    };
  }

  default boolean isScalar() {
    return !(this instanceof ArrayNode || this instanceof ObjectNode);
  }

  /** Returns the elements of an array or the values of an object; empty for a scalar. */
  default Collection<Jsonb> getChildren() {
    return this instanceof ArrayNode array
        ? array.elements()
        : this instanceof ObjectNode object ? object.members().values() : List.of();
  }

  @Override
  default int compareTo(Jsonb other) {
    // PostgreSQL sorts an empty top-level array before every scalar.
    boolean isEmptyArray = getKind() == Kind.ARRAY && getChildren().isEmpty();
    boolean isOtherEmptyArray = other.getKind() == Kind.ARRAY && other.getChildren().isEmpty();
    return isEmptyArray || isOtherEmptyArray
        ? Boolean.compare(isOtherEmptyArray, isEmptyArray)
        : compareNodes(this, other);
  }

  /** Returns a hash code that is equal for values that compare equal. */
  default int hash() {
    int hash =
        switch (this) {
          case NumberNode number -> Numerics.stripZeros(number.value()).hashCode();
          case ArrayNode _ -> 1;
          case ObjectNode object -> object.members().keySet().hashCode();
          default -> hashCode();
        };
    for (Jsonb child : getChildren()) {
      hash = 31 * hash + child.hash();
    }
    return hash;
  }

  default long estimateBytes() {
    long bytes = estimateBytesWithoutChildren();
    for (Jsonb child : getChildren()) {
      bytes += child.estimateBytes();
    }
    return bytes;
  }

  default long estimateBytesWithoutChildren() {
    return switch (this) {
      case StringNode string -> 16 + Values.estimateBytes(string.value());
      case NumberNode number -> Values.estimateBytes(number.value());
      case ObjectNode object -> 64 + 96L * object.members().size();
      default -> 64 + 4L * getChildren().size();
    };
  }

  private static int compareKeys(String left, String right) {
    // A character has at most three bytes, so a far longer key need not be measured each time.
    boolean isFarApart = left.length() / 3 > right.length() || right.length() / 3 > left.length();
    int order =
        isFarApart
            ? left.length() - right.length()
            : Texts.countUtf8Bytes(left) - Texts.countUtf8Bytes(right);
    return order != 0 ? order : Values.compareText(left, right);
  }

  private static int compareNodes(Jsonb left, Jsonb right) {
    int order = left.getKind().compareTo(right.getKind());
    if (order == 0) {
      order = left.getChildren().size() - right.getChildren().size();
    }
    if (order != 0) {
      return order;
    }
    return switch (left) {
      case NullNode _ -> 0;
      case StringNode string -> Values.compareText(string.value(), ((StringNode) right).value());
      case NumberNode number -> number.value().compareTo(((NumberNode) right).value());
      case BooleanNode bool -> Boolean.compare(bool.value(), ((BooleanNode) right).value());
      case ArrayNode array ->
          Arrays.compare(
              array.elements().toArray(Jsonb[]::new),
              right.getChildren().toArray(Jsonb[]::new),
              Jsonb::compareNodes);
      case ObjectNode object -> compareMembers(object, (ObjectNode) right);
    };
  }

  private static int compareMembers(ObjectNode left, ObjectNode right) {
    Iterator<Map.Entry<String, Jsonb>> rightMembers = right.members().entrySet().iterator();
    for (Map.Entry<String, Jsonb> leftMember : left.members().entrySet()) {
      Map.Entry<String, Jsonb> rightMember = rightMembers.next();
      int order = Values.compareText(leftMember.getKey(), rightMember.getKey());
      if (order == 0) {
        order = compareNodes(leftMember.getValue(), rightMember.getValue());
      }
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
