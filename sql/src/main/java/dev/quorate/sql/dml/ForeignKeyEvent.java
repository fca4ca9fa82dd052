package dev.quorate.sql.dml;

/** An action or a check of a foreign key that the write of one row leaves. */
interface ForeignKeyEvent extends AfterEvent {
  ForeignKeyEnforcer enforcer();

  /** Returns the key whose children {@link #run} may look up. */
  ForeignKeyMapping.Reference reference();

  @Override
  default void announceLookups(ChildFinders finders) {
    finders.getFinder(enforcer().mapping).expectReference(reference());
  }
}
