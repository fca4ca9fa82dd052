package dev.quorate.sql.builtin;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.ExpiringKeys;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Idempotency keys: at most one transaction of a role commits with a given key during the retention
 * period.
 *
 * <p>A key is an ordinary write of its transaction, so it is present exactly if that transaction
 * committed. It is one of the {@link ExpiringKeys}, so a lookup covers each unexpired epoch.
 *
 * <p>Every use of a key first locks it under epoch 0, where nothing is stored, and only then reads
 * the epoch. So no earlier holder has written under a later epoch.
 *
 * <p>{@link ClusterVersion#V1} stored a key without its role and in a legacy epoch. Such a key
 * counts for every role until it expires.
 */
public final class IdempotencyKeys implements Extension {
  private static final int LOCK_EPOCH = 0;

  private static final int MAX_KEY_BYTES = 255;

  private static final String COMMITTED = "committed";

  /** No UTF-8 text starts with this byte, so a role's key never equals a shared one. */
  private static final byte ROLE_MARKER = (byte) 0xFF;

  /** The two stored forms of a key: with the OID of the current role, and without. */
  private record Key(byte[] ofRole, byte[] shared) {}

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    builder
        .define("quorate_set_idempotency_key(text) xid8")
        .markVolatile()
        .addEffects(
            Effect.WRITES_ROWS, Effect.TAKES_TRANSACTION_LOCK, Effect.ASSIGNS_TRANSACTION_ID)
        .acceptNulls()
        .asNary((context, arguments) ->
            claimKey(ExecutionContext.from(context), (String) arguments[0]));
    // The queries lock, to learn of a transaction that holds the key and has not yet ended.
    builder
        .define("quorate_idempotency_status(text) text")
        .markVolatile()
        .addEffects(Effect.TAKES_TRANSACTION_LOCK)
        .withCoordinatorResultCheck((context, arguments, status) -> {
          if (COMMITTED.equals(status)) {
            requireKeyInSnapshot(ExecutionContext.from(context), (String) arguments[0]);
          }
        })
        .asUnary((context, key) ->
            getStatus(
                ExecutionContext.from(context).getTransaction(),
                encodeKey(ExecutionContext.from(context), (String) key)));
    builder
        .define("quorate_idempotency_xact_id(text) xid8")
        .markVolatile()
        .addEffects(Effect.TAKES_TRANSACTION_LOCK)
        .withCoordinatorResultCheck((context, arguments, ownerId) -> {
          if (ownerId != null) {
            requireKeyInSnapshot(ExecutionContext.from(context), (String) arguments[0]);
          }
        })
        .asUnary((context, key) ->
            waitForOwner(
                ExecutionContext.from(context).getTransaction(),
                encodeKey(ExecutionContext.from(context), (String) key),
                LockMode.SHARE));
  }

  private long claimKey(ExecutionContext context, @Nullable String text) {
    context.requireWritable("quorate_set_idempotency_key()");
    Transaction transaction = context.getTransaction();
    Key key = encodeKey(context, text);
    Long ownerId = waitForOwner(transaction, key, LockMode.UPDATE);
    int epoch = ExpiringKeys.DAILY.getCurrentEpoch(transaction.getUptimeHours());
    long transactionId = transaction.revealId();
    if (ownerId != null && ownerId != transactionId) {
      throw new SqlException(
              SqlState.UNIQUE_VIOLATION,
              "idempotency key \"" + text + "\" has already been committed")
          .with(SqlException.Field.DETAIL, "It was committed by transaction " + ownerId + ".")
          .with(SqlException.Field.CONSTRAINT, "quorate_idempotency_key");
    }
    transaction.put(
        toStoredKey(epoch, key.ofRole()),
        ByteBuffer.allocate(Long.BYTES).putLong(transactionId).array(),
        ColumnMasks.ALL);
    return transactionId;
  }

  private static String getStatus(Transaction transaction, Key key) {
    // The holder of the lock may be a duplicate of a transaction that has committed.
    boolean isFree = transaction.tryLock(toStoredKey(LOCK_EPOCH, key.ofRole()), LockMode.SHARE);
    Long ownerId = findOwner(transaction, key);
    if (ownerId == null) {
      return isFree ? "not committed" : "in progress";
    }
    return transaction.hasEffects() && ownerId == transaction.revealId()
        ? "in progress"
        : COMMITTED;
  }

  /**
   * A serializable transaction that is told of a commit must see its rows. On the coordinator, the
   * locked read of the key advances the snapshot or fails. A replica's snapshot cannot advance.
   */
  private static void requireKeyInSnapshot(ExecutionContext context, String text) {
    Transaction transaction = context.getTransaction();
    if (transaction.isReadOnly()
        && context.getSession().isSerializable()
        && findOwner(transaction, encodeKey(context, text)) == null) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: idempotency key \""
              + text
              + "\" was committed after this transaction's snapshot");
    }
  }

  private static @Nullable Long waitForOwner(Transaction transaction, Key key, LockMode mode) {
    transaction.getForUpdate(toStoredKey(LOCK_EPOCH, key.ofRole()), mode, ColumnMasks.NONE);
    return findOwner(transaction, key);
  }

  /**
   * Returns the ID of the transaction that wrote {@code key}, or null. It reads the newest commit,
   * except on a replica.
   */
  private static @Nullable Long findOwner(Transaction transaction, Key key) {
    Long ownerId = readOwner(transaction, ExpiringKeys.DAILY, key.ofRole());
    return ownerId != null ? ownerId : readOwner(transaction, ExpiringKeys.LEGACY, key.shared());
  }

  private static @Nullable Long readOwner(
      Transaction transaction, ExpiringKeys epochs, byte[] key) {
    long uptimeHours = transaction.getUptimeHours();
    int oldestEpoch = epochs.getOldestEpoch(uptimeHours);
    for (int epoch = epochs.getCurrentEpoch(uptimeHours); epoch >= oldestEpoch; epoch--) {
      byte[] storedKey = toStoredKey(epoch, key);
      byte[] value =
          transaction.isReadOnly()
              ? transaction.get(storedKey, ColumnMasks.ALL)
              : transaction.getForUpdate(storedKey, LockMode.KEY_SHARE, ColumnMasks.ALL);
      if (value != null) {
        return ByteBuffer.wrap(value).getLong();
      }
    }
    return null;
  }

  private static byte[] toStoredKey(int epoch, byte[] key) {
    return TableLayout.concatenate(ExpiringKeys.getPrefix(epoch), key);
  }

  private static Key encodeKey(ExecutionContext context, @Nullable String text) {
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
    key =
        TableLayout.concatenate(
            DatabaseDefinition.createKeyPart(context.getSession().getDatabaseOid()), key);
    ByteBuffer ofRole = ByteBuffer.allocate(1 + Integer.BYTES + key.length);
    return new Key(
        ofRole.put(ROLE_MARKER).putInt(context.getCurrentRole().oid()).put(key).array(), key);
  }
}
