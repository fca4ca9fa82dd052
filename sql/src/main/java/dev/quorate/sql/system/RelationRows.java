package dev.quorate.sql.system;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.binder.ColumnNames;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexMethod;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ReplicaIdentity;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** The rows that describe relations and their columns. */
final class RelationRows {
  private RelationRows() {}

  static void writeClasses(Catalog catalog, CatalogRowBuilder rows) {
    for (Relation relation : listRelations(catalog)) {
      Acl acl = getAcl(catalog, relation);
      rows.addRow()
          .set("oid", relation.oid())
          .set("relname", relation.name())
          .set("relnamespace", relation.schemaOid())
          .set(
              "relpersistence",
              relation.isTemporary() ? "t" : isUnlogged(catalog, relation) ? "u" : "p")
          .set("relowner", acl.ownerOid())
          .set("relnatts", listColumns(catalog, relation).size())
          .set("reltuples", -1.0);

      switch (relation) {
        case Index index ->
            rows.set("relkind", "i")
                .set(
                    "relam",
                    Objects.requireNonNull(IndexMethod.OIDS.get(index.getMethodName())).longValue())
                .set("relfilenode", index.storageId());
        case Sequence _ ->
            rows.set("relkind", "S")
                .set("relacl", AclItems.formatAcl(catalog, acl, AclItems.SEQUENCE_PRIVILEGES));
        case CompositeType _ -> rows.set("relkind", "c").set("reltype", relation.oid());
        case ViewDefinition view ->
            rows.set("relkind", "v")
                .set(
                    "reloptions",
                    view.options().isEmpty()
                        ? null
                        : ArrayValue.of(
                            view.options().entrySet().stream()
                                .map(option -> option.getKey() + "=" + option.getValue())
                                .toList()))
                .set("reltype", relation.oid())
                .set("relhasrules", true)
                .set("relhastriggers", !catalog.getTriggers(view.oid()).isEmpty())
                .set("relacl", AclItems.formatAcl(catalog, acl, AclItems.TABLE_PRIVILEGES));
        default ->
            rows.set("relkind", "r")
                .set("reltype", relation.oid())
                .set("relam", SystemOids.HEAP_ACCESS_METHOD)
                .set("relacl", AclItems.formatAcl(catalog, acl, AclItems.TABLE_PRIVILEGES));
      }
      if (relation instanceof Table table) {
        // PostgreSQL enforces foreign keys by triggers, so clients look for them only if
        // relhastriggers.
        boolean hasForeignKeys =
            !table.getConstraints(Constraint.ForeignKey.class).isEmpty()
                || !catalog.getReferrersOfRows(table).isEmpty();
        rows.set("relfilenode", table.storageId())
            .set("reltuples", (double) (float) table.estimatedRowCount())
            .set("relrowsecurity", acl.rowSecurity().contains(Acl.RowSecurity.ENABLED))
            .set("relforcerowsecurity", acl.rowSecurity().contains(Acl.RowSecurity.FORCED))
            .setCode("relreplident", ReplicaIdentity.get(catalog, table).getCode())
            .set("relhasindex", !table.indexes().isEmpty())
            .set("relhastriggers", hasForeignKeys || !catalog.getTriggers(table.oid()).isEmpty())
            .set("relchecks", table.getConstraints(Constraint.Check.class).size());
        if (table.materialization() != null) {
          rows.set("relkind", "m")
              .set("relhasrules", true)
              .set("relispopulated", table.materialization().isPopulated());
        }
      }
      PartitionRows.addClassColumns(catalog, relation, rows);
    }
  }

  static void writeAttributes(Catalog catalog, CatalogRowBuilder rows) {
    for (Relation relation : listRelations(catalog)) {
      int number = 0;
      boolean isPartition = relation instanceof Table table && table.partition() != null;
      for (Column column : listColumns(catalog, relation)) {
        DataType type = column.type();
        rows.addRow()
            .set("attrelid", relation.oid())
            .set("attnum", ++number)
            .set("attisdropped", column.dropped())
            .set(
                "attacl",
                AclItems.formatAcl(
                    catalog,
                    getAcl(catalog, relation)
                        .getColumnAcl(relation instanceof Index ? -1 : number - 1),
                    ""))
            .set("attislocal", !isPartition)
            .set("attinhcount", isPartition ? 1 : 0)
            .set(
                "attname",
                column.dropped() ? "........pg.dropped." + number + "........" : column.name())
            .set("atttypid", column.dropped() ? 0 : type.getDeclaredOid())
            .set("atttypmod", type.getDeclaredTypmod())
            .set("attlen", type.getLength())
            .set("attndims", type.isArray() && !type.isDomain() ? 1 : 0)
            .set("attbyval", TypeRows.isPassedByValue(type))
            .set("attalign", TypeRows.getAlignment(type))
            .set("attstorage", TypeRows.getStorage(type))
            .set("attcollation", TypeRows.getCollationOid(type))
            .set("attnotnull", column.notNull() || relation instanceof Sequence)
            .set("atthasdef", column.expression() != null)
            .set("attgenerated", column.generation() == Column.Generation.STORED ? "s" : "")
            .set(
                "attidentity",
                switch (column.generation()) {
                  case IDENTITY_ALWAYS -> "a";
                  case IDENTITY_BY_DEFAULT -> "d";
                  case NONE, STORED -> "";
                });
      }
    }
  }

