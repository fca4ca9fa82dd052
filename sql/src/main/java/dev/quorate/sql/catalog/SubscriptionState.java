package dev.quorate.sql.catalog;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.KeyReader;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of one subscription. It consists of ordinary keys, so it commits together with
 * the rows that it describes, and needs no schema lock. All LSNs are the publisher's.
 */
public record SubscriptionState(int subscriptionOid) {
  private static final byte FORMAT_VERSION = 1;

  // The IDs after the subscription's prefix. All higher ones are the OIDs of tables.
  private static final int PROGRESS_ID = 0;
  private static final int ERRORS_ID = 1;
  private static final int CONSUMER_ID = 2;

  /**
   * The position in the publisher's log.
   *
   * @param appliedLsn the ready tables have every transaction that committed before it
   * @param resumeLsn the same for the copied tables. It is at most {@code appliedLsn}, and is what
   *     the slot is told
   * @param skipLsn the commit of the transaction to skip, or 0
   * @param lastCommitLsn no later commit has been applied. It is 0 if unknown, and needs {@link
   *     ClusterVersion#V5}
   * @param sendTimestamp the publisher's time of the commit at {@code lastCommitLsn}, or 0 if there
   *     need not be one
   * @param receiptTimestamp the time of the last update, or 0
   * @param isStreaming whether a stream has advanced since the last error or definition change
   */
  public record Progress(
      long appliedLsn,
      long resumeLsn,
      long skipLsn,
      long lastCommitLsn,
      long sendTimestamp,
      long receiptTimestamp,
      boolean isStreaming) {
    /** Returns this for a stream that has ended, and must next skip {@code newSkipLsn}. */
    public Progress asStopped(long newSkipLsn) {
      return new Progress(
          appliedLsn, resumeLsn, newSkipLsn, lastCommitLsn, sendTimestamp, receiptTimestamp, false);
    }

    /** Returns this for a replay that may have any commits before {@link #appliedLsn}. */
    public Progress withUnknownCommits() {
      return new Progress(
          appliedLsn, resumeLsn, skipLsn, appliedLsn, 0, receiptTimestamp, isStreaming);
    }

    public Progress withoutLastCommit() {
      return new Progress(appliedLsn, resumeLsn, skipLsn, 0, 0, receiptTimestamp, isStreaming);
    }
  }

  /**
   * The publisher's side of the stream. An unknown component is 0.
   *
   * @param processId the process that has last served the slot to its consumer
   * @param serverStartTimestamp the start of a server whose log has all applied commits
   */
  public record Sender(int processId, long serverStartTimestamp) {}

  /** The failed attempts. {@code lastTimestamp} is 0 if there was none. */
  public record Errors(long applyCount, long copyCount, long lastTimestamp, String lastMessage) {}

  public enum Phase {
    /** The table waits for its copy, or is being copied. */
    INITIAL('i'),
    /** The copy has committed, and the table lacks changes that the ready ones have. */
    COPIED('f'),
    READY('r');

    private final char code;

    Phase(char code) {
      this.code = code;
    }

    /** Returns {@code pg_subscription_rel.srsubstate}. */
    public char getCode() {
      return code;
    }
  }

  /**
   * The table's copy has the transactions that committed before {@code snapshotLsn}.
   *
   * @param copyTimestamp the publisher's time at the end of the copy, or 0. It needs {@link
   *     ClusterVersion#V5}
   * @param markerLsn the end of the logical message that the copy has left in the publisher's log,
   *     whose content is {@code copyTimestamp}, or 0
   * @param logChecksum for a copy without a marker, that of the publisher's log just before {@code
   *     snapshotLsn}, or 0
   */
  public record TableState(
      Phase phase, long snapshotLsn, long copyTimestamp, long markerLsn, long logChecksum) {
    public TableState(Phase phase, long snapshotLsn) {
      this(phase, snapshotLsn, 0, 0, 0);
    }

    /** Returns the position that the publisher's log had reached at the end of the copy. */
    public long getEndLsn() {
      return Math.max(snapshotLsn, markerLsn);
    }

    /** A marker or a checksum stays, since the slot may not have passed it. */
    public TableState asReady() {
      return new TableState(
          Phase.READY, snapshotLsn, markerLsn == 0 ? 0 : copyTimestamp, markerLsn, logChecksum);
    }
  }

