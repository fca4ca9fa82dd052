package dev.quorate.server.replica;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;

/** Linux's scheduling policy of single threads. */
final class ThreadPolicy {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  private static final MethodHandle SET_SCHEDULER =
      findFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle GET_PRIORITY = findFunction("getpriority", JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_PRIORITY =
      findFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

  private ThreadPolicy() {}

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }

  /**
   * Returns whether a thread may leave {@code SCHED_IDLE}, which takes {@code CAP_SYS_NICE} or an
   * {@code RLIMIT_NICE} of 20. A temporary thread tries to undo a nice value, which takes the same.
   */
  static boolean isReversible() {
    return CompletableFuture.supplyAsync(
            () -> {
              int nice = call(GET_PRIORITY, PRIO_PROCESS, CALLING_THREAD);
              return call(SET_PRIORITY, PRIO_PROCESS, CALLING_THREAD, nice + 1) == 0
                  && call(GET_PRIORITY, PRIO_PROCESS, CALLING_THREAD) > nice
                  && call(SET_PRIORITY, PRIO_PROCESS, CALLING_THREAD, nice) == 0;
            },
            Thread.ofPlatform().daemon()::start)
        .join();
  }

  /** Does nothing if the thread has ended. */
  static void setIdle(int threadId, boolean isIdle) {
    try (Arena arena = Arena.ofConfined()) {
      // The parameter is a static priority, which is 0 under both policies.
      call(SET_SCHEDULER, threadId, isIdle ? SCHED_IDLE : SCHED_OTHER, arena.allocate(JAVA_INT));
    }
  }
}
