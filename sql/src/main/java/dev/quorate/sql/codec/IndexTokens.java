package dev.quorate.sql.codec;

import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of one key of an inverted index: 64-bit hashes of array elements, of the paths to the
 * scalars of a document, or of a plain value. They are part of the disk format. A scan tests every
 * row that it finds, so a collision costs only time.
 */
public final class IndexTokens {
  private static final long FNV_OFFSET = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;
  private static final int EXISTENCE_MARK = 0xff;

  private final DataType type;
  private final long seed;

  public IndexTokens(int keyIndex, DataType type) {
    this.type = type;
    seed = addByte(FNV_OFFSET, keyIndex);
  }

  /** Adds the tokens under which a row with {@code value} is indexed. */
  public void addStoredTokens(
      @Nullable Object value, boolean indexesJsonKeys, LongConsumer tokens) {
    addContainedTokens(value, tokens);
    if (indexesJsonKeys && value instanceof Jsonb.ObjectNode object) {
      object.members().keySet().forEach(key -> tokens.accept(getExistenceToken(key)));
    } else if (indexesJsonKeys && value instanceof Jsonb json) {
      for (Jsonb element : json.isScalar() ? List.of(json) : json.getChildren()) {
        if (element instanceof Jsonb.StringNode(String text)) {
          tokens.accept(getExistenceToken(text));
        }
      }
    }
  }

  /** Adds tokens that each value has if it contains or equals {@code value}. */
  public void addContainedTokens(@Nullable Object value, LongConsumer tokens) {
    switch (value) {
      case null -> {}
      case Jsonb json -> addPaths(seed, json, tokens);
      case ArrayValue array ->
          Arrays.stream(array.elements())
              .filter(Objects::nonNull)
              .forEach(element -> tokens.accept(addValue(seed, type.getElementType(), element)));
      default -> tokens.accept(addValue(seed, type, value));
    }
  }

  /** Returns the token of the documents for which {@code document ? key} holds. */
  public long getExistenceToken(String key) {
    return addValue(addByte(seed, EXISTENCE_MARK), Types.TEXT, key);
  }

  /** A path has the keys of objects, and no array index. */
  private static void addPaths(long path, Jsonb json, LongConsumer tokens) {
    switch (json) {
      case Jsonb.ObjectNode object ->
          object
              .members()
              .forEach((key, member) -> addPaths(addValue(path, Types.TEXT, key), member, tokens));
      case Jsonb.ArrayNode array ->
          array.elements().forEach(element -> addPaths(path, element, tokens));
      default -> tokens.accept(addValue(path, Types.JSONB, json));
    }
  }

  private static long addValue(long hash, DataType type, Object value) {
    ByteWriter output = new ByteWriter(32);
    KeyEncoding.write(output, type, value);
    long result = hash;
    for (byte next : output.toByteArray()) {
      result = addByte(result, next & 0xff);
    }
    return result;
  }

  private static long addByte(long hash, int value) {
    return (hash ^ value) * FNV_PRIME;
  }
}
