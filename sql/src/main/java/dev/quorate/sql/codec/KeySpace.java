package dev.quorate.sql.codec;

import dev.quorate.transaction.ExpiringKeys;
import dev.quorate.transaction.ReservedKeys;
import java.nio.ByteBuffer;

/** The regions of the key space. Every key starts with its region's byte and a 4-byte ID. */
public enum KeySpace {
  /** Rows and index entries, by storage ID. */
  DATA(1),
  /** Catalog objects, by OID. */
  CATALOG(2),
  /** Comments, by the OID of their object. */
  COMMENT(3),
  /** Storage IDs that a build is filling and no catalog refers to yet. */
  PENDING_STORAGE(4),
  /** Keys that are only ever locked. */
  ADVISORY_LOCK(ReservedKeys.ADVISORY_LOCK_MARKER),
  IDEMPOTENCY(ExpiringKeys.MARKER),
  /** The storage IDs of temporary objects, by the process ID of their session. */
  TEMPORARY_STORAGE(7),
  /** The recent schema changes, by their index in a ring. */
  CATALOG_CHANGE(8),
  /** The positions and the tables of subscriptions, by the OID of their subscription. */
  SUBSCRIPTION(12),
  /** The catalog records that schema changes replaced, for the decoding of earlier log. */
  CATALOG_HISTORY(13),
  /** How far each unfinished concurrent index build has come, by storage ID. */
  INDEX_BUILD(17);

  public static final int PREFIX_LENGTH = 5;

  private final byte marker;

  KeySpace(int marker) {
    this.marker = (byte) marker;
  }

  /** Returns the prefix of the keys of {@code id}. Those of {@code id + 1} follow them. */
  public byte[] getPrefix(int id) {
    return ByteBuffer.allocate(PREFIX_LENGTH).put(marker).putInt(id).array();
  }

  /** Returns the exclusive end of this region. */
  public byte[] getEnd() {
    return getPrefix(-1);
  }

  public boolean contains(byte[] key) {
    return key[0] == marker;
  }

  public static int getId(byte[] key) {
    return getId(key, 0);
  }

  /** Returns the ID of the key that starts at {@code keyStart}. */
  public static int getId(byte[] bytes, int keyStart) {
    return ByteBuffer.wrap(bytes).getInt(keyStart + 1);
  }
}
