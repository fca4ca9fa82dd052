package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the binary format of a value that contains others. */
final class BinaryInput {
  /** PostgreSQL's {@code FirstGenbkiObjectId}. */
  private static final int FIRST_UNSTABLE_OID = 10_000;

  private BinaryInput() {}

  /** Is the inverse of {@link BinaryOutput#writeValue}. */
  static @Nullable Object readValue(ByteBuffer input, DataType type, TypeContext context) {
    int length = input.getInt();
    if (length == -1) {
      return type.checkDomain(null, context);
    }
    Object value =
        type.parseBinary(input.slice(input.position(), checkRemaining(input, length)), context);
    input.position(input.position() + length);
    return value;
  }

  static int checkRemaining(ByteBuffer input, long byteCount) {
    if (byteCount < 0 || byteCount > input.remaining()) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION, "insufficient data left in message");
    }
    return (int) byteCount;
  }

  /** As in PostgreSQL, only built-in types have the same OID in every database. */
  static boolean isOtherType(int oid, DataType expectedType) {
    int expectedOid = expectedType.getDeclaredOid();
    return oid != expectedOid
        && Integer.compareUnsigned(oid, FIRST_UNSTABLE_OID) < 0
        && Integer.compareUnsigned(expectedOid, FIRST_UNSTABLE_OID) < 0;
  }
}
