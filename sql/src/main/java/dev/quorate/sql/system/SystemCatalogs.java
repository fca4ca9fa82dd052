package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.VirtualTable;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The relations and functions of {@code pg_catalog} and {@code information_schema}. */
public final class SystemCatalogs implements Extension {
  /** The tables whose rows depend on the catalog alone, and are kept for each catalog version. */
  private static final Map<String, BiConsumer<Catalog, CatalogRowBuilder>> CATALOG_TABLES =
      Map.ofEntries(
          Map.entry("pg_namespace", DatabaseRows::writeNamespaces),
          Map.entry("pg_default_acl", DatabaseRows::writeDefaultPrivileges),
          Map.entry("pg_init_privs", DatabaseRows::writeInitialPrivileges),
          Map.entry("pg_authid", DatabaseRows::writeRoles),
          Map.entry("pg_db_role_setting", DatabaseRows::writeSettingDefaults),
          Map.entry("pg_auth_members", DatabaseRows::writeMemberships),
          Map.entry("pg_am", (_, rows) -> DatabaseRows.writeAccessMethods(rows)),
          Map.entry("pg_opclass", (_, rows) -> OperatorClasses.writeClasses(rows)),
          Map.entry("pg_collation", (_, rows) -> DatabaseRows.writeCollations(rows)),
          Map.entry("pg_aggregate", RoutineRows::writeAggregates),
          Map.entry("pg_language", (_, rows) -> RoutineRows.writeLanguages(rows)),
          Map.entry("pg_tablespace", (_, rows) -> DatabaseRows.writeTablespaces(rows)),
          Map.entry("pg_class", RelationRows::writeClasses),
          Map.entry("pg_attribute", RelationRows::writeAttributes),
          Map.entry("pg_attrdef", RelationRows::writeDefaults),
          Map.entry("pg_sequence", RelationRows::writeSequences),
          Map.entry("pg_rewrite", RelationRows::writeViewRules),
          Map.entry("pg_index", ConstraintRows::writeIndexes),
          Map.entry("pg_inherits", PartitionRows::writeInheritance),
          Map.entry("pg_partitioned_table", PartitionRows::writePartitionedTables),
          Map.entry(
              "pg_constraint",
              (catalog, rows) -> {
                ConstraintRows.writeConstraints(catalog, rows);
                TriggerRows.writeConstraints(catalog, rows);
              }),
          Map.entry("pg_description", Descriptions::writeDescriptions),
          Map.entry("pg_shdescription", Descriptions::writeSharedDescriptions),
          Map.entry("pg_shdepend", DependencyRows::writeRoleDependencies),
          Map.entry("pg_type", TypeRows::writeTypes),
          Map.entry("pg_extension", ExtensionRows::writeInstalled),
          Map.entry("pg_available_extensions", ExtensionRows::writeAvailable),
          Map.entry("pg_range", TypeRows::writeRanges),
          Map.entry("pg_trigger", TriggerRows::writeTriggers),
          Map.entry("pg_publication", PublicationRows::writePublications),
          Map.entry("pg_publication_rel", PublicationRows::writeTableMembers),
          Map.entry("pg_publication_namespace", PublicationRows::writeSchemaMembers),
          Map.entry("pg_policy", PolicyRows::writePolicies),
          Map.entry("pg_enum", TypeRows::writeEnumLabels));

  /** The tables whose rows depend on the session or on the node. */
  private static final Map<String, BiConsumer<ExecutionContext, CatalogRowBuilder>> CONTEXT_TABLES =
      Map.of(
          "pg_database",
          DatabaseRows::writeDatabases,
          "pg_matviews",
          RelationRows::writeMaterializedViews,
          "pg_publication_tables",
          PublicationRows::writePublishedTables,
          "quorate_relation_counters",
          CounterRows::writeCounters,
          "pg_settings",
          DatabaseRows::writeSettings,
          "pg_timezone_names",
          DatabaseRows::writeTimeZones);

