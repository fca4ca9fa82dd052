package dev.quorate.server.peer;

import static dev.quorate.server.os.Libc.findFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.quorate.server.os.DescriptorTable;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * Holds a socket so that it closes as soon as this process is killed.
 *
 * <p>Linux frees a process's memory before it closes its sockets, which takes about 100 ms for each
 * gigabyte. But only the last thread to exit does that, and the others close their own descriptor
 * tables at once. So a thread takes a private table with nothing but this socket. See
 * journal/exit-signal.md.
 */
final class ExitSignal {
  private static final int F_SETFL = 4;
  private static final int MSG_TRUNC = 0x20;
  private static final int MSG_WAITALL = 0x100;
  private static final int KEEP_ALIVE_SECONDS = 5;
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("exit-signal").daemon().factory();

  private static final @Nullable MethodHandle FCNTL =
      findFunction(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle RECV =
      findFunction(
          "recv", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private ExitSignal() {}

  /**
   * Returns true if the system has {@code close_range}: Linux 5.9 and glibc 2.34. It also links the
   * calls that follow it in {@link #holdSocket}, whose thread cannot read a class file.
   */
  static boolean isSupported() {
    return DescriptorTable.canUnshare() && discardInput(-1) < 0;
  }

  /** Takes the socket of {@code channel}, on its event loop, and keeps it until the peer closes. */
  static void takeSocket(Channel channel) {
    // These end the thread if the peer's machine disappears.
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEP_ALIVE_SECONDS);
    if (channel.pipeline().get(SslHandler.class) != null) {
      channel.pipeline().remove(SslHandler.class);
    }
    var _ =
        channel.deregister().addListener(_ -> THREADS.newThread(() -> moveSocket(channel)).start());
  }

  /**
   * The holder cannot wake an event loop, which takes a descriptor, so this thread waits for it.
   */
  private static void moveSocket(Channel channel) {
    if (channel.isOpen()) {
      int descriptor = ((UnixChannel) channel).fd().intValue();
      Semaphore unshared = new Semaphore(0);
      THREADS.newThread(() -> holdSocket(descriptor, unshared)).start();
      unshared.acquireUninterruptibly();
      channel.unsafe().closeForcibly();
    }
  }

  private static void holdSocket(int descriptor, Semaphore unshared) {
    boolean isPrivate;
    try {
      isPrivate = setBlocking(descriptor) == 0 && DescriptorTable.tryUnshare(descriptor);
    } finally {
      unshared.release();
    }
    while (isPrivate && discardInput(descriptor) > 0) {
      // Only a signal ends the call before the connection does.
    }
  }

  private static int setBlocking(int descriptor) {
    try {
      return (int) Objects.requireNonNull(FCNTL).invokeExact(descriptor, F_SETFL, 0);
    } catch (Throwable e) {
      throw new IllegalStateException("fcntl failed", e);
    }
  }

  private static long discardInput(int descriptor) {
    try {
      return (long)
          Objects.requireNonNull(RECV)
              .invokeExact(descriptor, 0L, 1L << 30, MSG_TRUNC | MSG_WAITALL);
    } catch (Throwable e) {
      throw new IllegalStateException("recv failed", e);
    }
  }
}
