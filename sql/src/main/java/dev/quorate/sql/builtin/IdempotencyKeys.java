package dev.quorate.sql.builtin;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionContext;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.table.KeySpace;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Idempotency keys: at most one transaction commits with a given key during the retention period.
 *
 * <p>A key is an ordinary write of its transaction, so it is present exactly if that transaction
 * committed. Keys are stored under their epoch, a week of the statement's timestamp, and expire a
 * whole epoch at a time. A lookup covers the previous epoch, which gives a retention of 7 to 14
 * days, and the next one, in case another node's clock was ahead.
 */
public final class IdempotencyKeys implements Extension {
  private static final long EPOCH_MICROSECONDS = 7 * DateTimes.MICROSECONDS_PER_DAY;
  private static final int MAX_KEY_BYTES = 255;

  private volatile int purgedEpoch;

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    builder
        .define("quorate_set_idempotency_key(text) xid8")
        .markVolatile()
        .acceptNulls()
        .asNary((context, arguments) ->
            claimKey(ExecutionContext.from(context), (String) arguments[0]));
    builder
        .define("quorate_idempotency_status(text) text")
        .markVolatile()
        .asUnary((context, key) ->
            getStatus(
                ExecutionContext.from(context).getTransaction(),
                encodeKey((String) key),
                getEpoch(context)));
    builder
        .define("quorate_idempotency_xact_id(text) xid8")
        .markVolatile()
        .asUnary((context, key) ->
            findOwner(
                ExecutionContext.from(context).getTransaction(),
                encodeKey((String) key),
                getEpoch(context),
                LockMode.SHARE));
  }

  /** The queries lock, to learn of a transaction that holds the key and has not yet ended. */
  @Override
  public Set<String> getWritingFunctionNames() {
    return Set.of(
        "quorate_set_idempotency_key", "quorate_idempotency_status", "quorate_idempotency_xact_id");
  }

  private long claimKey(ExecutionContext context, @Nullable String text) {
    context.requireWritable("quorate_set_idempotency_key()");
    Transaction transaction = context.getTransaction();
    byte[] key = encodeKey(text);
    int epoch = getEpoch(context);
    Long ownerId = findOwner(transaction, key, epoch, LockMode.UPDATE);
    long transactionId = transaction.revealId();
    if (ownerId != null && ownerId != transactionId) {
      throw new SqlException(
              SqlState.UNIQUE_VIOLATION,
              "idempotency key \"" + text + "\" has already been committed")
          .with(SqlException.Field.DETAIL, "It was committed by transaction " + ownerId + ".")
          .with(SqlException.Field.CONSTRAINT, "quorate_idempotency_key");
    }
    transaction.put(
        toStoredKey(epoch, key),
        ByteBuffer.allocate(Long.BYTES).putLong(transactionId).array(),
        ColumnMasks.ALL);
    if (purgedEpoch < epoch) {
      // If this transaction aborts, the next epoch's purge covers the same range. One unused epoch
      // is kept, so that a node whose clock is behind reads nothing that was discarded.
      transaction.discardRange(
          KeySpace.IDEMPOTENCY.getPrefix(0), KeySpace.IDEMPOTENCY.getPrefix(epoch - 2));
      purgedEpoch = epoch;
    }
    return transactionId;
  }

  private static String getStatus(Transaction transaction, byte[] key, int epoch) {
    for (int candidate = epoch - 1; candidate <= epoch + 1; candidate++) {
      if (!transaction.tryLock(toStoredKey(candidate, key), LockMode.SHARE)) {
        return "in progress";
      }
    }
    Long ownerId = findOwner(transaction, key, epoch, LockMode.SHARE);
    if (ownerId == null) {
      return "not committed";
    }
    return transaction.hasEffects() && ownerId == transaction.revealId()
        ? "in progress"
        : "committed";
  }

  /** Locks {@code key} and returns the ID of the transaction that wrote it, or null. */
  private static @Nullable Long findOwner(
      Transaction transaction, byte[] key, int epoch, LockMode mode) {
    for (int candidate = epoch - 1; candidate <= epoch + 1; candidate++) {
      byte[] value = transaction.getForUpdate(toStoredKey(candidate, key), mode, ColumnMasks.ALL);
      if (value != null) {
        return ByteBuffer.wrap(value).getLong();
      }
    }
    return null;
  }

  private static int getEpoch(FunctionContext context) {
    return (int) (context.getStatementTimestamp() / EPOCH_MICROSECONDS);
  }

  private static byte[] toStoredKey(int epoch, byte[] key) {
    return TableLayout.concatenate(KeySpace.IDEMPOTENCY.getPrefix(epoch), key);
  }

  private static byte[] encodeKey(@Nullable String text) {
    if (text == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "an idempotency key must not be null");
    }
    byte[] key = text.getBytes(StandardCharsets.UTF_8);
    if (key.length == 0 || key.length > MAX_KEY_BYTES) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "an idempotency key must have 1 to " + MAX_KEY_BYTES + " bytes, not " + key.length);
    }
    return key;
  }
}
