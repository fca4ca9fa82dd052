package dev.quorate.sql.catalog;

/** The session whose temporary objects a {@link CatalogEditor} reads and replaces. */
public interface TemporaryObjectOwner {
  int getProcessId();

  int getDatabaseOid();

  TemporaryObjects getTemporaryObjects();

  /** Sets the current {@code objects}, of which {@code sessionScopedObjects} outlast the commit. */
  void setTemporaryObjects(TemporaryObjects objects, TemporaryObjects sessionScopedObjects);
}
