package dev.quorate.server.subscription;

import dev.quorate.pgwire.PgOutput;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message of {@code pgoutput}'s protocol version 1. */
sealed interface StreamMessage {
  /** In a tuple, a large value that an update has left alone, and that was not sent. */
  Object UNCHANGED = new Object();

  /** {@code commitLsn} is where the transaction's commit record starts. */
  record Begin(long commitLsn) implements StreamMessage {}

  /** {@code endLsn} is where the transaction's commit record ends. */
  record Commit(long endLsn, long timestamp) implements StreamMessage {}

  /** Says between transactions that all commits before {@code lsn} have been sent. */
  record Position(long lsn) implements StreamMessage {}

  /** A logical message that a table copy has written, to identify the publisher's history. */
  record CopyMarker(String content) implements StreamMessage {
    static final String PREFIX = "quorate_table_copy";
  }

  /** {@code identityColumns} has indexes of {@code columnNames}. */
  record Relation(
      int id,
      QualifiedName name,
      boolean isFullIdentity,
      List<String> columnNames,
      BitSet identityColumns)
      implements StreamMessage {}

  /**
   * An insertion, an update or a deletion. Each value of a tuple is null, a string, a buffer with
   * the binary format, or {@link #UNCHANGED}.
   *
   * @param identity the tuple that names the old row, which can be {@code newTuple} itself
   */
  record RowChange(int relationId, Object @Nullable [] identity, Object @Nullable [] newTuple)
      implements StreamMessage {
    String getCommand() {
      return identity == null ? "INSERT" : newTuple == null ? "DELETE" : "UPDATE";
    }
  }

  /** A row change whose tuples were not received, because of {@code reason}. */
  record RefusedChange(int relationId, RuntimeException reason) implements StreamMessage {}

  record Truncate(List<Integer> relationIds, boolean restartsIdentity) implements StreamMessage {}

  /** Returns null for a message that a subscriber does not need. */
  static @Nullable StreamMessage decode(ByteBuffer input) {
    try {
      byte tag = input.get();
      return switch (tag) {
        case PgOutput.BEGIN -> new Begin(input.getLong());
        case PgOutput.COMMIT -> {
          skipBytes(input, 1 + Long.BYTES);
          yield new Commit(input.getLong(), input.getLong());
        }
        case PgOutput.RELATION -> decodeRelation(input);
        case PgOutput.INSERT -> new RowChange(input.getInt(), null, decodeTuple(input));
        case PgOutput.DELETE -> new RowChange(input.getInt(), decodeTuple(input), null);
        case PgOutput.UPDATE -> {
          int relationId = input.getInt();
          Object[] first = decodeTuple(input);
          yield new RowChange(relationId, first, input.hasRemaining() ? decodeTuple(input) : first);
        }
        case PgOutput.TRUNCATE -> decodeTruncate(input);
        case PgOutput.MESSAGE -> {
          skipBytes(input, 1 + Long.BYTES);
          yield decodeName(input).equals(CopyMarker.PREFIX)
              ? new CopyMarker(decodeText(input, input.getInt()))
              : null;
        }
        case PgOutput.ORIGIN, PgOutput.TYPE -> null;
        default -> throw createViolation("unknown message type " + tag);
      };
    } catch (BufferUnderflowException _) {
      throw createViolation("a message ends early");
    }
  }

  /**
   * Decodes the first bytes of a refused message. Returns null for a logical message, and throws
   * {@code reason} for any other that is not a change.
   */
  static @Nullable RefusedChange decodeRefused(ByteBuffer input, RuntimeException reason) {
    return switch (input.get()) {
      case PgOutput.INSERT, PgOutput.UPDATE, PgOutput.DELETE ->
          new RefusedChange(input.getInt(), reason);
      case PgOutput.MESSAGE -> null;
      default -> throw reason;
    };
  }

  static SqlException createViolation(String reason) {
    return new SqlException(
        SqlState.PROTOCOL_VIOLATION, "invalid logical replication stream: " + reason);
  }

  private static Relation decodeRelation(ByteBuffer input) {
    int id = input.getInt();
    String schemaName = decodeName(input);
    QualifiedName name =
        QualifiedName.of(schemaName.isEmpty() ? "pg_catalog" : schemaName, decodeName(input));
    boolean isFullIdentity = input.get() == 'f';
    List<String> columnNames = new ArrayList<>();
    BitSet identityColumns = new BitSet();
    for (int count = input.getChar(); columnNames.size() < count; ) {
      identityColumns.set(columnNames.size(), (input.get() & PgOutput.IDENTITY_COLUMN_FLAG) != 0);
      columnNames.add(decodeName(input));
      // The type and its modifier: the local column decides how a value is read.
      skipBytes(input, 2 * Integer.BYTES);
    }
    return new Relation(id, name, isFullIdentity, columnNames, identityColumns);
  }

  private static Truncate decodeTruncate(ByteBuffer input) {
    int count = input.getInt();
    boolean restartsIdentity = (input.get() & PgOutput.RESTART_IDENTITY_FLAG) != 0;
    List<Integer> relationIds = new ArrayList<>();
    while (relationIds.size() < count) {
      relationIds.add(input.getInt());
    }
    return new Truncate(relationIds, restartsIdentity);
  }

  private static Object[] decodeTuple(ByteBuffer input) {
    skipBytes(input, 1);
    Object[] values = new Object[input.getChar()];
    for (int index = 0; index < values.length; index++) {
      byte kind = input.get();
      if (kind == PgOutput.UNCHANGED_VALUE) {
        values[index] = UNCHANGED;
      } else if (kind == PgOutput.TEXT_VALUE) {
        values[index] = decodeText(input, input.getInt());
      } else if (kind == PgOutput.BINARY_VALUE) {
        int length = input.getInt();
        values[index] = input.slice(skipBytes(input, length), length);
      } else if (kind != PgOutput.NULL_VALUE) {
        throw createViolation("unknown value kind " + kind);
      }
    }
    return values;
  }

  private static String decodeName(ByteBuffer input) {
    int start = input.position();
    while (input.get() != 0) {}
    return new String(
        input.array(),
        input.arrayOffset() + start,
        input.position() - start - 1,
        StandardCharsets.UTF_8);
  }

  private static String decodeText(ByteBuffer input, int length) {
    int start = skipBytes(input, length);
    return new String(input.array(), input.arrayOffset() + start, length, StandardCharsets.UTF_8);
  }

  /** Returns the position before the skipped bytes. */
  private static int skipBytes(ByteBuffer input, int length) {
    if (length < 0 || length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    int start = input.position();
    input.position(start + length);
    return start;
  }
}
