package dev.quorate.server.diagnostics;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.quorate.sql.parser.StatementNormalizer;
import java.util.Locale;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the lines of {@code log_min_duration_statement}. It has its own thread and a bounded
 * queue, because a stalled stderr must not stall an event loop. It is thread-safe.
 */
public final class SlowStatementLog implements AutoCloseable {
  private static final int MAX_QUEUE_LENGTH = 1_024;

  /** {@code sqlState} is null if the statement succeeded. */
  public record Event(
      int processId,
      String user,
      String applicationName,
      long queryId,
      long nanos,
      @Nullable String sqlState,
      String sql) {}

  private final Consumer<String> output;
  private final AtomicLong droppedCount = new AtomicLong();
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUE_LENGTH),
          Thread.ofPlatform().name("statement-log").daemon().factory(),
          (_, _) -> droppedCount.incrementAndGet());

  SlowStatementLog(Consumer<String> output) {
    this.output = output;
  }

  public void add(Event event) {
    writer.execute(() -> write(event));
  }

  @Override
  public void close() {
    writer.shutdown();
  }

  private void write(Event event) {
    output.accept(
        String.format(
            Locale.ROOT,
            "duration: %.3f ms pid=%d user=%s application_name=%s query_id=%d%s statement: %s",
            event.nanos() / 1e6,
            event.processId(),
            quote(event.user()),
            quote(event.applicationName()),
            event.queryId(),
            event.sqlState() == null ? "" : " sqlstate=" + event.sqlState(),
            quote(StatementNormalizer.redactPasswords(event.sql()))));
    long count = writer.getQueue().isEmpty() ? droppedCount.getAndSet(0) : 0;
    if (count > 0) {
      output.accept(count + " slow statements were not logged, because the log queue was full");
    }
  }

  /** Escapes line breaks too, so that a client cannot forge a log line. */
  private static String quote(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}
