package dev.quorate.server.os;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Links and calls functions of the C library. */
public final class Libc {
  private static final Linker LINKER = Linker.nativeLinker();

  private Libc() {}

  /** Returns null if this version of the library has no function {@code name}. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  public static @Nullable MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    return LINKER
        .defaultLookup()
        .find(name)
        .map(address -> LINKER.downcallHandle(address, descriptor, options))
        .orElse(null);
  }

  @SuppressWarnings("restricted")
  static MethodHandle getFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    return LINKER.downcallHandle(getAddress(name), descriptor, options);
  }

  static MemorySegment getAddress(String name) {
    return LINKER.defaultLookup().findOrThrow(name);
  }

  static Object callFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }

  static int callIntFunction(MethodHandle function, Object... arguments) {
    return (int) callFunction(function, arguments);
  }
}
