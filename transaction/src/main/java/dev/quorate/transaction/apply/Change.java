package dev.quorate.transaction.apply;

import dev.quorate.storage.rows.RowBatch;
import dev.quorate.transaction.ReservedKeys;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One logged write. */
public interface Change {
  /** The ordinal is part of the disk and peer formats. */
  enum Kind {
    PUT,
    DELETE,
    /** Deletes the keys from {@link #key} up to, but excluding, {@link #value}. */
    DELETE_RANGE
  }

  Kind kind();

  byte[] key();

  /** Null exactly for {@link Kind#DELETE}. */
  byte @Nullable [] value();

  default void addTo(RowBatch batch) {
    switch (kind()) {
      case PUT -> {
        // An annotation is never stored. The deletion keeps one batch entry for each change.
        if (ReservedKeys.isAnnotation(key())) {
          batch.delete(key());
        } else {
          batch.put(key(), Objects.requireNonNull(value()));
        }
      }
      case DELETE -> batch.delete(key());
      case DELETE_RANGE -> batch.deleteRange(key(), Objects.requireNonNull(value()));
    }
  }

  /** A change that takes no lock and has no version, because no snapshot read depends on it. */
  record Unversioned(Kind kind, byte[] key, byte @Nullable [] value) implements Change {}

  static Change put(byte[] key, byte[] value) {
    return new Unversioned(Kind.PUT, key, value);
  }

  static Change deleteRange(byte[] from, byte[] to) {
    return new Unversioned(Kind.DELETE_RANGE, from, to);
  }
}
