package dev.quorate.sql.dml;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.dml.DeferredChecks.ChildRow;
import dev.quorate.sql.dml.DeferredChecks.PendingCheck;
import dev.quorate.sql.dml.ForeignKeyMapping.Reference;
import dev.quorate.transaction.Key;
import java.util.HashSet;
import java.util.Set;

/** A key that is missing from a parent table, and the children that may therefore not have it. */
final class PendingReference {
  final Reference reference;
  final boolean isFromChild;
  private final Set<Key> childKeys = new HashSet<>();
  private boolean coversAllChildren;

  PendingReference(Reference reference, boolean isFromChild) {
    this.reference = reference;
    this.isFromChild = isFromChild;
  }

  /** Takes the checks in the order of their writes. */
  void addCheck(PendingCheck check, int childStorageId) {
    ChildRow row = check.childRow();
    // A rewrite of the table since the write has given the row another key.
    if (row == null || KeySpace.getId(row.key()) != childStorageId) {
      coversAllChildren = true;
    } else if (row.previousKey() == null || childKeys.remove(new Key(row.previousKey()))) {
      childKeys.add(new Key(row.key()));
    }
  }

  boolean coversChild(byte[] childKey) {
    return coversAllChildren || childKeys.contains(new Key(childKey));
  }
}
