package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.AscendingLookup;
import dev.quorate.transaction.control.StatementControl;
import org.jspecify.annotations.Nullable;

/** The view of the row store that one snapshot holds, and replaces as its position moves. */
final class PinnedView {
  /** An attempt that reads more locked keys than this from one view is taken for a bulk write. */
  private static final int LOOKUP_THRESHOLD_READS = 64;

  private final History history;
  private final StatementControl control;
  private View view;
  private int storedReadCount;
  private @Nullable AscendingLookup lookup;

  PinnedView(History history, StatementControl control) {
    this(history, control, history.acquireView());
  }

  private PinnedView(History history, StatementControl control, View view) {
    this.history = history;
    this.control = control;
    this.view = view;
  }

  /** Returns another holder of the same view, which the caller must close. */
  PinnedView openCopy() {
    view.retain();
    return new PinnedView(history, control, view);
  }

  View get() {
    return view;
  }

  /** Returns the newest commit, after taking the view that is current when that is read. */
  Commit pinNewest() {
    Commit position = history.getLast();
    // The view must still be current after the position was read, or freezing could lose commits.
    while (!view.equals(history.peekView())) {
      view.close();
      view = history.acquireView();
      position = history.getLast();
    }
    return position;
  }

  /** Reads a locked key. Many such reads in one attempt share an iterator. */
  byte @Nullable [] readLocked(byte[] key) {
    if (lookup == null && control.mayReadDisk() && ++storedReadCount > LOOKUP_THRESHOLD_READS) {
      lookup = new AscendingLookup(view.rows);
    }
    return lookup == null ? view.rows.get(key, control) : lookup.get(key, control);
  }

  void closeLookup() {
    storedReadCount = 0;
    if (lookup != null) {
      lookup.close();
      lookup = null;
    }
  }

  /** Takes the newest view, unless it is already past {@code position}. */
  void update(Commit position) {
    View current = history.peekView();
    if (current.equals(view) || current.base.sequence > position.sequence) {
      return;
    }
    View newest = history.acquireView();
    if (newest.base.sequence <= position.sequence) {
      closeLookup();
      view.close();
      view = newest;
    } else {
      newest.close();
    }
  }

  void close() {
    closeLookup();
    view.close();
  }
}
