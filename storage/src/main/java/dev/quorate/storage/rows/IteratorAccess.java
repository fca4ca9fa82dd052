package dev.quorate.storage.rows;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.rocksdb.RocksIterator;

/**
 * Reads the current row of an iterator through RocksDB's C API, which its JNI library also exports.
 * These calls cannot block, so they need no thread transition, and Java copies the bytes itself.
 * See journal/short-scans.md.
 *
 * <p>The C API's iterator is a struct whose one member is the C++ iterator (db/c.cc).
 */
@SuppressWarnings("restricted") // The launcher enables native access.
final class IteratorAccess {
  private static final MethodHandle IS_VALID =
      linkFunction("rocksdb_iter_valid", FunctionDescriptor.of(JAVA_BYTE, ADDRESS));
  private static final MethodHandle GET_KEY =
      linkFunction("rocksdb_iter_key", FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS));
  private static final MethodHandle GET_VALUE =
      linkFunction("rocksdb_iter_value", FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS));
  private static final MemorySegment NATIVE_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private final long[] struct;
  private final long[] length = new long[1];

  /** {@code iterator} must stay open for as long as this is used. */
  IteratorAccess(RocksIterator iterator) {
    struct = new long[] {iterator.getNativeHandle()};
  }

  boolean isValid() {
    try {
      return (byte) IS_VALID.invokeExact(MemorySegment.ofArray(struct)) != 0;
    } catch (Throwable e) {
      throw rethrow(e);
    }
  }

  byte[] getKey() {
    try {
      return copyBytes(
          (long) GET_KEY.invokeExact(MemorySegment.ofArray(struct), MemorySegment.ofArray(length)));
    } catch (Throwable e) {
      throw rethrow(e);
    }
  }

  byte[] getValue() {
    try {
      return copyBytes(
          (long)
              GET_VALUE.invokeExact(MemorySegment.ofArray(struct), MemorySegment.ofArray(length)));
    } catch (Throwable e) {
      throw rethrow(e);
    }
  }

  private byte[] copyBytes(long address) {
    byte[] bytes = new byte[Math.toIntExact(length[0])];
    MemorySegment.copy(NATIVE_MEMORY, JAVA_BYTE, address, bytes, 0, bytes.length);
    return bytes;
  }

  /** A downcall declares Throwable, but throws nothing checked. */
  private static RuntimeException rethrow(Throwable failure) {
    if (failure instanceof Error error) {
      throw error;
    }
    return (RuntimeException) failure;
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow(name),
            descriptor,
            Linker.Option.critical(true));
  }
}