  static void writeDefaults(Catalog catalog, CatalogRowBuilder rows) {
    for (ColumnDefault value : ColumnDefault.listDefaults(catalog)) {
      DataType type = value.table().columns().get(value.position()).type();
      rows.addRow()
          .set("oid", value.oid())
          .set("adrelid", value.table().oid())
          .set("adnum", value.position() + 1L)
          .set("adbin", printDefault(catalog, value.expression(), type));
    }
  }

  /** Returns the default {@code expression} of a column of {@code type}, with a cast if untyped. */
  static String printDefault(Catalog catalog, Expr expression, DataType type) {
    DataType baseType = type.getBaseType();
    boolean isUntyped =
        (expression instanceof Expr.Literal literal
                && (literal.kind() == Expr.LiteralKind.STRING
                    || literal.kind() == Expr.LiteralKind.NULL))
            || (expression instanceof Expr.Row && type.isComposite());
    // The fields of an interval give a literal its units.
    String typeName =
        type.is(Types.INTERVAL)
            ? baseType.toString()
            : SystemObjectNames.formatQualifiedType(catalog, baseType);
    return SqlPrinter.print(expression) + (isUntyped ? "::" + typeName : "");
  }

  static void writeSequences(Catalog catalog, CatalogRowBuilder rows) {
    for (Sequence sequence : catalog.list(Sequence.class)) {
      rows.addRow()
          .set("seqrelid", sequence.oid())
          .set("seqtypid", sequence.type().getOid())
          .set("seqstart", sequence.range().start())
          .set("seqincrement", sequence.range().increment())
          .set("seqmin", sequence.range().minimum())
          .set("seqmax", sequence.range().maximum())
          .set("seqcache", sequence.cacheSize())
          .set("seqcycle", sequence.range().cycle());
    }
  }

  static void writeMaterializedViews(ExecutionContext context, CatalogRowBuilder rows) {
    CatalogReads.recordWholeCatalog(context.getTransaction(), context.getCatalog());
    Catalog catalog = context.getCatalog();
    for (Table table : catalog.list(Table.class)) {
      if (table.materialization() != null) {
        rows.addRow()
            .set("schemaname", catalog.get(Schema.class, table.schemaOid()).name())
            .set("matviewname", table.name())
            .set("matviewowner", catalog.get(Role.class, table.acl().ownerOid()).name())
            .set("hasindexes", !table.indexes().isEmpty())
            .set("ispopulated", table.materialization().isPopulated())
            .set(
                "definition",
                new DefinitionPrinter(context, false)
                    .printView(Objects.requireNonNull(catalog.findQuery(table))));
      }
    }
  }

  /** A view's rule has the OID of the view. */
  static void writeViewRules(Catalog catalog, CatalogRowBuilder rows) {
    for (ViewDefinition view : catalog.list(ViewDefinition.class)) {
      if (!view.isPolicyCondition()) {
        rows.addRow()
            .set("oid", view.oid())
            .set("ev_class", view.getVisibleOid())
            .set("ev_action", view.query());
      }
    }
  }

  /** Returns the ACL of {@code relation}, or of its table if it is an index. */
  static Acl getAcl(Catalog catalog, Relation relation) {
    return relation instanceof Index index
        ? catalog.get(Table.class, index.tableOid()).acl()
        : relation.acl();
  }

  static List<Relation> listRelations(Catalog catalog) {
    List<Relation> relations = new ArrayList<>(catalog.listSystemRelations());
    for (Relation relation : catalog.list(Relation.class)) {
      if (!(relation instanceof ViewDefinition view && view.isHidden())) {
        relations.add(relation);
      }
      if (relation instanceof Table table) {
        relations.addAll(table.indexes());
      }
    }
    return relations;
  }

  private static List<Column> listColumns(Catalog catalog, Relation relation) {
    if (!(relation instanceof Index index)) {
      return relation.columns();
    }
    List<Column> columns = new ArrayList<>(index.columns());
    for (int position : index.includedColumns()) {
      Column included = catalog.get(Table.class, index.tableOid()).columns().get(position);
      columns.add(Column.of(included.name(), included.type()));
    }
    List<String> names = ColumnNames.numberDuplicates(columns.stream().map(Column::name).toList());
    return IntStream.range(0, names.size())
        .mapToObj(position -> Column.of(names.get(position), columns.get(position).type()))
        .toList();
  }

  /** An index or an owned sequence follows its table. */
  private static boolean isUnlogged(Catalog catalog, Relation relation) {
    int tableOid =
        switch (relation) {
          case Index index -> index.tableOid();
          case Sequence sequence when sequence.owner() != null -> sequence.owner().tableOid();
          default -> relation.oid();
        };
    Table table = catalog.find(Table.class, tableOid);
    return table != null && table.unlogged();
  }
}
