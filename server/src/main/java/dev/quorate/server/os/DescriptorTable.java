package dev.quorate.server.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Gives a thread a private table of file descriptors. Such a thread must not load a class from a
 * jar, log, wake an event loop or start a thread.
 */
public final class DescriptorTable {
  private static final int CLOSE_RANGE_UNSHARE = 2;

  private static final @Nullable MethodHandle CLOSE_RANGE =
      Libc.findFunction(
          "close_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  private DescriptorTable() {}

  /** Returns true from Linux 5.9 and glibc 2.34 on. It also links the system call. */
  public static boolean canUnshare() {
    return tryCloseRange(Integer.MAX_VALUE, Integer.MAX_VALUE, 0);
  }

  /** Leaves the calling thread with only {@code descriptor}. Other threads keep all. */
  public static boolean tryUnshare(int descriptor) {
    return tryCloseRange(descriptor + 1, Integer.MAX_VALUE, CLOSE_RANGE_UNSHARE)
        && tryCloseRange(0, descriptor - 1, CLOSE_RANGE_UNSHARE);
  }

  private static boolean tryCloseRange(int first, int last, int flags) {
    try {
      return CLOSE_RANGE != null && (int) CLOSE_RANGE.invokeExact(first, last, flags) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("close_range failed", e);
    }
  }
}
