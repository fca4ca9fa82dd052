package dev.quorate.transaction.apply;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.SnapshotDescriptor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The position of a row store in the log, stored atomically with its rows.
 *
 * @param appliedLsn the last event whose effect the store holds; 0 for an empty store
 * @param appliedTerm the term of that event
 * @param replayLsn the first event of the oldest undecided transaction, or {@code appliedLsn + 1}.
 *     Replay starts here, so the log must be kept from here.
 * @param termBeforeReplay the term of the event at {@code replayLsn - 1}
 * @param configurationLsn the last CONFIGURATION event up to {@code appliedLsn}, or 0
 * @param configuration the payload of that event
 */
public record AppliedState(
    long appliedLsn,
    long appliedTerm,
    long replayLsn,
    long termBeforeReplay,
    long configurationLsn,
    byte[] configuration) {
  /** Covers the reserved keys and the payloads of transaction events. */
  private static final int FORMAT_VERSION = 1;

  /** Returns the same position in the replication protocol's terms. */
  public SnapshotDescriptor toDescriptor() {
    return new SnapshotDescriptor(
        appliedLsn,
        appliedTerm,
        replayLsn,
        termBeforeReplay,
        configurationLsn,
        configuration.length == 0 ? null : Configuration.decode(ByteBuffer.wrap(configuration)));
  }

  public byte[] encode() {
    return ByteBuffer.allocate(Integer.BYTES + 5 * Long.BYTES + configuration.length)
        .putInt(FORMAT_VERSION)
        .putLong(appliedLsn)
        .putLong(appliedTerm)
        .putLong(replayLsn)
        .putLong(termBeforeReplay)
        .putLong(configurationLsn)
        .put(configuration)
        .array();
  }

  public static AppliedState decode(byte @Nullable [] encoded) {
    if (encoded == null) {
      return new AppliedState(0, 0, 1, 0, 0, new byte[0]);
    }
    ByteBuffer buffer = ByteBuffer.wrap(encoded);
    int version = buffer.getInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "the row store has format version %d, and this release reads version %d"
              .formatted(version, FORMAT_VERSION));
    }
    byte[] configuration = new byte[buffer.remaining() - 5 * Long.BYTES];
    buffer.get(encoded.length - configuration.length, configuration);
    return new AppliedState(
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        configuration);
  }
}
