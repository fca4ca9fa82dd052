package dev.quorate.storage.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys and values of a {@link WriteBuffer}, appended to large arrays, so that the collector has
 * no small objects to trace. An entry is its key length, its value length, its key and its value.
 *
 * <p>An address is a page index above an offset, so addresses grow in the order of writing. One
 * thread appends. Any thread may read an entry whose address was safely published to it.
 */
final class EntryPages {
  /** Under half of G1's smallest region, above which an array would be humongous. */
  private static final int PAGE_BYTES = 128 << 10;

  private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(PAGE_BYTES) + 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int DELETION_LENGTH = -1;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private volatile byte[][] pages = new byte[16][];
  private int pageIndex = -1;
  private int usedBytes = PAGE_BYTES;

  /** Stores a put, or with a null {@code value} a deletion, and returns its address. */
  long append(byte[] key, byte @Nullable [] value) {
    int entryBytes = HEADER_BYTES + key.length + (value == null ? 0 : value.length);
    if (entryBytes > PAGE_BYTES - usedBytes) {
      addPage(Math.max(PAGE_BYTES, entryBytes));
    }
    long address = getEndAddress();
    byte[] page = pages[pageIndex];
    INT.set(page, usedBytes, key.length);
    INT.set(page, usedBytes + Integer.BYTES, value == null ? DELETION_LENGTH : value.length);
    System.arraycopy(key, 0, page, usedBytes + HEADER_BYTES, key.length);
    if (value != null) {
      System.arraycopy(value, 0, page, usedBytes + HEADER_BYTES + key.length, value.length);
    }
    usedBytes = Math.min(PAGE_BYTES, usedBytes + entryBytes);
    return address;
  }

  /** Returns an address above every entry so far, and not above any later one. */
  long getEndAddress() {
    return pageIndex < 0 ? 0 : (long) pageIndex << OFFSET_BITS | usedBytes;
  }

  /** Returns the address of the next entry, which must exist. No key is empty. */
  long getNextAddress(long address) {
    int entryBytes = HEADER_BYTES + getKeyLength(address) + Math.max(0, getValueLength(address));
    boolean endsPage =
        entryBytes > PAGE_BYTES - HEADER_BYTES - getOffset(address)
            || getKeyLength(address + entryBytes) == 0;
    return endsPage ? ((address >>> OFFSET_BITS) + 1) << OFFSET_BITS : address + entryBytes;
  }

  int getKeyLength(long address) {
    return (int) INT.get(getPage(address), getOffset(address));
  }

  boolean isDeletion(long address) {
    return getValueLength(address) == DELETION_LENGTH;
  }

  byte[] getKey(long address) {
    int start = getOffset(address) + HEADER_BYTES;
    return Arrays.copyOfRange(getPage(address), start, start + getKeyLength(address));
  }

  /** Returns the value of an entry that is not a deletion. */
  byte[] getValue(long address) {
    int start = getOffset(address) + HEADER_BYTES + getKeyLength(address);
    return Arrays.copyOfRange(getPage(address), start, start + getValueLength(address));
  }

  /**
   * Makes {@code key} and {@code value} hold the entry, unless it is a deletion or exceeds their
   * capacity.
   */
  boolean tryCopyPut(long address, ByteBuffer key, ByteBuffer value) {
    int keyLength = getKeyLength(address);
    int valueLength = getValueLength(address);
    if (valueLength == DELETION_LENGTH
        || keyLength > key.capacity()
        || valueLength > value.capacity()) {
      return false;
    }
    int start = getOffset(address) + HEADER_BYTES;
    key.clear().put(0, getPage(address), start, keyLength).limit(keyLength);
    value.clear().put(0, getPage(address), start + keyLength, valueLength).limit(valueLength);
    return true;
  }

  int compareKey(long address, byte[] key) {
    return compareKey(address, key, 0, key.length);
  }

  int compareKeys(long address, EntryPages other, long otherAddress) {
    return compareKey(
        address,
        other.getPage(otherAddress),
        getOffset(otherAddress) + HEADER_BYTES,
        other.getKeyLength(otherAddress));
  }

  private int compareKey(long address, byte[] bytes, int offset, int length) {
    int start = getOffset(address) + HEADER_BYTES;
    return Arrays.compareUnsigned(
        getPage(address), start, start + getKeyLength(address), bytes, offset, offset + length);
  }

  /** Returns -1 for a deletion. */
  int getValueLength(long address) {
    return (int) INT.get(getPage(address), getOffset(address) + Integer.BYTES);
  }

  private void addPage(int sizeBytes) {
    pageIndex++;
    if (pageIndex == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageIndex);
    }
    pages[pageIndex] = new byte[sizeBytes];
    usedBytes = 0;
  }

  private byte[] getPage(long address) {
    return pages[(int) (address >>> OFFSET_BITS)];
  }

  private static int getOffset(long address) {
    return (int) address & ((1 << OFFSET_BITS) - 1);
  }
}
