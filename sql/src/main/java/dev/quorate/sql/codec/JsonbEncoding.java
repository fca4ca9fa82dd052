package dev.quorate.sql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.JsonText;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.Types;
import java.math.BigDecimal;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of jsonb, in which one member of an object is read without decoding the others.
 *
 * <p>A node is the ordinal of its kind, and then: a field for a scalar; a count and the elements
 * for an array; or, for an object, its byte length, a count, the offset of each member, and the
 * members as a text field and a node each, in key order.
 */
final class JsonbEncoding {
  private static final List<Jsonb.Kind> KINDS = List.of(Jsonb.Kind.values());

  private JsonbEncoding() {}

  static byte[] encode(Jsonb json) {
    ByteWriter output = new ByteWriter(256);
    write(output, json, 0);
    return output.toByteArray();
  }

  /** Reads one node. An object keeps a reference to the bytes of {@code input}. */
  static Jsonb read(ByteReader input) {
    return switch (KINDS.get(input.readUnsignedByte())) {
      case NULL -> new Jsonb.NullNode();
      case STRING -> new Jsonb.StringNode((String) readField(input, Types.TEXT));
      case NUMBER -> new Jsonb.NumberNode((BigDecimal) readField(input, Types.NUMERIC));
      case BOOLEAN -> new Jsonb.BooleanNode((Boolean) readField(input, Types.BOOL));
      case ARRAY -> {
        Jsonb[] elements = new Jsonb[input.readVarint()];
        Arrays.setAll(elements, _ -> read(input));
        yield new Jsonb.ArrayNode(Arrays.asList(elements));
      }
      case OBJECT -> {
        int start = input.position;
        int end = start + (int) input.readSigned(Integer.BYTES);
        StoredMembers members = new StoredMembers(input, start);
        input.position = end;
        yield new Jsonb.ObjectNode(members);
      }
    };
  }

  private static Object readField(ByteReader input, DataType type) {
    return requireNonNull(FieldEncoding.read(input, type));
  }

  private static void write(ByteWriter output, Jsonb json, int depth) {
    if (depth >= JsonText.MAX_DEPTH && !json.isScalar()) {
      throw JsonText.createDepthError();
    }
    output.writeByte(json.getKind().ordinal());
    switch (json) {
      case Jsonb.NullNode _ -> {}
      case Jsonb.StringNode string -> FieldEncoding.write(output, Types.TEXT, string.value());
      case Jsonb.NumberNode number -> FieldEncoding.write(output, Types.NUMERIC, number.value());
      case Jsonb.BooleanNode bool -> FieldEncoding.write(output, Types.BOOL, bool.value());
      case Jsonb.ArrayNode array -> {
        output.writeVarint(array.elements().size());
        array.elements().forEach(element -> write(output, element, depth + 1));
      }
      case Jsonb.ObjectNode object -> writeObject(output, object.members(), depth);
    }
    Texts.checkLength(output.getSize());
  }

  private static void writeObject(ByteWriter output, Map<String, Jsonb> members, int depth) {
    int start = output.getSize();
    output.writeBigEndian(0, Integer.BYTES);
    output.writeVarint(members.size());
    int slot = output.getSize();
    output.writeBytes(new byte[Integer.BYTES * members.size()]);
    for (Map.Entry<String, Jsonb> member : members.entrySet()) {
      output.overwriteInt(slot, output.getSize() - start);
      slot += Integer.BYTES;
      FieldEncoding.write(output, Types.TEXT, member.getKey());
      write(output, member.getValue(), depth + 1);
    }
    output.overwriteInt(start, output.getSize() - start);
  }

  /** A read-only view that decodes a member each time it is accessed. */
  private static final class StoredMembers extends AbstractMap<String, Jsonb> {
    private final byte[] bytes;
    private final int start;
    private final int count;
    private final int firstSlot;

    StoredMembers(ByteReader input, int start) {
      this.bytes = input.bytes;
      this.start = start;
      this.count = input.readVarint();
      this.firstSlot = input.position;
    }

    @Override
    public @Nullable Jsonb get(Object key) {
      byte[] target = ((String) key).getBytes(UTF_8);
      int low = 0;
      int high = count - 1;
      while (low <= high) {
        int middle = (low + high) >>> 1;
        ByteReader input = openMember(middle);
        int length = input.readVarint() - 1;
        int order =
            length != target.length
                ? length - target.length
                : Arrays.compareUnsigned(
                    bytes, input.position, input.position + length, target, 0, length);
        if (order == 0) {
          input.position += length;
          return read(input);
        } else if (order < 0) {
          low = middle + 1;
        } else {
          high = middle - 1;
        }
      }
      return null;
    }

    @Override
    public boolean containsKey(Object key) {
      return get(key) != null;
    }

    @Override
    public Set<Entry<String, Jsonb>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public int size() {
          return count;
        }

        @Override
        public Iterator<Entry<String, Jsonb>> iterator() {
          return IntStream.range(0, count)
              .mapToObj(index -> openMember(index))
              .map(input -> Map.entry((String) readField(input, Types.TEXT), read(input)))
              .iterator();
        }
      };
    }

    private ByteReader openMember(int index) {
      ByteReader input = new ByteReader(bytes, firstSlot + Integer.BYTES * index);
      input.position = start + (int) input.readSigned(Integer.BYTES);
      return input;
    }
  }
}
