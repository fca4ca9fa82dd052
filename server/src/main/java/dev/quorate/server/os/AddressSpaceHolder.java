package dev.quorate.server.os;

import static dev.quorate.server.os.Libc.callFunction;
import static dev.quorate.server.os.Libc.callIntFunction;
import static dev.quorate.server.os.Libc.getFunction;
import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this process's sockets close as soon as it is killed.
 *
 * <p>Linux frees an address space before it closes the descriptors, which takes about 100 ms for
 * each gigabyte, and clients and peers wait meanwhile. So a child process shares the address space,
 * and frees it afterwards. The child runs no Java code, only system calls: some set up signals, two
 * close its copies of the descriptors, one reads from a pipe whose other end closes with the
 * sockets, and one exits. It takes no memory, although {@code ps} shows the parent's. See
 * journal/killed-node-sockets.md.
 */
public final class AddressSpaceHolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressSpaceHolder.class);
  private static final int CLONE_VM = 0x100;
  private static final int O_CLOEXEC = 0x80000;
  private static final int PR_SET_PDEATHSIG = 1;
  private static final int SIGCONT = 18;
  private static final int SIG_BLOCK = 0;
  private static final long SIG_IGN = 1;
  private static final long SIGNAL_SET_BYTES = 128;
  private static final long STACK_BYTES = 16 << 10;
  private static final long ALIGNMENT = 16;

  /** SIGILL, SIGBUS, SIGFPE and SIGSEGV, which the JVM raises in Java code and must handle. */
  private static final List<Integer> SYNCHRONOUS_SIGNALS = List.of(4, 7, 8, 11);

  // The size and fields of ucontext_t hold for these architectures.
  private static final Set<String> ARCHITECTURES = Set.of("amd64", "aarch64");
  private static final long MAX_CONTEXT_BYTES = 8 << 10;
  private static final long NEXT_CONTEXT_OFFSET = 8;
  private static final long STACK_ADDRESS_OFFSET = 16;
  private static final long STACK_SIZE_OFFSET = 32;

  private AddressSpaceHolder() {}

  /** Starts the child, or logs that the system lacks or refuses one of the calls. Call it once. */
  public static void startChild() {
    CompletableFuture<Void> started = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("memory-holder")
        .daemon()
        .start(() -> {
          try {
            cloneProcess();
          } catch (RuntimeException | Error e) {
            started.completeExceptionally(e);
            return;
          }
          started.complete(null);
          // The child uses this thread's thread-local storage, which ends with the thread.
          new Semaphore(0).acquireUninterruptibly();
        });
    try {
      started.join();
    } catch (CompletionException e) {
      LOGGER.warn(
          "cannot start the memory-holder process, so a kill of this node is noticed up to a"
              + " second later: {}",
          e.getMessage());
    }
  }

  /** The child inherits this thread's name and signal mask. */
  private static void cloneProcess() {
    String architecture = System.getProperty("os.arch");
    if (!ARCHITECTURES.contains(architecture)) {
      throw new UnsupportedOperationException("unsupported architecture " + architecture);
    }
    // A child that could not close its descriptors would never exit. This needs Linux 5.9.
    callChecked("close_range", Integer.MAX_VALUE, Integer.MAX_VALUE, 0);
    blockAsynchronousSignals();
    MemorySegment pipe = allocateMemory(2 * Integer.BYTES);
    callChecked("pipe2", pipe, O_CLOEXEC);
    int readDescriptor = pipe.get(JAVA_INT, 0);

    // From the last call to the first.
    MemorySegment calls = prependCall(NULL, "_exit", 0, 0, 0);
    calls = prependCall(calls, "read", readDescriptor, allocateMemory(1).address(), 1);
    calls = prependCall(calls, "close_range", readDescriptor + 1L, Integer.MAX_VALUE, 0);
    calls = prependCall(calls, "close_range", 0, Math.max(readDescriptor - 1L, 0), 0);
    // This thread cannot block these, but the child has its own copy of the handler table.
    for (int signal : SYNCHRONOUS_SIGNALS) {
      calls = prependCall(calls, "signal", signal, SIG_IGN, 0);
    }
    // A child that was stopped with its parent would otherwise keep the memory after a kill.
    calls = prependCall(calls, "prctl", PR_SET_PDEATHSIG, SIGCONT, 0);
    MemorySegment stackTop = allocateMemory(STACK_BYTES).asSlice(STACK_BYTES);
    callChecked("clone", Libc.getAddress("setcontext"), stackTop, CLONE_VM, calls);
  }

  /** Returns a context that calls the C function {@code name}, and then enters {@code next}. */
  private static MemorySegment prependCall(
      MemorySegment next, String name, long first, long second, long third) {
    MemorySegment context = allocateMemory(MAX_CONTEXT_BYTES);
    callChecked("getcontext", context);
    context.set(ADDRESS, NEXT_CONTEXT_OFFSET, next);
    context.set(ADDRESS, STACK_ADDRESS_OFFSET, allocateMemory(STACK_BYTES));
    context.set(JAVA_LONG, STACK_SIZE_OFFSET, STACK_BYTES);
    callFunction(
        getFunction(
            "makecontext",
            FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(3)),
        context,
        Libc.getAddress(name),
        3,
        first,
        second,
        third);
    return context;
  }

  /** A signal to the process group must not run one of the JVM's handlers in the child. */
  private static void blockAsynchronousSignals() {
    MemorySegment signals = allocateMemory(SIGNAL_SET_BYTES);
    callChecked("sigfillset", signals);
    SYNCHRONOUS_SIGNALS.forEach(signal -> callChecked("sigdelset", signals, signal));
    callChecked("sigprocmask", SIG_BLOCK, signals, NULL);
  }

  /** Calls a C function whose {@code arguments} are ints and pointers, and that fails with -1. */
  private static void callChecked(String name, Object... arguments) {
    MemoryLayout[] layouts = new MemoryLayout[arguments.length];
    Arrays.setAll(layouts, index -> arguments[index] instanceof Integer ? JAVA_INT : ADDRESS);
    if (callIntFunction(getFunction(name, FunctionDescriptor.of(JAVA_INT, layouts)), arguments)
        == -1) {
      throw new IllegalStateException(name + " failed");
    }
  }

  /** The child outlives every other arena. */
  private static MemorySegment allocateMemory(long byteCount) {
    return Arena.global().allocate(byteCount, ALIGNMENT);
  }
}
