package dev.quorate.server.os;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Links and calls functions of the C library. */
final class Libc {
  private static final Linker LINKER = Linker.nativeLinker();

  private Libc() {}

  @SuppressWarnings("restricted") // The launcher enables native access.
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
