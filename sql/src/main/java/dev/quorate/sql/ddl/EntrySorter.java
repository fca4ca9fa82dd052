package dev.quorate.sql.ddl;

import dev.quorate.sql.executor.Sorter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Types;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts entries by key, and equal keys by line number. Each is packed into one byte string, which
 * sorts correctly because no key is a prefix of another.
 */
final class EntrySorter implements AutoCloseable {
  record Entry(byte[] key, byte[] value, long lineNumber) {}

  private final Sorter sorter;

  EntrySorter(ExecutionContext context) {
    sorter = Sorter.createByFirstColumn(List.of(Types.BYTEA), context);
  }

  void add(byte[] key, byte[] value, long lineNumber) {
    ByteBuffer packed = ByteBuffer.allocate(key.length + Long.BYTES + value.length + Integer.BYTES);
    packed.put(key).putLong(lineNumber).put(value).putInt(key.length);
    sorter.add(new Object[] {packed.array()});
  }

  /** Returns the next entry in order, or null after the last. None may be added afterwards. */
  @Nullable Entry takeEntry() {
    Object[] row = sorter.takeRow();
    if (row == null) {
      return null;
    }
    byte[] packed = (byte[]) row[0];
    int valueEnd = packed.length - Integer.BYTES;
    int keyLength = ByteBuffer.wrap(packed).getInt(valueEnd);
    return new Entry(
        Arrays.copyOf(packed, keyLength),
        Arrays.copyOfRange(packed, keyLength + Long.BYTES, valueEnd),
        ByteBuffer.wrap(packed).getLong(keyLength));
  }

  @Override
  public void close() {
    sorter.close();
  }
}