  private static final List<Relation> RELATIONS =
      SystemSchemaLoader.loadRelations(SystemCatalogs::createRowSource);

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    CatalogFunctions functions = new CatalogFunctions(builder);
    InformationFunctions.defineFunctions(functions);
    SizeFunctions.defineFunctions(functions);
    PartitionRows.defineFunctions(functions);
    DefinitionFunctions.defineFunctions(functions);
    PrivilegeFunctions.defineFunctions(functions);
    Descriptions.defineFunctions(functions);
    RoutinePrinter.defineFunctions(functions);
    TriggerRows.defineFunctions(functions);
    PublicationRows.defineFunctions(functions);
    PolicyRows.defineFunctions(functions);
    UpdatabilityFunctions.defineFunctions(functions);
    SystemObjectNames.defineFunctions(functions);
  }

  @Override
  public List<Relation> getRelations() {
    return RELATIONS;
  }

  private static VirtualTable.RowSource createRowSource(
      String tableName, CatalogRowBuilder.Layout layout) {
    BiConsumer<Catalog, CatalogRowBuilder> catalogTable = CATALOG_TABLES.get(tableName);
    if (catalogTable != null) {
      VirtualTable.RowSource cached =
          cacheRows(layout, (context, rows) -> catalogTable.accept(context.getCatalog(), rows));
      return switch (tableName) {
        case "pg_class" -> new NamedRows(cached, layout, false, findPropertyColumns(layout));
        case "pg_namespace" -> new NamedRows(cached, layout, true, findPropertyColumns(layout));
        case "pg_shdepend" ->
            context -> {
              CatalogReads.recordAllDatabases(context.getTransaction(), context.getCatalog());
              return cached.getRows(context);
            };
        default -> recordWholeCatalog(cached);
      };
    }
    // It binds views, which needs a context but gives the same result in every session.
    if (tableName.equals("pg_depend")) {
      return recordWholeCatalog(cacheRows(layout, DependencyRows::writeDependencies));
    }
    if (tableName.equals("pg_proc")) {
      VirtualTable.RowSource cached = cacheRows(layout, Procedures::writeProcedures);
      VirtualTable.RowSource cachedForDumps = cacheRows(layout, Procedures::writeProcedures);
      return recordWholeCatalog(context ->
          (context.getSession().getSettings().isDumpSession() ? cachedForDumps : cached)
              .getRows(context));
    }
    BiConsumer<ExecutionContext, CatalogRowBuilder> contextTable =
        CONTEXT_TABLES.getOrDefault(tableName, SubscriptionRows.TABLES.get(tableName));
    return context ->
        contextTable == null
            ? List.of()
            : CatalogRowBuilder.collectRows(layout, context, contextTable);
  }

  private static VirtualTable.RowSource cacheRows(
      CatalogRowBuilder.Layout layout, BiConsumer<ExecutionContext, CatalogRowBuilder> table) {
    CatalogCache<List<Object[]>> rowsByCatalog = new CatalogCache<>();
    return context ->
        rowsByCatalog.get(
            context.getCatalog(), _ -> CatalogRowBuilder.collectRows(layout, context, table));
  }

  private static VirtualTable.RowSource recordWholeCatalog(VirtualTable.RowSource source) {
    return context -> {
      CatalogReads.recordWholeCatalog(context.getTransaction(), context.getCatalog());
      return source.getRows(context);
    };
  }

  /** Returns the columns that can change while an object keeps its name and its schema. */
  private static BitSet findPropertyColumns(CatalogRowBuilder.Layout layout) {
    Set<String> identityColumns = Set.of("oid", "relname", "relnamespace", "relkind", "nspname");
    BitSet columns = new BitSet();
    layout
        .positions()
        .forEach((name, position) -> columns.set(position, !identityColumns.contains(name)));
    return columns;
  }

  private record NamedRows(
      VirtualTable.RowSource source,
      CatalogRowBuilder.Layout layout,
      boolean listsSchemas,
      BitSet propertyColumns)
      implements VirtualTable.NamedRowSource {
    @Override
    public int getNameColumnIndex() {
      return Objects.requireNonNull(layout.positions().get(listsSchemas ? "nspname" : "relname"));
    }

    @Override
    public int getSchemaOidColumnIndex() {
      return Objects.requireNonNull(layout.positions().get(listsSchemas ? "oid" : "relnamespace"));
    }

    @Override
    public Iterable<Object[]> getRows(ExecutionContext context) {
      return recordWholeCatalog(source).getRows(context);
    }

    @Override
    public Iterable<Object[]> getRowsNamed(
        ExecutionContext context, String name, @Nullable String schemaName, BitSet usedColumns) {
      if (listsSchemas) {
        CatalogReads.recordSchemaRow(context.getTransaction(), context.getCatalog(), name);
      } else {
        CatalogReads.recordRelationRows(
            context.getTransaction(), context.getCatalog(), schemaName, name);
      }
      if (usedColumns.intersects(propertyColumns)) {
        CatalogReads.recordRowProperties(context.getTransaction(), context.getCatalog(), name);
      }
      return source.getRows(context);
    }
  }
}
