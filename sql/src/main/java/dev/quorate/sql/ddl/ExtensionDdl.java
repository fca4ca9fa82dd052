package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.BundledExtension;
import java.util.List;

/** CREATE EXTENSION. Each function of an extension becomes a routine of the catalog. */
final class ExtensionDdl {
  private ExtensionDdl() {}

  /** Returns whether the extension {@code name} needs no installation, and has no catalog entry. */
  static boolean isBuiltIn(Catalog catalog, String name) {
    return name.equals("pg_stat_statements")
        || name.equals("plpgsql")
        || (name.equals("uuid-ossp") && !catalog.getClusterVersion().isAtLeast(ClusterVersion.V4));
  }

  static void create(DdlContext context, DdlStatement.CreateExtension statement) {
    String name = statement.name();
    Catalog catalog = context.getCatalog();
    if (isBuiltIn(catalog, name)) {
      context.createExecutionContext().requireSuperuser("create extension " + name);
      return;
    }
    BundledExtension extension = BundledExtension.find(name);
    if (extension == null) {
      throw SqlException.unsupported("extension \"" + name + "\"");
    }
    catalog.requireClusterVersion(ClusterVersion.V4, "extension " + name);
    if (catalog.findExtension(name) != null) {
      context.skipOrThrow(
          statement.ifNotExists(),
          new SqlException(SqlState.DUPLICATE_OBJECT, "extension \"" + name + "\" already exists"));
      return;
    }
    SchemaDdl.requireCreateOnDatabase(context);
    // As in PostgreSQL, a trusted extension needs no privilege on its schema.
    NameResolver resolver = context.createResolver();
    Schema schema =
        statement.schema() != null
            ? resolver.resolveSchema(statement.schema())
            : resolver.getPathSchemas(false).isEmpty()
                ? resolver.resolveCreationSchema(QualifiedName.of(name))
                : resolver.getPathSchemas(false).getFirst();
    if (schema.isTemporary()) {
      throw SqlException.unsupported("an extension in the temporary schema");
    }
    List<Integer> memberOids =
        extension.listFunctions().stream()
            .map(function ->
                RoutineCreation.storeNative(
                    context,
                    schema,
                    function.signature(),
                    InstalledExtension.LANGUAGE,
                    function.volatility()))
            .toList();
    context.editor.put(
        new InstalledExtension(
            context.editor.allocateId(),
            schema.oid(),
            name,
            context.getCurrentRole().oid(),
            memberOids));
  }
}
