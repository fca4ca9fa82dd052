package dev.quorate.storage.rows;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All rows whose keys start with one prefix, in key order: the value of a {@link PrefixCache}. */
final class PrefixRows {
  private record Row(byte[] key, byte[] value) {}

  private final int prefixLength;
  private final List<Row> rows = new ArrayList<>();

  /** A row count, and then each key without the prefix, and its value. It is never empty. */
  private int encodedBytes = Character.BYTES;

  PrefixRows(int prefixLength) {
    this.prefixLength = prefixLength;
  }

  /** The prefix is the first {@code prefixLength} bytes of {@code anyKey}. */
  static PrefixRows decode(byte[] anyKey, int prefixLength, byte[] encoded) {
    PrefixRows decoded = new PrefixRows(prefixLength);
    ByteBuffer input = ByteBuffer.wrap(encoded);
    for (int count = input.getChar(); count > 0; count--) {
      byte[] key = Arrays.copyOf(anyKey, prefixLength + input.getChar());
      input.get(key, prefixLength, key.length - prefixLength);
      decoded.rows.add(new Row(key, ByteStringCodec.read(input)));
    }
    decoded.encodedBytes = encoded.length;
    return decoded;
  }

  /** Returns null if the rows are too large for the cache. */
  byte @Nullable [] tryEncode() {
    if (isTooLarge()) {
      return null;
    }
    ByteBuffer output = ByteBuffer.allocate(encodedBytes).putChar((char) rows.size());
    for (Row row : rows) {
      int suffixLength = row.key().length - prefixLength;
      output.putChar((char) suffixLength).put(row.key(), prefixLength, suffixLength);
      ByteStringCodec.write(output, row.value());
    }
    return output.array();
  }

  boolean isTooLarge() {
    return encodedBytes > CacheLog.MAX_ROW_BYTES;
  }

  int getRowCount() {
    return rows.size();
  }

  byte @Nullable [] getValue(byte[] key) {
    int index = findIndex(key);
    return index < 0 ? null : rows.get(index).value();
  }

  /** Puts a row, or with a null {@code value} deletes it. */
  void setValue(byte[] key, byte @Nullable [] value) {
    int index = findIndex(key);
    if (index >= 0) {
      encodedBytes -= getEncodedBytes(rows.remove(index));
    }
    if (value != null) {
      Row row = new Row(key, value);
      rows.add(index < 0 ? -1 - index : index, row);
      encodedBytes += getEncodedBytes(row);
    }
  }

  /** Searches from the end, where most rows are added. The result is that of a binary search. */
  private int findIndex(byte[] key) {
    for (int index = rows.size() - 1; index >= 0; index--) {
      int order = Arrays.compareUnsigned(rows.get(index).key(), key);
      if (order <= 0) {
        return order == 0 ? index : -2 - index;
      }
    }
    return -1;
  }

  private int getEncodedBytes(Row row) {
    return Character.BYTES
        + row.key().length
        - prefixLength
        + ByteStringCodec.getEncodedSize(row.value());
  }

  StoredCursor createCursor(boolean reverse) {
    List<Row> orderedRows = reverse ? rows.reversed() : rows;
    return new StoredCursor() {
      private int index = -1;

      @Override
      public boolean next() {
        return ++index < orderedRows.size();
      }

      @Override
      public byte[] getKey() {
        return orderedRows.get(index).key();
      }

      @Override
      public int getValueLength() {
        return getValue().length;
      }

      @Override
      public byte[] getValue() {
        return orderedRows.get(index).value();
      }

      @Override
      public void close() {}
    };
  }
}
