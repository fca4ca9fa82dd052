package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A {@link RowHashTable} in a temporary file. Add all rows, finish the build, then look rows up.
 * The file holds the records (hash, length, encoded row), an entry for each record (offset, hash,
 * link), and the buckets. A link or bucket is an entry number plus one.
 *
 * <p>Only the entries and buckets are mapped, since mapped pages add to the resident size.
 */
final class FileHashTable implements AutoCloseable {
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED;
  private static final int RECORD_HEADER_BYTES = 8;
  private static final int ENTRY_BYTES = 16;
  private static final int ENTRY_HASH_OFFSET = 8;
  private static final int ENTRY_LINK_OFFSET = 12;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_ENTRY_COUNT = 1 << 30;

  private final RowLayout layout;

  private final TemporaryFile file;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private long recordBytes;
  private MemorySegment entries = MemorySegment.NULL;
  private MemorySegment buckets = MemorySegment.NULL;
  private int bucketMask;
  private int entryCount;

  FileHashTable(RowLayout layout, Workspace workspace) {
    this.layout = layout;

    this.file = workspace.createFile();
  }

  void add(Object[] row, int hash) {
    if (entryCount++ == MAX_ENTRY_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a hash table exceeds " + MAX_ENTRY_COUNT + " rows");
    }
    byte[] encoded = layout.encodeRow(row);
    if (buffer.remaining() < RECORD_HEADER_BYTES + encoded.length) {
      flushBuffer();
    }
    buffer.putInt(hash).putInt(encoded.length);
    if (buffer.remaining() >= encoded.length) {
      buffer.put(encoded);
    } else {
      flushBuffer();
      file.append(ByteBuffer.wrap(encoded));
    }
  }

  void finishBuild(QueryContext context) {
    flushBuffer();
    recordBytes = file.getSizeBytes();
    long entryBytes = (long) ENTRY_BYTES * entryCount;
    bucketMask = Integer.highestOneBit(entryCount) * 2 - 1;
    file.appendZeros(entryBytes + Integer.BYTES * (bucketMask + 1L));
    entries = file.mapContents(recordBytes);
    buckets = entries.asSlice(entryBytes);
    writeEntries(context);
    // Prepending from the last entry leaves each chain in insertion order.
    for (int entry = entryCount - 1; entry >= 0; entry--) {
      context.chargeWork(1);
      int bucket = getHash(entry) & bucketMask;
      entries.set(
          INT, (long) ENTRY_BYTES * entry + ENTRY_LINK_OFFSET, buckets.getAtIndex(INT, bucket));
      buckets.setAtIndex(INT, bucket, entry + 1);
    }
  }

  /** See {@link RowHashTable#findCandidate}. */
  int findCandidate(int previous, int hash) {
    int entry =
        previous == RowHashTable.NONE
            ? buckets.getAtIndex(INT, hash & bucketMask) - 1
            : getLink(previous);
    while (entry != RowHashTable.NONE && getHash(entry) != hash) {
      entry = getLink(entry);
    }
    return entry;
  }

  Object[] getRow(int entry) {
    long start = getOffset(entry) + RECORD_HEADER_BYTES;
    long end = entry + 1 == entryCount ? recordBytes : getOffset(entry + 1);
    return layout.decodeRow(file.readBytes(start, (int) (end - start)));
  }

  int getEntryCount() {
    return entryCount;
  }

  @Override
  public void close() {
    file.close();
  }

  /** Copies the offset and the hash of each record to its entry. */
  private void writeEntries(QueryContext context) {
    ByteBuffer block = ByteBuffer.allocate(0);
    long blockOffset = 0;
    long offset = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      context.chargeWork(1);
      if (offset + RECORD_HEADER_BYTES > blockOffset + block.limit()) {
        blockOffset = offset;
        block =
            ByteBuffer.wrap(
                file.readBytes(offset, (int) Math.min(BUFFER_BYTES, recordBytes - offset)));
      }
      block.position((int) (offset - blockOffset));
      long entryOffset = (long) ENTRY_BYTES * entry;
      entries.set(LONG, entryOffset, offset);
      entries.set(INT, entryOffset + ENTRY_HASH_OFFSET, block.getInt());
      offset += RECORD_HEADER_BYTES + block.getInt();
    }
  }

  private long getOffset(int entry) {
    return entries.get(LONG, (long) ENTRY_BYTES * entry);
  }

  private int getHash(int entry) {
    return entries.get(INT, (long) ENTRY_BYTES * entry + ENTRY_HASH_OFFSET);
  }

  private int getLink(int entry) {
    return entries.get(INT, (long) ENTRY_BYTES * entry + ENTRY_LINK_OFFSET) - 1;
  }

  private void flushBuffer() {
    file.append(buffer.flip());
    buffer.clear();
  }
}
