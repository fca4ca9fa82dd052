package dev.quorate.storage.rows;

import java.nio.ByteBuffer;

/**
 * The kinds of key above {@link RowSnapshot#KEY_LIMIT}. They share the {@link RowCache}, so each
 * starts with a tag of its own.
 */
enum InternalKeySpace {
  /** These keys are stored, so the tag cannot change. */
  ROW_WIDTH(0),
  PREFIX_ROWS(1);

  private final byte tag;

  InternalKeySpace(int tag) {
    this.tag = (byte) tag;
  }

  /** Returns a buffer with the start of a key, and room for exactly {@code suffixBytes} more. */
  ByteBuffer startKey(int suffixBytes) {
    return ByteBuffer.allocate(RowSnapshot.KEY_LIMIT.length + 1 + suffixBytes)
        .put(RowSnapshot.KEY_LIMIT)
        .put(tag);
  }
}