  public Progress readProgress(KeyReader reader) {
    return decodeProgress(readValue(reader, PROGRESS_ID));
  }

  public void updateProgress(Transaction transaction, UnaryOperator<Progress> change) {
    Progress progress = change.apply(decodeProgress(lockValue(transaction, PROGRESS_ID)));
    boolean hasLastCommit = progress.lastCommitLsn() != 0;
    ByteBuffer value =
        allocateValue((hasLastCommit ? 6 : 5) * Long.BYTES + 1)
            .putLong(progress.appliedLsn())
            .putLong(progress.resumeLsn())
            .putLong(progress.skipLsn())
            .putLong(progress.sendTimestamp())
            .putLong(progress.receiptTimestamp())
            .put((byte) (progress.isStreaming() ? 1 : 0));
    writeValue(
        transaction, PROGRESS_ID, hasLastCommit ? value.putLong(progress.lastCommitLsn()) : value);
  }

  /**
   * Makes {@code clusterId} the slot's consumer. Returns false if another cluster already is, which
   * means that this one was restored from that one's data.
   */
  public boolean tryClaimSlot(Transaction transaction, long clusterId) {
    byte[] value = lockValue(transaction, CONSUMER_ID);
    if (value == null) {
      assignSlot(transaction, clusterId);
    }
    return value == null || openValue(value).getLong() == clusterId;
  }

  /** Makes {@code clusterId} the slot's consumer, in place of any other. */
  public void assignSlot(Transaction transaction, long clusterId) {
    byte[] value = lockValue(transaction, CONSUMER_ID);
    if (value == null || openValue(value).getLong() != clusterId) {
      writeValue(transaction, CONSUMER_ID, allocateValue(Long.BYTES).putLong(clusterId));
    }
  }

  public Sender readSender(KeyReader reader) {
    byte[] value = readValue(reader, CONSUMER_ID);
    if (value == null || value.length == 1 + Long.BYTES) {
      return new Sender(0, 0);
    }
    ByteBuffer input = openValue(value).position(1 + Long.BYTES);
    return new Sender(input.getInt(), readOptionalLong(input));
  }

  /** It needs {@link ClusterVersion#V5}, and a claimed slot. */
  public void writeSender(Transaction transaction, Sender sender) {
    long clusterId =
        openValue(Objects.requireNonNull(lockValue(transaction, CONSUMER_ID))).getLong();
    writeValue(
        transaction,
        CONSUMER_ID,
        allocateValue(2 * Long.BYTES + Integer.BYTES)
            .putLong(clusterId)
            .putInt(sender.processId())
            .putLong(sender.serverStartTimestamp()));
  }

  public Errors readErrors(KeyReader reader) {
    return decodeErrors(readValue(reader, ERRORS_ID));
  }

  public void addError(Transaction transaction, boolean isCopy, long timestamp, String message) {
    Errors errors = decodeErrors(lockValue(transaction, ERRORS_ID));
    byte[] text = message.getBytes(StandardCharsets.UTF_8);
    writeValue(
        transaction,
        ERRORS_ID,
        allocateValue(3 * Long.BYTES + text.length)
            .putLong(errors.applyCount() + (isCopy ? 0 : 1))
            .putLong(errors.copyCount() + (isCopy ? 1 : 0))
            .putLong(timestamp)
            .put(text));
  }

  /** Returns the states by table OID. Those of tables that {@code catalog} lacks are omitted. */
  public SortedMap<Integer, TableState> readTables(KeyReader reader, Catalog catalog) {
    SortedMap<Integer, TableState> tables = new TreeMap<>();
    try (KeyCursor cursor =
        reader.scanWithoutValidation(createKey(CONSUMER_ID + 1), getEndKey(), false)) {
      while (cursor.next()) {
        int tableOid = ByteBuffer.wrap(cursor.getKey()).getInt(KeySpace.PREFIX_LENGTH);
        if (catalog.find(Table.class, tableOid) != null) {
          tables.put(tableOid, decodeTable(cursor.getValue()));
        }
      }
    }
    return tables;
  }

