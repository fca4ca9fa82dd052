package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.ddl.Dependencies.Item;
import dev.quorate.sql.ddl.Dependencies.Part;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Drops objects together with what they own and, under CASCADE, with what depends on them. */
final class Dropper {
  private static final String CASCADE_HINT =
      "Use DROP ... CASCADE to drop the dependent objects too.";

  private final DdlContext context;
  private final Dependencies dependencies;
  private final Set<Item> items = new LinkedHashSet<>();
  private final List<Item> itemsInOrder = new ArrayList<>();

  private Dropper(DdlContext context) {
    this.context = context;
    dependencies = new Dependencies(context.createExecutionContext());
  }

  static void drop(DdlContext context, DdlStatement.Drop statement) {
    if (statement.concurrently()) {
      context.createExecutionContext().requireNoTransactionBlock("DROP INDEX CONCURRENTLY");
    }
    List<Item> targets = new ArrayList<>();
    for (QualifiedName name : statement.names()) {
      if (statement.kind() == DdlStatement.ObjectKind.TYPE
          && context.createResolver().findTypeDefinition(name) instanceof Relation owner
          && !(owner instanceof CompositeType)) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop type %s because %s %s requires it"
                .formatted(owner.name(), NameResolver.getKindName(owner), owner.name()));
      }
      CatalogObject object =
          ObjectLookup.findDroppable(context, statement.kind(), name, statement.ifExists());
      if (object instanceof Role role) {
        RoleDdl.drop(context, role);
      } else if (object != null) {
        requireIndependent(context, object);
        targets.add(object instanceof Index index ? Item.ofIndex(index) : Item.of(object));
      }
    }
    drop(context, targets, statement.cascade());
  }

  static void drop(DdlContext context, List<Item> targets, boolean cascade) {
    Dropper dropper = new Dropper(context);
    targets.forEach(dropper::addWithOwnedItems);
    for (Item target : targets) {
      if (context.getCatalog().find(CatalogObject.class, target.oid()) instanceof Schema schema
          && schema.isSystem()) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop schema " + schema.name() + " because the database system requires it");
      }
      Item owner = dropper.dependencies.findOwner(target);
      if (!dropper.items.contains(owner)) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop %s because %s requires it"
                .formatted(
                    dropper.dependencies.describe(target), dropper.dependencies.describe(owner)));
      }
    }
    dropper.addDependents(targets, cascade);
    for (Item item : dropper.items) {
      CatalogObject object =
          context.editor.getOriginal().getPermanent().find(CatalogObject.class, item.oid());
      if (!cascade && item.part() == Part.WHOLE && object != null) {
        TemporaryDependencies.checkDrop(context, object);
      }
    }
    dropper.apply();
  }

  private static void requireIndependent(DdlContext context, CatalogObject object) {
    String description = "";
    if (object instanceof Index index
        && context.getTable(index.tableOid()).findConstraintOf(index) != null) {
      description =
          "index "
              + index.name()
              + " because constraint "
              + index.name()
              + " on table "
              + context.getTable(index.tableOid()).name();
    } else if (object instanceof Index index
        && context.getTable(index.tableOid()).findInheritedOid(index) != 0) {
      description =
          "index "
              + index.name()
              + " because index "
              + context
                  .getCatalog()
                  .get(Index.class, context.getTable(index.tableOid()).findInheritedOid(index))
                  .name();
    } else if (object instanceof Sequence sequence
        && sequence.owner() != null
        && sequence.owner().identity()) {
      description =
          "sequence "
              + sequence.name()
              + " because an identity column of table "
              + context.getTable(sequence.owner().tableOid()).name();
    }
    if (!description.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "cannot drop " + description + " requires it");
    }
  }

  private void addWithOwnedItems(Item item) {
    if (items.add(item)) {
      itemsInOrder.add(item);
      dependencies.findOwnedItems(item).forEach(this::addWithOwnedItems);
    }
  }

  private void addDependents(List<Item> targets, boolean cascade) {
    List<String> details = new ArrayList<>();
    for (int index = 0; index < itemsInOrder.size(); index++) {
      Item item = itemsInOrder.get(index);
      for (Item dependent : dependencies.findDependents(item)) {
        if (!items.contains(dependent) && !isDroppedWhole(dependent.oid())) {
          details.add(
              dependencies.describe(dependent)
                  + (cascade ? "" : " depends on " + dependencies.describe(item)));
          addWithOwnedItems(dependent);
        }
      }
    }
    if (details.isEmpty()) {
      return;
    }
    if (!cascade) {
      String subject =
          targets.size() == 1
              ? dependencies.describe(targets.getFirst()) + " because other objects depend on it"
              : "desired object(s) because other objects depend on them";
      throw new SqlException(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "cannot drop " + subject)
          .with(SqlException.Field.DETAIL, String.join("\n", details))
          .with(SqlException.Field.HINT, CASCADE_HINT);
    }
    context.addNotice(
        SqlState.SUCCESSFUL_COMPLETION,
        "drop cascades to "
            + (details.size() == 1 ? details.getFirst() : details.size() + " other objects"));
  }

  private boolean isDroppedWhole(int oid) {
    return items.contains(new Item(oid, Part.WHOLE, 0));
  }

  /** Objects go last, so that the tables that lose a part can still be read and rewritten. */
  private void apply() {
    Catalog catalog = context.getCatalog();
    Set<Integer> changedOids = items.stream().map(Item::oid).collect(Collectors.toSet());
    for (ViewDefinition view : catalog.list(ViewDefinition.class)) {
      if (!isDroppedWhole(view.oid())
          && view.references().stream()
              .anyMatch(reference -> changedOids.contains(reference.oid()))) {
        ViewDdl.removeColumnAliases(context, view, items);
      }
    }
    List<Integer> oids =
        items.stream()
            .map(Item::oid)
            .distinct()
            .sorted(Comparator.comparing(this::isDroppedWhole))
            .toList();
    for (int oid : oids) {
      CatalogObject object = catalog.get(CatalogObject.class, oid);
      switch (object) {
        case Table table -> {
          lockReferencedTables(table);
          context.lockTable(oid, TableLockMode.EXCLUSIVE);
          if (isDroppedWhole(oid)) {
            dropTable(context, table);
          } else {
            dropParts(table);
          }
        }
        case ViewDefinition _ when !isDroppedWhole(oid) -> {
          context.lockTable(oid, TableLockMode.EXCLUSIVE);
          ViewDdl.dropDefaults(
              context,
              context.getCatalog().get(ViewDefinition.class, oid),
              position -> items.contains(new Item(oid, Part.DEFAULT, position)));
        }
        case CompositeType type when !isDroppedWhole(oid) ->
            CompositeDdl.dropAttributes(
                context, type, position -> items.contains(Item.ofColumn(type, position)));
        case DomainType domain -> {
          DomainDdl.dropChecks(
              context,
              domain,
              check ->
                  isDroppedWhole(oid)
                      || items.contains(new Item(oid, Part.CONSTRAINT, check.oid())));
          if (isDroppedWhole(oid)) {
            context.editor.remove(oid);
          }
        }
        default -> {
          ObjectAlteration.lockObject(context, object, TableLockMode.EXCLUSIVE);
          if (object instanceof Sequence sequence) {
            context.transaction.dropSequence(sequence.storageId());
          }
          context.editor.remove(oid);
        }
      }
    }
  }

  /**
   * Keeps out the writers of the tables that the dropped foreign keys of {@code table} reference.
   */
  private void lockReferencedTables(Table table) {
    for (Constraint.ForeignKey key : table.getConstraints(Constraint.ForeignKey.class)) {
      // The parent keeps the key of a dropped partition, and a stale plan notices the partition's
      // lock.
      if ((isDroppedWhole(table.oid()) && table.findInheritedOid(key) == 0)
          || items.contains(Item.ofConstraint(table, key))) {
        context.lockTable(key.referencedTableOid(), TableLockMode.ROW_ACCESS_EXCLUSIVE);
      }
    }
  }

  static void dropTable(DdlContext context, Table table) {
    table.indexes().forEach(index -> context.editor.setComment(index.oid(), 0, null));
    table.constraints().forEach(constraint -> context.editor.setComment(constraint.oid(), 0, null));
    context.discardStorage(table);
    context.transaction.dropSequence(table.oid());
    context.editor.remove(table.oid());
  }

  private void dropParts(Table table) {
    Table changed = table;
    for (int position : table.getLivePositions()) {
      Column column = table.columns().get(position);
      if (items.contains(Item.ofColumn(table, position))) {
        // The column's own type may be dropped later.
        changed = changed.withColumn(position, column.asDropped().withType(Types.TEXT));
        changed =
            changed.withAcl(
                changed.acl().changeColumns(List.of(position), acl -> Acl.ownedBy(acl.ownerOid())));
        context.editor.setComment(table.oid(), position + 1, null);
      } else if (items.contains(new Item(table.oid(), Part.DEFAULT, position))) {
        changed = changed.withColumn(position, column.withGeneration(Column.Generation.NONE, null));
      }
    }
    List<Index> droppedIndexes =
        table.indexes().stream().filter(index -> items.contains(Item.ofIndex(index))).toList();
    List<Constraint> droppedConstraints =
        table.constraints().stream()
            .filter(constraint -> items.contains(Item.ofConstraint(table, constraint)))
            .toList();
    droppedIndexes.forEach(index -> context.editor.setComment(index.oid(), 0, null));
    droppedConstraints.forEach(constraint -> context.editor.setComment(constraint.oid(), 0, null));
    changed =
        changed
            .withIndexes(
                table.indexes().stream().filter(index -> !droppedIndexes.contains(index)).toList())
            .withConstraints(
                table.constraints().stream()
                    .filter(constraint -> !droppedConstraints.contains(constraint))
                    .toList());
    if (droppedIndexes.stream().anyMatch(Index::isPrimary)) {
      StorageBuilder.changePrimaryKey(context, table, changed);
    } else {
      droppedIndexes.forEach(index -> context.discardStorage(index.storageId()));
      context.editor.put(changed);
    }
  }
}
