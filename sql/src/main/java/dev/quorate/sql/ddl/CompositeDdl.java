package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.ColumnDefinition;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.function.IntPredicate;

/** Creates and alters the types of {@code CREATE TYPE ... AS (...)}. */
final class CompositeDdl {
  private CompositeDdl() {}

  static void create(DdlContext context, DdlStatement.CreateComposite statement) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "a composite type");
    int schemaOid = context.createResolver().resolveCreationSchema(statement.name()).oid();
    String name = statement.name().name();
    context.checkTypeNameIsFree(schemaOid, name);
    context.checkRelationNameIsFree(schemaOid, name, false);
    addAttributes(
        context,
        new CompositeType(
            context.editor.allocateId(),
            schemaOid,
            name,
            Acl.ownedBy(context.getCurrentRole().oid()),
            List.of()),
        statement.attributes());
  }

  static void alter(DdlContext context, CompositeType type, AlterAction action) {
    switch (action) {
      case AlterAction.AddColumn add -> addAttributes(context, type, List.of(add.column()));
      case AlterAction.DropColumn drop -> TableAlteration.dropColumn(context, type, drop);
      case AlterAction.RenameColumn rename -> {
        int position = type.resolveColumn(rename.column());
        ColumnDefinitions.checkNewName(type, rename.newName());
        context.editor.put(
            type.withColumn(position, type.columns().get(position).withName(rename.newName())));
      }
      case AlterAction.SetColumnType set -> {
        int position = type.resolveColumn(set.column());
        Column column =
            Column.of(
                set.column(),
                ColumnDefinitions.applyCollation(
                    context.createResolver().resolveType(set.type()), set.collation()));
        ColumnDefinitions.checkType(type, column);
        context.editor.put(type.withColumn(position, column));
      }
      default -> throw ObjectAlteration.createWrongKindError(type);
    }
  }

  static void dropAttributes(DdlContext context, CompositeType type, IntPredicate isDropped) {
    CompositeType changed = type;
    for (int position : type.getLivePositions()) {
      if (isDropped.test(position)) {
        changed =
            changed.withColumn(
                position, type.columns().get(position).asDropped().withType(Types.TEXT));
        context.editor.setComment(type.oid(), position + 1, null);
      }
    }
    context.editor.put(changed);
  }

  private static void addAttributes(
      DdlContext context, CompositeType type, List<ColumnDefinition> attributes) {
    Table table = Table.createTransient(type.oid(), type.schemaOid(), type.name(), type.columns());
    for (ColumnDefinition attribute : attributes) {
      // A serial type is no type, and so it fails here.
      context.createResolver().resolveType(attribute.type());
      table = ColumnDefinitions.append(context, table, attribute);
    }
    context.editor.put(
        new CompositeType(type.oid(), type.schemaOid(), type.name(), type.acl(), table.columns()));
  }
}
