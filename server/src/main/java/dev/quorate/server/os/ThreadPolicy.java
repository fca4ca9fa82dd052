package dev.quorate.server.os;

import static dev.quorate.server.os.Libc.callIntFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Linux's scheduling policy and CPU affinity of single threads. */
public final class ThreadPolicy {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  /** The size of glibc's {@code cpu_set_t}. */
  private static final long CPU_SET_BYTES = 128;

  private static final MethodHandle GET_AFFINITY =
      findFunction("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle SET_AFFINITY =
      findFunction("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle SET_SCHEDULER =
      findFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle GET_PRIORITY = findFunction("getpriority", JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_PRIORITY =
      findFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

  private ThreadPolicy() {}

  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    return Libc.getFunction(name, FunctionDescriptor.of(JAVA_INT, parameters));
  }

  /**
   * Returns whether a thread may leave {@code SCHED_IDLE}, which takes {@code CAP_SYS_NICE} or an
   * {@code RLIMIT_NICE} of 20. A temporary thread tries to undo a nice value, which takes the same.
   */
  public static boolean isReversible() {
    return CompletableFuture.supplyAsync(
            () -> {
              int nice = getNice(CALLING_THREAD);
              return trySetNice(CALLING_THREAD, nice + 1)
                  && getNice(CALLING_THREAD) > nice
                  && trySetNice(CALLING_THREAD, nice);
            },
            Thread.ofPlatform().daemon()::start)
        .join();
  }

  public static int getNice(int threadId) {
    return callIntFunction(GET_PRIORITY, PRIO_PROCESS, threadId);
  }

  public static boolean trySetNice(int threadId, int nice) {
    return callIntFunction(SET_PRIORITY, PRIO_PROCESS, threadId, nice) == 0;
  }

  /** Does nothing if the thread has ended. */
  public static void setIdle(int threadId, boolean isIdle) {
    try (Arena arena = Arena.ofConfined()) {
      // The parameter is a static priority, which is 0 under both policies.
      callIntFunction(
          SET_SCHEDULER, threadId, isIdle ? SCHED_IDLE : SCHED_OTHER, arena.allocate(JAVA_INT));
    }
  }

  /** Returns the cores that the thread may use, or none if it has ended or the call is refused. */
  public static BitSet getAffinity(int threadId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment cpuSet = arena.allocate(CPU_SET_BYTES, Long.BYTES);
      callIntFunction(GET_AFFINITY, threadId, CPU_SET_BYTES, cpuSet);
      return BitSet.valueOf(cpuSet.toArray(JAVA_LONG));
    }
  }

  /** Does nothing if the thread has ended or the call is refused. */
  public static void setAffinity(int threadId, BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment cpuSet = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      callIntFunction(SET_AFFINITY, threadId, cpuSet.byteSize(), cpuSet);
    }
  }

  /**
   * Returns the directories in /proc of this process's threads, or none while the process is out of
   * file descriptors.
   */
  public static List<Path> listThreads() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads.toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  /** {@code name} is the kernel's name of the threads. */
  public static List<Path> listThreadsNamed(String name) {
    return listThreads().stream().filter(thread -> readName(thread).equals(name)).toList();
  }

  /** Returns the first 15 bytes of the thread's name. */
  public static String readName(Path threadDirectory) {
    return readFile(threadDirectory.resolve("comm")).strip();
  }

  public static boolean isRunnable(Path threadDirectory) {
    return readFile(threadDirectory.resolve("stat")).contains(") R ");
  }

  /** Returns an empty string for a thread that has ended. */
  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return "";
    }
  }

  public static int getThreadId(Path threadDirectory) {
    return Integer.parseInt(threadDirectory.getFileName().toString());
  }
}
