package dev.quorate.sql.binder;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.parser.Parser;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.StatementMemory;

/**
 * Reserves the memory of the parts of a plan that the length of the client's text does not bound:
 * stored or computed text, and the columns of its tables.
 */
public final class PlanSize {
  private static final int BYTES_PER_CHARACTER = 4;
  private static final int BYTES_PER_DELIMITER = 100;
  private static final int BYTES_PER_COLUMN = 64;

  /** A smaller plan counts as no work, so it can be made on an event loop. */
  private static final int ALLOWANCE_BYTES = 256 << 10;

  private static final int BYTES_PER_WORK_UNIT = 1 << 10;

  private final FunctionContext context;
  private long sizeBytes;
  private long chargedBytes = ALLOWANCE_BYTES;

  public PlanSize(FunctionContext context) {
    this.context = context;
  }

  /** Estimates the syntax tree and the plan of {@code sql}. */
  public static long estimateBytes(String sql) {
    return (long) sql.length() * BYTES_PER_CHARACTER
        + Parser.countDelimiters(sql) * BYTES_PER_DELIMITER;
  }

  /** Throws 54000 if one statement may not take {@code sizeBytes} of {@code budget} to plan. */
  public static void checkLimit(long sizeBytes, MemoryBudget budget) {
    long limitBytes = budget.getCapacityBytes() / 2;
    if (sizeBytes > limitBytes) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the statement needs about %d MB to plan, and this node's limit is %d MB"
                  .formatted(Math.ceilDiv(sizeBytes, 1 << 20), limitBytes >> 20))
          .with(SqlException.Field.HINT, "Split it, or load the rows with COPY.");
    }
  }

  /** Reserves memory to parse and plan {@code sql}, or throws 53200 or 54000. */
  public void addText(String sql) {
    // The length alone moves a long text off the event loop, before it is scanned.
    addBytes((long) sql.length() * BYTES_PER_CHARACTER);
    addBytes(Parser.countDelimiters(sql) * BYTES_PER_DELIMITER);
  }

  void addColumns(int columnCount) {
    addBytes((long) columnCount * BYTES_PER_COLUMN);
  }

  private void addBytes(long addedBytes) {
    sizeBytes += addedBytes;
    if (sizeBytes - chargedBytes >= BYTES_PER_WORK_UNIT) {
      checkLimit(sizeBytes, MemoryBudget.PROCESS);
      context.chargeWork((int) ((sizeBytes - chargedBytes) / BYTES_PER_WORK_UNIT));
      chargedBytes = sizeBytes;
      StatementMemory.reserveStructure(sizeBytes);
    }
  }
}
