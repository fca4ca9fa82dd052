package dev.quorate.sql.codec;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyWriter;
import dev.quorate.transaction.ReservedKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What a transaction logs for replication slots, under {@link ReservedKeys#ANNOTATION}. Decoding
 * reads nothing else, so the writes of rows may be logged in any order. The encoding is the kind
 * (1), the number (4) and the content.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Annotation(Kind kind, int number, byte[] content) {
  /** The ordinal is part of the disk format. A row's number is the OID of its table. */
  public enum Kind {
    INSERT,
    UPDATE,
    /** Has the replica identity of the row. */
    DELETE,
    /** Precedes an UPDATE that changes the replica identity, or whose identity is the whole row. */
    OLD_ROW,
    /** The number has pgoutput's option bits, and the content the OIDs of the tables. */
    TRUNCATE,
    /**
     * The number is the OID of the database, and the content the prefix, a zero byte and the
     * message.
     */
    MESSAGE,
    /** As MESSAGE. It is the only annotation of a transaction of its own. */
    NON_TRANSACTIONAL_MESSAGE,
    /** The new record of the catalog object with that number; empty for a deletion. */
    CATALOG_RECORD,
    /** The history number that the transaction gives the catalog. */
    CATALOG_NUMBER,
    /**
     * Precedes the records of a schema change. The content has the storage IDs that were written
     * since the transaction's previous one. It needs cluster version 5.
     */
    WRITTEN_STORAGE
  }

  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final Kind[] KINDS = Kind.values();

  public static Annotation decode(byte[] encoded) {
    return new Annotation(
        KINDS[encoded[0]],
        ByteBuffer.wrap(encoded).getInt(1),
        Arrays.copyOfRange(encoded, HEADER_BYTES, encoded.length));
  }

  public static void write(KeyWriter transaction, Kind kind, int number, byte[] content) {
    ByteBuffer encoded = ByteBuffer.allocate(HEADER_BYTES + content.length);
    encoded.put((byte) kind.ordinal()).putInt(number).put(content);
    transaction.put(ReservedKeys.ANNOTATION, encoded.array(), ColumnMasks.NONE);
  }
}
