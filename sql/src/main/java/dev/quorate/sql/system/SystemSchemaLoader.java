package dev.quorate.sql.system;

import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.ParsedStatement;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Resources;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;

/**
 * Turns the {@code CREATE TABLE} and {@code CREATE VIEW} statements of the resources into
 * relations.
 */
final class SystemSchemaLoader {
  private static final List<String> RESOURCES =
      List.of(
          "catalog_tables.sql",
          "empty_catalog_tables.sql",
          "catalog_views.sql",
          "information_schema.sql",
          "subscriptions.sql",
          "index_statistics.sql");

  /**
   * Relations that declare no OID are numbered from here, above PostgreSQL's own. Stored views
   * refer to these OIDs, so a new relation must come after all existing ones.
   */
  private static final int FIRST_ASSIGNED_OID = 13100;

  private final BiFunction<String, CatalogRowBuilder.Layout, VirtualTable.RowSource> rowSources;
  private final Map<String, Relation> relationsByName = new LinkedHashMap<>();
  private int nextOid = FIRST_ASSIGNED_OID;

  private SystemSchemaLoader(
      BiFunction<String, CatalogRowBuilder.Layout, VirtualTable.RowSource> rowSources) {
    this.rowSources = rowSources;
  }

  static List<Relation> loadRelations(
      BiFunction<String, CatalogRowBuilder.Layout, VirtualTable.RowSource> rowSources) {
    SystemSchemaLoader loader = new SystemSchemaLoader(rowSources);
    for (String resource : RESOURCES) {
      for (ParsedStatement parsed :
          Parser.parseScript(Resources.readText(SystemSchemaLoader.class, resource))) {
        Relation relation =
            switch (parsed.statement()) {
              case DdlStatement.CreateTable table -> loader.createTable(table);
              case DdlStatement.CreateView view -> loader.createView(view);
              default ->
                  throw new IllegalStateException(
                      "unexpected statement in " + resource + ": " + parsed.text());
            };
        loader.relationsByName.put(relation.name(), relation);
      }
    }
    return List.copyOf(loader.relationsByName.values());
  }

  private Relation createTable(DdlStatement.CreateTable table) {
    List<Column> columns = new ArrayList<>();
    Map<String, Integer> positions = new HashMap<>();
    Object[] defaults = new Object[table.columns().size()];
    for (ColumnDefinition definition : table.columns()) {
      DataType type = resolveType(definition.type());
      if (definition.defaultValue() instanceof Expr.Literal literal) {
        defaults[columns.size()] = type.parseText(literal.text(), TypeContext.DEFAULT);
      } else if (definition.notNull()) {
        defaults[columns.size()] = getZeroValue(type);
      }
      positions.put(definition.name(), columns.size());
      columns.add(Column.of(definition.name(), type).withNotNull(definition.notNull()));
    }
    String name = table.name().name();
    int oid = assignOid(table.options().storageOptions());
    // As in PostgreSQL. pg_authid holds the password verifiers.
    Acl acl =
        name.equals("pg_authid") || name.equals("pg_largeobject")
            ? Acl.ownedBy(Catalog.BOOTSTRAP_ROLE_OID)
            : Acl.PUBLIC_READ;
    return new VirtualTable(
        oid,
        getSchemaOid(table.name()),
        name,
        acl,
        List.copyOf(columns),
        rowSources.apply(name, new CatalogRowBuilder.Layout(positions, defaults)));
  }

  private int assignOid(List<Option> options) {
    return options.isEmpty() ? nextOid++ : Integer.parseInt(options.getFirst().getText());
  }

  private Relation createView(DdlStatement.CreateView view) {
    Query.Select select = Trees.findAll(view.query(), Query.Select.class).getFirst();
    List<Column> columns = new ArrayList<>();
    for (SelectItem item : select.items()) {
      Column source =
          switch (item.expression()) {
            case Expr.Cast cast -> Column.of("", resolveType(cast.type()));
            case Expr.ColumnRef reference -> findColumn(select, reference);
            default ->
                throw new IllegalStateException("a column of " + view.name() + " needs a cast");
          };
      columns.add(
          Column.of(Objects.requireNonNullElse(item.alias(), source.name()), source.type()));
    }
    return ViewDefinition.ofSystem(
        assignOid(view.options()),
        getSchemaOid(view.name()),
        view.name().name(),
        List.copyOf(columns),
        SqlPrinter.print(view.query()));
  }

  private Column findColumn(Query.Select select, Expr.ColumnRef reference) {
    for (FromItem.Relation item : Trees.findAll(select.from(), FromItem.Relation.class)) {
      Relation relation = Objects.requireNonNull(relationsByName.get(item.name().name()));
      int position = relation.findColumn(reference.getColumnName());
      if (position >= 0
          && (reference.names().size() == 1
              || reference.names().getFirst().equals(item.getReferenceName()))) {
        return relation.columns().get(position);
      }
    }
    throw new IllegalStateException("no relation of the view has the column " + reference.names());
  }

  private static int getSchemaOid(QualifiedName name) {
    return name.schema() == null ? Catalog.PG_CATALOG_OID : Catalog.INFORMATION_SCHEMA_OID;
  }

  private static DataType resolveType(TypeName name) {
    DataType type =
        Objects.requireNonNull(Types.findByName(name.name().name()), name.name().name());
    return name.isArray() ? type.getArrayType() : type;
  }

  private static Object getZeroValue(DataType type) {
    return switch (type.getRepresentation()) {
      case BOOLEAN -> false;
      case LONG -> 0L;
      case DOUBLE -> 0.0;
      case ARRAY -> ArrayValue.EMPTY;
      default -> "";
    };
  }
}
