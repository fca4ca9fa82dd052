package dev.quorate.cluster.faults;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs each {@link StreamClient} of a workload on a thread of its own. */
final class StreamClients implements AutoCloseable {
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final List<StreamClient> clients = new ArrayList<>();
  private final List<Future<?>> results = new ArrayList<>();
  private volatile boolean isClosed;

  void startClient(StreamClient client) {
    clients.add(client);
    results.add(
        threads.submit(() -> {
          while (!isClosed && !client.isFinished()) {
            client.runStep();
          }
          return null;
        }));
  }

  /** Call it after the writers have stopped. */
  void finishClients() throws SQLException {
    for (int index = 0; index < clients.size(); index++) {
      if (results.get(index).state() == Future.State.FAILED) {
        Throwable cause = results.get(index).exceptionNow();
        throw new IllegalStateException("a stream client crashed: " + cause, cause);
      }
      clients.get(index).finish();
    }
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    threads.shutdown();
    for (StreamClient client : clients) {
      client.close();
    }
  }
}