  /** Locks the state of a table, and returns it, or null if the table is not subscribed. */
  public @Nullable TableState lockTable(Transaction transaction, int tableOid) {
    byte[] value = lockValue(transaction, tableOid);
    return value == null ? null : decodeTable(value);
  }

  public void writeTable(Transaction transaction, int tableOid, TableState table) {
    boolean identifiesCopy = table.copyTimestamp() != 0 || table.logChecksum() != 0;
    ByteBuffer value =
        allocateValue(1 + (identifiesCopy ? 4 : 1) * Long.BYTES)
            .put((byte) table.phase().ordinal())
            .putLong(table.snapshotLsn());
    if (identifiesCopy) {
      value.putLong(table.copyTimestamp()).putLong(table.markerLsn()).putLong(table.logChecksum());
    }
    writeValue(transaction, tableOid, value);
  }

  public void removeTable(Transaction transaction, int tableOid) {
    transaction.delete(createKey(tableOid));
  }

  /** Frees all keys at commit. */
  public void discard(Transaction transaction) {
    transaction.discardRange(KeySpace.SUBSCRIPTION.getPrefix(subscriptionOid), getEndKey());
  }

  private static Progress decodeProgress(byte @Nullable [] value) {
    if (value == null) {
      return new Progress(0, 0, 0, 0, 0, 0, false);
    }
    ByteBuffer input = openValue(value);
    long appliedLsn = input.getLong();
    long resumeLsn = input.getLong();
    long skipLsn = input.getLong();
    long sendTimestamp = input.getLong();
    long receiptTimestamp = input.getLong();
    boolean isStreaming = input.get() != 0;
    return new Progress(
        appliedLsn,
        resumeLsn,
        skipLsn,
        readOptionalLong(input),
        sendTimestamp,
        receiptTimestamp,
        isStreaming);
  }

  private static Errors decodeErrors(byte @Nullable [] value) {
    if (value == null) {
      return new Errors(0, 0, 0, "");
    }
    ByteBuffer input = openValue(value);
    return new Errors(
        input.getLong(),
        input.getLong(),
        input.getLong(),
        StandardCharsets.UTF_8.decode(input).toString());
  }

  private static TableState decodeTable(byte[] value) {
    ByteBuffer input = openValue(value);
    return new TableState(
        Phase.values()[input.get()],
        input.getLong(),
        readOptionalLong(input),
        readOptionalLong(input),
        readOptionalLong(input));
  }

  private static long readOptionalLong(ByteBuffer input) {
    return input.hasRemaining() ? input.getLong() : 0;
  }

  private static ByteBuffer openValue(byte[] value) {
    if (value[0] != FORMAT_VERSION) {
      throw new IllegalStateException(
          "subscription state format version is " + value[0] + "; expected " + FORMAT_VERSION);
    }
    return ByteBuffer.wrap(value).position(1);
  }

  private static ByteBuffer allocateValue(int length) {
    return ByteBuffer.allocate(1 + length).put(FORMAT_VERSION);
  }

  private byte @Nullable [] readValue(KeyReader reader, int id) {
    try (KeyCursor cursor = reader.scanWithoutValidation(createKey(id), createKey(id + 1), false)) {
      return cursor.next() ? cursor.getValue() : null;
    }
  }

  private byte @Nullable [] lockValue(Transaction transaction, int id) {
    return transaction.getForUpdate(createKey(id), LockMode.UPDATE, ColumnMasks.NONE);
  }

  private void writeValue(Transaction transaction, int id, ByteBuffer value) {
    transaction.put(createKey(id), value.array(), ColumnMasks.ALL);
  }

  private byte[] createKey(int id) {
    return ByteBuffer.allocate(KeySpace.PREFIX_LENGTH + Integer.BYTES)
        .put(KeySpace.SUBSCRIPTION.getPrefix(subscriptionOid))
        .putInt(id)
        .array();
  }

  private byte[] getEndKey() {
    return KeySpace.SUBSCRIPTION.getPrefix(subscriptionOid + 1);
  }
}
