package dev.quorate.transaction.engine;

import static java.util.Objects.requireNonNull;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.LockContention;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.apply.AppliedSnapshot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The storage accesses of one statement, in the form in which they travel to the coordinator. A
 * statement is a function of its parameters, its volatile values, the schema and what it reads, so
 * equal reads imply equal writes and an equal reply.
 *
 * <p>A log is the snapshot's term, LSN and schema version, the reads and locks in the order of
 * execution, and then the writes. It is part of the forwarding format, with the ordinals of the
 * lock modes.
 */
final class AccessLog {
  /** The ordinal is part of the format. */
  private enum Operation {
    LOCK_TABLE,
    READ,
    /** Locks a key and compares its value. */
    LOCK,
    /** Locks a key whose value the statement itself has written. */
    LOCK_WRITTEN,
    WRITE,
    /**
     * Reads an earlier statement's write. No snapshot vouches for the value: that statement may
     * write other keys on the coordinator.
     */
    READ_BUFFERED,
    /** Locks an earlier statement's write, for whose value no snapshot vouches either. */
    LOCK_BUFFERED
  }

  private static final Operation[] OPERATIONS = Operation.values();
  private static final LockMode[] LOCK_MODES = LockMode.values();
  private static final TableLockMode[] TABLE_LOCK_MODES = TableLockMode.values();
  private static final int INITIAL_BYTES = 256;
  private static final int MAX_FIXED_ENTRY_BYTES = 2 + Long.BYTES + 2 * Integer.BYTES;

  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BYTES);

  /** Discards the entries, and starts the log of a statement that reads {@code snapshot}. */
  void start(AppliedSnapshot snapshot) {
    buffer.clear().putLong(snapshot.state().appliedTerm()).putLong(snapshot.state().appliedLsn());
    buffer.putLong(snapshot.schemaVersion());
  }

  void addTableLock(long tableId, TableLockMode mode) {
    startEntry(Operation.LOCK_TABLE, mode.ordinal(), tableId, 0);
  }

  void addRead(byte[] key, long columnMask, byte @Nullable [] value, boolean isBuffered) {
    addKeyEntry(isBuffered ? Operation.READ_BUFFERED : Operation.READ, 0, columnMask, key, value);
  }

  void addLock(
      byte[] key, LockMode mode, long revealedMask, byte @Nullable [] value, boolean isBuffered) {
    addKeyEntry(
        isBuffered ? Operation.LOCK_BUFFERED : Operation.LOCK,
        mode.ordinal(),
        revealedMask,
        key,
        value);
  }

  void addLockOfWrittenKey(byte[] key, LockMode mode) {
    addKeyEntry(Operation.LOCK_WRITTEN, mode.ordinal(), ColumnMasks.NONE, key, null);
  }

  /** Adds a write, or with a null {@code value} a deletion. No read or lock may follow. */
  void addWrite(byte[] key, long changedMask, byte @Nullable [] value) {
    addKeyEntry(Operation.WRITE, 0, changedMask, key, value);
  }

  int getSizeBytes() {
    return buffer.position();
  }

  byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  /** See {@link CoordinatedTransaction#repeatAccesses}. */
  static boolean repeat(
      byte[] log,
      ReadWriteTransaction transaction,
      @Nullable Predicate<LockContention> acceptsContention) {
    ByteBuffer input = ByteBuffer.wrap(log);
    long snapshotTerm = input.getLong();
    long snapshotLsn = input.getLong();
    // The coordinator knows nothing of the writes of other terms, so it must read their keys.
    long knownLsn = snapshotTerm == transaction.coordinator.getTerm() ? snapshotLsn : -1;
    if (input.getLong() != transaction.getSchemaVersion()) {
      return false;
    }
    while (input.hasRemaining()) {
      Operation operation = OPERATIONS[input.get()];
      int mode = input.get();
      long argument = input.getLong();
      if (operation == Operation.LOCK_TABLE) {
        transaction.lockTable(argument, TABLE_LOCK_MODES[mode]);
        continue;
      }
      byte[] key = requireNonNull(readBytes(input));
      byte[] value = readBytes(input);
      switch (operation) {
        case LOCK_WRITTEN -> transaction.repeatLockOfWrittenKey(key, LOCK_MODES[mode]);
        case WRITE -> {
          if (value == null) {
            transaction.delete(key);
          } else {
            transaction.put(key, value, argument);
          }
        }
        default -> {
          byte[] currentValue =
              switch (operation) {
                case READ -> transaction.repeatRead(key, argument, value, knownLsn);
                case LOCK ->
                    transaction.repeatLock(key, LOCK_MODES[mode], argument, value, knownLsn);
                case READ_BUFFERED -> transaction.get(key, argument);
                default -> transaction.getForUpdate(key, LOCK_MODES[mode], argument);
              };
          if (!Arrays.equals(value, currentValue)) {
            return false;
          }
        }
      }
      if (acceptsContention != null
          && operation == Operation.LOCK
          && LOCK_MODES[mode] != LockMode.KEY_SHARE) {
        LockContention contention =
            findContention(
                transaction.coordinator, new Key(key), value == null, snapshotLsn, knownLsn);
        if (contention != null && !acceptsContention.test(contention)) {
          return false;
        }
      }
    }
    return true;
  }

  private static @Nullable LockContention findContention(
      Coordinator coordinator, Key key, boolean wasAbsent, long snapshotLsn, long knownLsn) {
    LockStamps stamps = coordinator.lockStamps;
    // Every stamp is later than a snapshot of another term.
    if (knownLsn >= 0
        && !stamps.mayBeLockedAfter(key, knownLsn)
        && !coordinator.rows.spilledCommits.mayBeLockedAfter(key.bytes, knownLsn)) {
      return null;
    }
    return wasAbsent && stamps.hasHolderAfter(key, snapshotLsn)
        ? LockContention.INSERTION_RACE
        : LockContention.POSSIBLE;
  }

  private void addKeyEntry(
      Operation operation, int mode, long mask, byte[] key, byte @Nullable [] value) {
    startEntry(operation, mode, mask, key.length + (value == null ? 0 : value.length));
    buffer.putInt(key.length).put(key).putInt(value == null ? -1 : value.length);
    if (value != null) {
      buffer.put(value);
    }
  }

  private void startEntry(Operation operation, int mode, long argument, int variableBytes) {
    int requiredBytes = buffer.position() + MAX_FIXED_ENTRY_BYTES + variableBytes;
    if (requiredBytes > buffer.capacity()) {
      buffer = ByteBuffer.allocate(2 * requiredBytes).put(buffer.flip());
    }
    buffer.put((byte) operation.ordinal()).put((byte) mode).putLong(argument);
  }

  private static byte @Nullable [] readBytes(ByteBuffer input) {
    int length = input.getInt();
    if (length < 0) {
      return null;
    }
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }
}
