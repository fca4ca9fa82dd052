package dev.quorate.cluster.admin;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decodes the messages of one {@code pgoutput} stream, without the values that vary between
 * servers.
 */
public final class PgOutputReader {
  /**
   * One change, or the start or the end of a transaction.
   *
   * @param oldRow null if the message has none
   */
  public record Message(
      char type, String table, List<String> oldRow, List<String> newRow, String detail) {}

  private record Relation(String name, String description, List<Integer> keyIndexes) {}

  private final Map<Integer, Relation> relationsByOid = new HashMap<>();
  private final Map<Integer, String> typeNamesByOid = new HashMap<>();
  private long endPosition;

  /** Returns the end position of the last commit. */
  long getEndPosition() {
    return endPosition;
  }

  /**
   * Returns null for the description of a relation or a type, which the messages that use it
   * include.
   */
  Message readMessage(ByteBuffer input) {
    char type = (char) input.get();
    switch (type) {
      case 'B' -> input.position(input.position() + 2 * Long.BYTES + Integer.BYTES);
      case 'C' -> {
        endPosition = input.getLong(input.position() + 1 + Long.BYTES);
        input.position(input.position() + 1 + 3 * Long.BYTES);
      }
      case 'Y' -> {
        typeNamesByOid.put(input.getInt(), readString(input) + "." + readString(input));
        return null;
      }
      case 'R' -> {
        relationsByOid.put(input.getInt(), readRelation(input));
        return null;
      }
      case 'T' -> {
        int count = input.getInt();
        String flags = "flags " + input.get();
        List<String> names = new ArrayList<>();
        for (int index = 0; index < count; index++) {
          names.add(relationsByOid.get(input.getInt()).name());
        }
        return new Message(type, names.stream().sorted().toList().toString(), null, null, flags);
      }
      case 'M' -> {
        String flags = "flags " + input.get();
        input.getLong();
        return new Message(type, readString(input), null, List.of(readValue(input)), flags);
      }
      default -> {
        return readRow(type, input);
      }
    }
    return new Message(type, "", null, null, "");
  }

  /** Returns the values of the replica identity in {@code row} of {@code table}. */
  List<String> getKey(String table, List<String> row) {
    return relationsByOid.values().stream()
        .filter(relation -> relation.name().equals(table))
        .flatMap(relation -> relation.keyIndexes().stream().map(row::get))
        .toList();
  }

  private Message readRow(char type, ByteBuffer input) {
    Relation relation = relationsByOid.get(input.getInt());
    char tupleType = (char) input.get();
    List<String> oldRow = tupleType == 'N' ? null : readTuple(input);
    if (oldRow != null && type == 'U') {
      input.get();
    }
    List<String> newRow = type == 'D' ? null : readTuple(input);
    return new Message(
        type, relation.name(), oldRow, newRow, tupleType + " " + relation.description());
  }

  private Relation readRelation(ByteBuffer input) {
    String name = readString(input) + "." + readString(input);
    StringBuilder description = new StringBuilder("identity " + (char) input.get());
    List<Integer> keyIndexes = new ArrayList<>();
    for (int index = 0, count = input.getShort(); index < count; index++) {
      byte flags = input.get();
      if (flags != 0) {
        keyIndexes.add(index);
      }
      String column = readString(input);
      int typeOid = input.getInt();
      description.append(
          " %s:%d:%s:%d"
              .formatted(
                  column,
                  flags,
                  typeNamesByOid.getOrDefault(typeOid, "" + typeOid),
                  input.getInt()));
    }
    return new Relation(name, description.toString(), keyIndexes);
  }

  private static List<String> readTuple(ByteBuffer input) {
    List<String> values = new ArrayList<>();
    for (int count = input.getShort(); count > 0; count--) {
      values.add(input.get() == 'n' ? null : readValue(input));
    }
    return values;
  }

  /** The character set keeps binary values distinct. */
  private static String readValue(ByteBuffer input) {
    byte[] bytes = new byte[input.getInt()];
    input.get(bytes);
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  private static String readString(ByteBuffer input) {
    StringBuilder text = new StringBuilder();
    for (byte next = input.get(); next != 0; next = input.get()) {
      text.append((char) next);
    }
    return text.toString();
  }
}
