package dev.quorate.transaction.control;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Runs the per-key cleanup and encoding of large transactions, which would stall a shared thread.
 */
public final class Cleanup {
  public static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("cleanup-", 0).daemon().factory());

  private Cleanup() {}
}
