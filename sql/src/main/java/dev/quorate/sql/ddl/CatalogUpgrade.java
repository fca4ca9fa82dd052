package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.function.Consumer;

/**
 * Rewrites what a later cluster version would misread, in the transaction that stores that version.
 */
public final class CatalogUpgrade {
  private CatalogUpgrade() {}

  /** Applies {@code change} to the database of {@code execution}, ahead of {@link #run}. */
  public static void editDatabase(
      ExecutionContext execution, CatalogStore store, Consumer<CatalogEditor> change) {
    CatalogEditor editor =
        new DdlContext(execution, execution.getTransaction(), store, false).editor;
    change.accept(editor);
    editor.publish();
  }

  /** Runs each step up to {@code version}, which {@code versionWriter} stores. */
  public static void run(
      ExecutionContext execution,
      CatalogStore store,
      ClusterVersion version,
      Consumer<CatalogEditor> versionWriter) {
    // A change that began under the earlier version must not commit under this one.
    execution.getTransaction().lockSchema();
    DdlContext context = new DdlContext(execution, execution.getTransaction(), store, false);
    ClusterVersion oldVersion = context.getCatalog().getClusterVersion();
    if (oldVersion.isAtLeast(version)) {
      return;
    }
    if (oldVersion == ClusterVersion.V1) {
      LiteralMigration.run(context.editor, execution);
    }
    if (!oldVersion.isAtLeast(ClusterVersion.V3) && version.isAtLeast(ClusterVersion.V3)) {
      NullIfMigration.migrateCatalog(context.editor, execution);
      FunctionOidMigration.run(context);
    }
    ExecutionContext before = context.createExecutionContext();
    versionWriter.accept(context.editor);
    if (!oldVersion.isAtLeast(ClusterVersion.V4) && version.isAtLeast(ClusterVersion.V4)) {
      ViewMigration.run(context, before);
      DatabaseDdl.createStandardDatabases(context);
    }
    if (!oldVersion.isAtLeast(ClusterVersion.V5) && version.isAtLeast(ClusterVersion.V5)) {
      DefinitionRepair.run(context, oldVersion);
      // A catalog has the predefined roles of the release that first stored it.
      Catalog.PREDEFINED_ROLES.stream()
          .filter(role -> context.getCatalog().findRole(role.name()) == null)
          .forEach(context.editor::put);
    }
    context.editor.publish();
    store.prepareCommit(context.transaction);
  }
}
