package dev.quorate.sql.table;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.type.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The hash by which PostgreSQL on a little-endian machine assigns rows to hash partitions: Bob
 * Jenkins's lookup3 with a fixed seed. A dump loads each partition by itself, so both must agree.
 * Stored rows depend on these results.
 */
public final class PartitionHash {
  private static final long SEED = 0x7A5B22367996DCFDL;
  private static final long COMBINING_CONSTANT = 0x49a0f4dd15e5a8e3L;
  private static final int INITIAL_STATE = 0x9e3779b9 + 3923095;
  private static final int BLOCK_BYTES = 12;
  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};
  private static final int NUMERIC_HEADER_BYTES = 8;

  private static final Set<String> INTEGER_TYPES =
      Set.of("int2", "int4", "int8", "oid", "time", "timestamp", "timestamptz");
  private static final Set<String> BYTE_TYPES = Set.of("text", "varchar", "name", "bytea", "uuid");
  private static final Set<String> OTHER_TYPES = Set.of("bool", "date", "bpchar", "numeric");

  private PartitionHash() {}

  public static boolean isSupported(DataType type) {
    return type.getOid() < Catalog.FIRST_USER_OID
        && Stream.of(INTEGER_TYPES, BYTE_TYPES, OTHER_TYPES)
            .anyMatch(names -> names.contains(type.getName()));
  }

  public static long hashKey(List<DataType> types, Object[] values) {
    long hash = 0;
    for (int index = 0; index < types.size(); index++) {
      if (values[index] != null) {
        hash ^=
            hashValue(types.get(index), values[index])
                + COMBINING_CONSTANT
                + (hash << 54)
                + (hash >>> 7);
      }
    }
    return hash;
  }

  private static long hashValue(DataType type, Object value) {
    if (INTEGER_TYPES.contains(type.getName())) {
      return hashInteger((Long) value);
    }
    byte[] binary = type.formatBinary(value);
    return switch (type.getName()) {
      case "bool" -> hashInteger(binary[0]);
      case "date" -> hashInteger(ByteBuffer.wrap(binary).getInt());
      case "numeric" -> hashNumeric(ByteBuffer.wrap(binary));
      case "bpchar" -> {
        int length = binary.length;
        while (length > 0 && binary[length - 1] == ' ') {
          length--;
        }
        yield hashBytes(Arrays.copyOf(binary, length));
      }
      default -> hashBytes(binary);
    };
  }

  /** Equal integers of different widths have one hash. */
  private static long hashInteger(long value) {
    int high = (int) (value >>> Integer.SIZE);
    return hashBytes(
        ByteBuffer.allocate(Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt((int) value ^ (value >= 0 ? high : ~high))
            .array());
  }

  /** {@code binary} has the digit count, the weight, the sign, the scale and base-10,000 digits. */
  private static long hashNumeric(ByteBuffer binary) {
    boolean isSpecial = (binary.getShort(4) & 0x8000) != 0;
    int end = binary.limit();
    while (end > NUMERIC_HEADER_BYTES && binary.getShort(end - Short.BYTES) == 0) {
      end -= Short.BYTES;
    }
    if (isSpecial || end == NUMERIC_HEADER_BYTES) {
      return isSpecial ? SEED : SEED - 1;
    }
    ByteBuffer digits =
        ByteBuffer.allocate(end - NUMERIC_HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    digits
        .asShortBuffer()
        .put(binary.slice(NUMERIC_HEADER_BYTES, digits.capacity()).asShortBuffer());
    return hashBytes(digits.array()) ^ binary.getShort(2);
  }

  private static long hashBytes(byte[] bytes) {
    int initial = INITIAL_STATE + bytes.length;
    int[] state = {initial + (int) (SEED >>> Integer.SIZE), initial + (int) SEED, initial};
    mixState(state);
    int tailStart = bytes.length - bytes.length % BLOCK_BYTES;
    for (int index = 0; index < bytes.length; index++) {
      int offset = index % BLOCK_BYTES;
      // The last block leaves the low byte of its third word unused.
      int target = index >= tailStart && offset >= Long.BYTES ? offset + 1 : offset;
      state[target / Integer.BYTES] +=
          Byte.toUnsignedInt(bytes[index]) << (Byte.SIZE * (target % Integer.BYTES));
      if (offset == BLOCK_BYTES - 1) {
        mixState(state);
      }
    }
    for (int step = 0; step < FINAL_ROTATIONS.length; step++) {
      int source = state[(step + 1) % 3];
      int target = (step + 2) % 3;
      state[target] = (state[target] ^ source) - Integer.rotateLeft(source, FINAL_ROTATIONS[step]);
    }
    return ((long) state[1] << Integer.SIZE) | Integer.toUnsignedLong(state[2]);
  }

  private static void mixState(int[] state) {
    for (int step = 0; step < MIX_ROTATIONS.length; step++) {
      int previous = (step + 2) % 3;
      state[step % 3] =
          (state[step % 3] - state[previous])
              ^ Integer.rotateLeft(state[previous], MIX_ROTATIONS[step]);
      state[previous] += state[(step + 1) % 3];
    }
  }
}
