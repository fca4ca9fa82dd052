package dev.quorate.server.simulation;

import java.lang.reflect.Constructor;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * A virtual thread whose carrier is the simulation's thread. It runs until it waits for a future,
 * so a statement can block and still be scheduled deterministically. Any other wait, such as one
 * for the row store's own thread, stops the whole simulation until it ends.
 */
final class SimulatedWorker {
  final Thread thread;

  private final SimulatedEventLoop loop;
  private final BlockingQueue<Runnable> continuations = new LinkedBlockingQueue<>();
  private volatile boolean isRunning;

  SimulatedWorker(SimulatedEventLoop loop, Runnable task) {
    this.loop = loop;
    thread =
        createBuilder(this::schedule)
            .uncaughtExceptionHandler((_, failure) -> loop.fail(failure))
            .unstarted(task);
  }

  private void schedule(Runnable continuation) {
    boolean needsTask = !isRunning;
    continuations.add(continuation);
    if (needsTask) {
      loop.execute(this::resume);
    }
  }

  private void resume() {
    isRunning = true;
    loop.runningWorker = thread;
    try {
      do {
        continuations.take().run();
      } while (thread.isAlive() && !isWaitingForFuture());
    } catch (InterruptedException e) {
      loop.fail(e);
    }
    loop.runningWorker = null;
    isRunning = false;
  }

  private boolean isWaitingForFuture() {
    Object blocker = LockSupport.getBlocker(thread);
    return blocker != null
        && blocker.getClass().getEnclosingClass() == CompletableFuture.class
        && thread.getState() == Thread.State.WAITING;
  }

  private static Thread.Builder createBuilder(Executor scheduler) {
    try {
      Constructor<?> constructor =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return (Thread.Builder) constructor.newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has no scheduler parameter for virtual threads", e);
    }
  }
}
