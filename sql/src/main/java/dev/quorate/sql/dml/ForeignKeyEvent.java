package dev.quorate.sql.dml;

import dev.quorate.sql.type.Values;

/** An action or a check of a foreign key that the write of one row leaves. */
interface ForeignKeyEvent extends AfterEvent {
  ForeignKeyEnforcer enforcer();

  /** Returns the key whose children {@link #run} may look up. */
  ForeignKeyMapping.Reference reference();

  /** Returns the heap size of the event with its {@link #reference}. */
  default long estimateReferenceBytes() {
    return 2L * OVERHEAD_BYTES
        + reference().key().length
        + Values.estimateRowBytes(reference().values());
  }

  @Override
  default void announceLookups(ChildFinders finders) {
    finders.getFinder(enforcer().mapping).expectReference(reference());
  }
}
