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
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes this process's sockets close as soon as it is killed.
 *
 * <p>Linux frees an address space before it closes the descriptors, which takes about 100 ms for
 * each gigabyte, and clients wait meanwhile. So a child process shares the address space, and frees
 * it afterwards. The child only reads from a pipe, whose other end closes with the sockets. It
 * takes no memory, although {@code ps} shows the parent's. See journal/login-storm.md.
 */
public final class AddressSpaceHolder {
  private static final int CLONE_VM = 0x100;
  private static final int O_CLOEXEC = 0x80000;
  private static final int SIG_BLOCK = 0;
  private static final int FULL_BUFFERING = 0;
  private static final long SIGNAL_SET_BYTES = 128;
  private static final long BUFFER_BYTES = 128;
  private static final long STACK_BYTES = 256 << 10;
  private static final long STACK_ALIGNMENT = 16;

  /** SIGILL, SIGBUS, SIGFPE and SIGSEGV, which the JVM raises in Java code and must handle. */
  private static final List<Integer> SYNCHRONOUS_SIGNALS = List.of(4, 7, 8, 11);

  private static final MethodHandle CLONE =
      getFunction("clone", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, ADDRESS));

  private AddressSpaceHolder() {}

  /** Starts the child, unless the system lacks or refuses one of the calls. Call it once. */
  public static void startChild() {
    MemorySegment pipe = Arena.global().allocate(JAVA_INT, 2);
    if (!DescriptorTable.canUnshare()
        || callIntFunction(
                getFunction("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT)),
                pipe,
                O_CLOEXEC)
            != 0) {
      return;
    }
    Semaphore started = new Semaphore(0);
    Thread.ofPlatform()
        .name("memory-holder")
        .daemon()
        .start(() -> {
          try {
            cloneProcess(pipe.get(JAVA_INT, 0));
          } finally {
            started.release();
          }
          // The child uses this thread's thread-local storage.
          while (true) {
            LockSupport.park();
          }
        });
    started.acquireUninterruptibly();
  }

  /**
   * The child inherits this thread's name, signal mask and descriptors. It can run only one C
   * function of one argument, which must not allocate or lock.
   */
  private static void cloneProcess(int readDescriptor) {
    MemorySegment stream =
        (MemorySegment)
            callFunction(
                getFunction("fdopen", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS)),
                readDescriptor,
                Arena.global().allocateFrom("r"));
    if (stream.address() == 0) {
      return;
    }
    callFunction(
        getFunction(
            "setvbuf", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG)),
        stream,
        Arena.global().allocate(BUFFER_BYTES),
        FULL_BUFFERING,
        BUFFER_BYTES);
    blockAsynchronousSignals();
    MemorySegment function = Libc.getAddress("fgetc_unlocked");
    MemorySegment stackTop =
        Arena.global().allocate(STACK_BYTES, STACK_ALIGNMENT).asSlice(STACK_BYTES);
    // This call fails with EINVAL. It links the next one while classes can still be loaded.
    callFunction(CLONE, NULL, NULL, 0, NULL);
    if (DescriptorTable.tryUnshare(readDescriptor)) {
      callFunction(CLONE, function, stackTop, CLONE_VM, stream);
    }
  }

  /** A signal to the process group must not run one of the JVM's handlers in the child. */
  private static void blockAsynchronousSignals() {
    MemorySegment signals = Arena.global().allocate(SIGNAL_SET_BYTES, Long.BYTES);
    callFunction(getFunction("sigfillset", FunctionDescriptor.of(JAVA_INT, ADDRESS)), signals);
    MethodHandle deleteSignal =
        getFunction("sigdelset", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    SYNCHRONOUS_SIGNALS.forEach(signal -> callFunction(deleteSignal, signals, signal));
    callFunction(
        getFunction("pthread_sigmask", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, ADDRESS)),
        SIG_BLOCK,
        signals,
        NULL);
  }
}
