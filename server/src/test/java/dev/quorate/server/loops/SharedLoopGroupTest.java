package dev.quorate.server.loops;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedLoopGroupTest {
  private static final int LOOP_COUNT = 6;
  private static final int[] THREAD_COUNTS = {1, 3, LOOP_COUNT, 2, 1, LOOP_COUNT};

  private final SharedLoopGroup group =
      new SharedLoopGroup(LOOP_COUNT, new DefaultThreadFactory("test-loop", true));

  @ChannelHandler.Sharable
  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var _ = context.writeAndFlush(message);
    }
  }

  @AfterEach
  void shutDownGroup() {
    group.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @Test
  void runsTasksAndTimersOnTheChosenNumberOfThreads() throws Exception {
    for (int threadCount : THREAD_COUNTS) {
      group.setThreadCount(threadCount);
      Set<Thread> threads = new HashSet<>();
      while (threads.size() != threadCount) {
        threads.clear();
        for (EventExecutor loop : group) {
          threads.add(loop.schedule(Thread::currentThread, 1, MILLISECONDS).get());
        }
      }
      for (EventExecutor loop : group) {
        assertThat(loop.inEventLoop()).isFalse();
        assertThat(loop.submit(this::getEnteredLoops).get()).containsExactly(loop);
      }
    }
  }

  @Test
  void keepsTasksInOrderWhileTheThreadCountChanges() throws Exception {
    int taskCount = 20_000;
    List<EventExecutor> loops = new ArrayList<>();
    group.forEach(loops::add);
    List<List<Integer>> results = new ArrayList<>();
    loops.forEach(_ -> results.add(new ArrayList<>()));
    for (int number = 0; number < taskCount; number++) {
      group.setThreadCount(THREAD_COUNTS[number / 50 % THREAD_COUNTS.length]);
      Integer value = number;
      Future<?> last = null;
      for (int index = 0; index < LOOP_COUNT; index++) {
        List<Integer> result = results.get(index);
        last = loops.get(index).submit(() -> result.add(value));
      }
      if (last != null && number % 50 == 25) {
        last.get();
      }
    }
    for (int index = 0; index < LOOP_COUNT; index++) {
      loops.get(index).submit(() -> {}).get();
      assertThat(results.get(index)).isEqualTo(IntStream.range(0, taskCount).boxed().toList());
    }
  }

  @Test
  void servesSocketsWhileTheThreadCountChangesAndClosesThemAtShutdown() throws Exception {
    Channel listener =
        new ServerBootstrap()
            .group(group)
            .channel(EpollServerSocketChannel.class)
            .childHandler(new EchoHandler())
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < LOOP_COUNT; index++) {
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
    }
    for (int value = 0; value < 120; value++) {
      group.setThreadCount(THREAD_COUNTS[value / 2 % THREAD_COUNTS.length]);
      for (Socket socket : sockets) {
        socket.getOutputStream().write(value);
        assertThat(socket.getInputStream().read()).isEqualTo(value);
      }
    }
    group.setThreadCount(2);
    shutDownGroup();
    for (Socket socket : sockets) {
      try (socket) {
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  private List<EventExecutor> getEnteredLoops() {
    List<EventExecutor> entered = new ArrayList<>();
    group.forEach(entered::add);
    entered.removeIf(loop -> !loop.inEventLoop());
    return entered;
  }

  @Test
  void dueTimerRunsBeforeTheNextPollDespiteSlowTasks() throws Exception {
    EventExecutor loop = group.next();
    List<String> events = new ArrayList<>();
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    Runnable slowTask =
        () -> {
          spinForMillis(2);
          // It runs at the end of the iteration.
          ((SharedLoop) loop)
              .executeAfterEventLoopIteration(() -> result.complete(List.copyOf(events)));
        };
    loop.execute(() -> {
      IntStream.range(0, 200)
          .forEach(_ -> {
            var _ = loop.schedule(() -> events.add("timer"), 0, MILLISECONDS);
          });
      // The quantum ends, so the next iteration begins with this task, and then has the timers.
      spinForMillis(2);
      loop.execute(slowTask);
    });

    assertThat(result.get()).hasSize(200);
  }

  private static void spinForMillis(long millis) {
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(millis);
    while (System.nanoTime() - endNanos < 0) {
      Thread.onSpinWait();
    }
  }

  @Test
  void endlessSlowTasksDoNotHoldBackTheNextPoll() throws Exception {
    EventExecutor loop = group.next();
    CompletableFuture<Integer> countAtTimer = new CompletableFuture<>();
    loop.execute(
        new Runnable() {
          private int runCount;

          @Override
          public void run() {
            if (runCount++ == 0) {
              // Like a socket, a timer is looked at only between two rounds of tasks.
              var _ = loop.schedule(() -> countAtTimer.complete(runCount), 1, MILLISECONDS);
            }
            spinForMillis(2);
            if (!countAtTimer.isDone()) {
              loop.execute(this);
            }
          }
        });

    assertThat(countAtTimer.get()).isLessThanOrEqualTo(3);
  }
}
