package dev.quorate.transaction.versions;

import dev.quorate.transaction.apply.Change;
import org.jspecify.annotations.Nullable;

/** The versions in a scan's range that the row store's snapshot lacks, in scan order. */
@FunctionalInterface
public interface Overlay {
  Overlay EMPTY = () -> null;

  /** Returns the visible version of the next key, or null at the end. */
  @Nullable Change next();
}
