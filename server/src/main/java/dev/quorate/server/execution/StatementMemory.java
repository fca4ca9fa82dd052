package dev.quorate.server.execution;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the heap that the syntax trees and plans of long statements take while they are parsed or
 * run, which is up to 70 times the length of their text. It is thread-safe.
 */
public final class StatementMemory {
  private static final int BYTES_PER_CHARACTER = 4;
  private static final int BYTES_PER_DELIMITER = 100;
  private static final int BYTES_PER_PERMIT = 1 << 10;

  private final int permitLimit;
  private final Semaphore permits;

  public StatementMemory(long limitBytes) {
    permitLimit = (int) Math.min(Integer.MAX_VALUE, limitBytes / BYTES_PER_PERMIT);
    permits = new Semaphore(permitLimit);
  }

  /** Runs {@code work} with the memory that {@code sql} may need, or throws if there is none. */
  public <T> T runWithin(String sql, Supplier<T> work) {
    long permitCount = estimateBytes(sql) / BYTES_PER_PERMIT;
    if (permitCount > permitLimit) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the statement needs about %d MB to plan, and this node's limit is %d MB"
                  .formatted(permitCount >> 10, permitLimit >> 10))
          .with(SqlException.Field.HINT, "Split it, or load the rows with COPY.");
    }
    if (!permits.tryAcquire((int) permitCount)) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "no memory is free to plan the statement, because other long statements are running");
    }
    try {
      return work.get();
    } finally {
      permits.release((int) permitCount);
    }
  }

  public static long estimateBytes(String sql) {
    return (long) sql.length() * BYTES_PER_CHARACTER
        + Parser.countDelimiters(sql) * BYTES_PER_DELIMITER;
  }
}
