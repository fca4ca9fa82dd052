package dev.quorate.sql.ddl;

import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.binder.ViewDeparser;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.PublicationMember;
import dev.quorate.sql.catalog.RangeType;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.UserType;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.RoutineInvoker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What depends on what in one catalog. It is derived on demand, so it is never out of date. */
final class Dependencies {
  enum Part {
    WHOLE,
    COLUMN,
    DEFAULT,
    INDEX,
    CONSTRAINT
  }

  /**
   * An object, or a part of a table.
   *
   * @param partId a column's position, or the OID of an index or a constraint
   */
  record Item(int oid, Part part, int partId) {
    static Item of(CatalogObject object) {
      return new Item(object.oid(), Part.WHOLE, 0);
    }

    static Item ofColumn(Relation relation, int position) {
      return new Item(relation.oid(), Part.COLUMN, position);
    }

    static Item ofIndex(Index index) {
      return new Item(index.tableOid(), Part.INDEX, index.oid());
    }

    static Item ofConstraint(Table table, Constraint constraint) {
      return new Item(table.oid(), Part.CONSTRAINT, constraint.oid());
    }
  }

  private final Catalog catalog;
  private final ExecutionContext context;
  private final DependentIndex dependentIndex;
  private @Nullable Map<Integer, List<RoutineDefinition>> routinesByUsedOid;

  Dependencies(ExecutionContext context) {
    this.context = context;
    this.catalog = context.getCatalog();
    dependentIndex = new DependentIndex(catalog);
  }

  /** Returns what is dropped with {@code item} even without CASCADE. */
  List<Item> findOwnedItems(Item item) {
    List<Item> owned = new ArrayList<>();
    TriggerDdl.findOwned(
            dependentIndex.listCandidates(
                Trigger.class, catalog.get(CatalogObject.class, item.oid())),
            item)
        .forEach(trigger -> owned.add(Item.of(trigger)));
    if (item.part() == Part.WHOLE) {
      PublicationMembers.findOwned(catalog, catalog.get(CatalogObject.class, item.oid()))
          .forEach(object -> owned.add(Item.of(object)));
    }
    if (!(catalog.get(CatalogObject.class, item.oid()) instanceof Table table)) {
      if (catalog.get(CatalogObject.class, item.oid()) instanceof InstalledExtension extension) {
        extension.memberOids().forEach(oid -> owned.add(new Item(oid, Part.WHOLE, 0)));
      }
      if (catalog.get(CatalogObject.class, item.oid()) instanceof RangeType type) {
        type.listMemberOids().forEach(oid -> owned.add(new Item(oid, Part.WHOLE, 0)));
      }
      if (catalog.get(CatalogObject.class, item.oid()) instanceof Policy policy) {
        policy.listConditionOids().forEach(oid -> owned.add(new Item(oid, Part.WHOLE, 0)));
      }
      if (catalog.find(Schema.class, item.oid()) != null) {
        catalog.list(DefaultPrivileges.class).stream()
            .filter(defaults -> defaults.schemaOid() == item.oid())
            .forEach(defaults -> owned.add(Item.of(defaults)));
      }
      return owned;
    }
    if (table.materialization() != null && item.part() == Part.WHOLE) {
      owned.add(new Item(table.materialization().queryOid(), Part.WHOLE, 0));
    }
    if (item.part() == Part.WHOLE) {
      catalog.getPolicies(table.oid()).forEach(policy -> owned.add(Item.of(policy)));
    }
    boolean isColumn = item.part() == Part.COLUMN;
    catalog
        .getPartitions(table)
        .forEach(partition -> addInheritedItems(table, item, partition, owned));
    for (Sequence sequence : catalog.getOwnedSequences(table.oid())) {
      if (item.part() == Part.WHOLE
          || (isColumn
              && sequence.owner() != null
              && sequence.owner().position() == item.partId())) {
        owned.add(Item.of(sequence));
      }
    }
    for (Constraint constraint : table.constraints()) {
      Item constraintItem = Item.ofConstraint(table, constraint);
      if (constraint instanceof Constraint.Unique unique) {
        // A constraint and its index go together.
        Item indexItem = Item.ofIndex(table.getIndex(unique.indexOid()));
        if (item.equals(constraintItem) || item.equals(indexItem)) {
          owned.addAll(List.of(constraintItem, indexItem));
        }
      } else if (isColumn && findColumns(table, constraint).contains(item.partId())) {
        owned.add(constraintItem);
      }
    }
    if (isColumn) {
      owned.add(new Item(table.oid(), Part.DEFAULT, item.partId()));
      table.indexes().stream()
          .filter(index -> usesColumn(table, index, item.partId()))
          .map(Item::ofIndex)
          .forEach(owned::add);
    }
    return owned;
  }

  /**
   * Adds to {@code items} what corresponds to {@code item} of {@code parent} in {@code partition}.
   */
  private static void addInheritedItems(
      Table parent, Item item, Table partition, List<Item> items) {
    switch (item.part()) {
      case WHOLE -> items.add(Item.of(partition));
      case COLUMN ->
          items.add(
              Item.ofColumn(
                  partition, partition.resolveColumn(parent.columns().get(item.partId()).name())));
      case INDEX, CONSTRAINT ->
          Objects.requireNonNull(partition.partition())
              .inheritedOids()
              .forEach((oid, parentOid) -> {
                if (parentOid == item.partId()) {
                  items.add(new Item(partition.oid(), item.part(), oid));
                }
              });
      default -> {}
    }
  }

  /** Returns what needs {@code item}, and so is dropped with it only by CASCADE. */
  List<Item> findDependents(Item item) {
    CatalogObject object = catalog.get(CatalogObject.class, item.oid());
    List<Item> dependents = new ArrayList<>();
    TriggerDdl.findDependents(context, dependentIndex.listCandidates(Trigger.class, object), item)
        .forEach(trigger -> dependents.add(Item.of(trigger)));
    if (item.part() == Part.COLUMN) {
      PublicationMembers.listMembers(catalog, item.oid()).stream()
          .filter(member -> PublicationMembers.findColumns(member).contains(item.partId()))
          .forEach(member -> dependents.add(Item.of(member)));
      catalog.list(RoutineDefinition.class).stream()
          .filter(routine -> StandardBodies.namesColumn(routine, item, context))
          .forEach(routine -> dependents.add(Item.of(routine)));
    }
    if (object instanceof Schema) {
      for (CatalogObject member : dependentIndex.listCandidates(CatalogObject.class, object)) {
        if ((member instanceof Relation relation && relation.schemaOid() == item.oid())
            || (member instanceof UserType type && type.schemaOid() == item.oid())
            || (member instanceof InstalledExtension extension
                && extension.schemaOid() == item.oid())) {
          dependents.add(Item.of(member));
        }
      }
    }
    if (item.part() == Part.WHOLE) {
      dependents.addAll(findUsers(object));
      if (routinesByUsedOid == null) {
        routinesByUsedOid = RoutineDependencies.indexDependents(context);
      }
      routinesByUsedOid
          .getOrDefault(item.oid(), List.of())
          .forEach(routine -> dependents.add(Item.of(routine)));
    }
    if (object instanceof Table table) {
      table.indexes().stream()
          .filter(index -> item.part() == Part.WHOLE || item.equals(Item.ofIndex(index)))
          .forEach(index -> dependents.addAll(findUsers(index)));
    }
    for (ViewDefinition view : dependentIndex.listCandidates(ViewDefinition.class, object)) {
      if (view.references().stream()
          .anyMatch(reference ->
              reference.oid() == item.oid()
                  && (item.part() == Part.WHOLE
                      || (item.part() == Part.COLUMN
                          && reference.usedColumns().contains(item.partId()))))) {
        dependents.add(Item.of(view));
      }
    }
    if (item.part() == Part.INDEX
        && object instanceof Table table
        && table.getIndex(item.partId()).isPrimary()) {
      dependentIndex.listCandidates(ViewDefinition.class, table).stream()
          .filter(view -> ViewDeparser.findGroupedTables(view, context).contains(table))
          .map(Item::of)
          .forEach(dependents::add);
    }
    if (item.part() == Part.COLUMN
        && object instanceof Table table
        && PartitionDdl.isKeyColumn(table, item.partId())) {
      dependents.add(Item.of(table));
    }
    for (Catalog.Referrer referrer :
        object instanceof Table table
            ? catalog.getReferrersOfRows(table)
            : List.<Catalog.Referrer>of()) {
      if (item.part() == Part.WHOLE
          || (item.part() == Part.INDEX
              && item.partId() == referrer.foreignKey().referencedIndexOid())) {
        dependents.add(Item.ofConstraint(referrer.table(), referrer.foreignKey()));
      }
    }
    if (item.part() == Part.COLUMN && object instanceof Table table) {
      for (int position : table.getLivePositions()) {
        Column column = table.columns().get(position);
        if (column.expression() != null
            && StoredExpressions.findColumns(table, column.expression()).contains(item.partId())) {
          dependents.add(Item.ofColumn(table, position));
        }
      }
    }
    if (object instanceof InstalledExtension) {
      for (Table table : catalog.list(Table.class)) {
        table.indexes().stream()
            .filter(index -> IndexMethods.needsExtension(index, object.name()))
            .forEach(index -> dependents.add(Item.ofIndex(index)));
      }
    }
    dependents.replaceAll(this::findOwner);
    return dependents;
  }

  /**
   * A materialized view stands for its query and its columns, a policy for its conditions, and an
   * extension or a range type for its members.
   */
  Item findOwner(Item item) {
    return switch (catalog.get(CatalogObject.class, item.oid())) {
      case ViewDefinition view when view.isHidden() ->
          new Item(view.getVisibleOid(), Part.WHOLE, 0);
      case Table table when table.isMaterializedView() && item.part() == Part.COLUMN ->
          Item.of(table);
      case RangeType type when type.multirange() -> new Item(type.partner().oid(), Part.WHOLE, 0);
      case RoutineDefinition routine when routine.isRangeConstructor() ->
          findOwner(new Item(routine.resultTypeOid(), Part.WHOLE, 0));
      case RoutineDefinition _ ->
          catalog.list(InstalledExtension.class).stream()
              .filter(extension -> extension.memberOids().contains(item.oid()))
              .map(Item::of)
              .findFirst()
              .orElse(item);
      default -> item;
    };
  }

  /** Returns {@code item} as error messages name it. */
  String describe(Item item) {
    CatalogObject object = catalog.get(CatalogObject.class, item.oid());
    if (object instanceof PublicationMember member) {
      return "publication of %s in publication %s"
          .formatted(
              describe(new Item(member.targetOid(), Part.WHOLE, 0)),
              catalog.get(Publication.class, member.publicationOid()).name());
    }
    if (object instanceof Trigger trigger) {
      return "trigger "
          + trigger.name()
          + " on "
          + describe(new Item(trigger.relationOid(), Part.WHOLE, 0));
    }
    if (object instanceof Policy policy) {
      return "policy "
          + policy.name()
          + " on "
          + describe(new Item(policy.tableOid(), Part.WHOLE, 0));
    }
    if (object instanceof RoutineDefinition routine) {
      return "function " + RoutineInvoker.formatSignature(routine, context);
    }
    if (object instanceof InstalledExtension) {
      return "extension " + object.name();
    }
    if (object instanceof CompositeType type && item.part() == Part.COLUMN) {
      return "column "
          + type.columns().get(item.partId()).name()
          + " of composite type "
          + type.name();
    }
    if (object instanceof ViewDefinition view && item.part() == Part.DEFAULT) {
      return "default value for column "
          + view.columns().get(item.partId()).name()
          + " of view "
          + view.name();
    }
    if (object instanceof DomainType domain && item.part() == Part.CONSTRAINT) {
      object = domain.toTable();
    }
    if (!(object instanceof Table table) || item.part() == Part.WHOLE) {
      String kindName =
          object instanceof Relation relation
              ? NameResolver.getKindName(relation)
              : object instanceof Schema ? "schema" : "type";
      return kindName + " " + object.name();
    }
    return switch (item.part()) {
      case INDEX -> "index " + table.getIndex(item.partId()).name();
      case CONSTRAINT ->
          "constraint "
              + table.constraints().stream()
                  .filter(constraint -> constraint.oid() == item.partId())
                  .findFirst()
                  .orElseThrow()
                  .name()
              + " on table "
              + table.name();
      default ->
          (item.part() == Part.DEFAULT ? "default value for " : "")
              + "column "
              + table.columns().get(item.partId()).name()
              + " of table "
              + table.name();
    };
  }

  /** A check that was stored before cluster version 3 may list only some of its columns. */
  private static List<Integer> findColumns(Table table, Constraint constraint) {
    return constraint instanceof Constraint.Check check
        ? StoredExpressions.findColumns(table, check.expression())
        : constraint.columns();
  }

  static boolean usesColumn(Table table, Index index, int position) {
    return index.includedColumns().contains(position)
        || index.keys().stream().anyMatch(key -> key.position() == position)
        || usesColumnInExpression(table, index, position);
  }

  static boolean usesColumnInExpression(Table table, Index index, int position) {
    return index.getExpressions().stream()
        .anyMatch(text -> StoredExpressions.findColumns(table, text).contains(position));
  }

  /**
   * Returns the columns, expressions and views that name {@code object} in a constant or as a type.
   */
  private List<Item> findUsers(CatalogObject object) {
    List<Item> users = new ArrayList<>();
    dependentIndex.listCandidates(RangeType.class, object).stream()
        .filter(type -> type.subtype().stripArray().getDeclaredOid() == object.oid())
        .forEach(type -> users.add(Item.of(type)));
    for (CompositeType type : dependentIndex.listCandidates(CompositeType.class, object)) {
      type.getLivePositions().stream()
          .filter(position -> hasType(type.columns().get(position), object))
          .forEach(position -> users.add(Item.ofColumn(type, position)));
    }
    List<Table> tables = new ArrayList<>(dependentIndex.listCandidates(Table.class, object));
    dependentIndex
        .listCandidates(DomainType.class, object)
        .forEach(domain -> tables.add(domain.toTable()));
    for (Table table : tables) {
      for (int position = 0; position < table.columns().size(); position++) {
        Column column = table.columns().get(position);
        if (hasType(column, object)) {
          users.add(Item.ofColumn(table, position));
        } else if (column.expression() != null
            && isNaming(column.expression(), Parser::parseExpression, object)) {
          users.add(
              new Item(
                  table.oid(),
                  column.generation() == Column.Generation.STORED ? Part.COLUMN : Part.DEFAULT,
                  position));
        }
      }
      if (table.partitionKey() != null
          && table.partitionKey().getExpressions().stream()
              .anyMatch(text -> isNaming(text, Parser::parseExpression, object))) {
        users.add(Item.of(table));
      }
      for (Constraint constraint : table.constraints()) {
        if (constraint instanceof Constraint.Check check
            && isNaming(check.expression(), Parser::parseExpression, object)) {
          users.add(Item.ofConstraint(table, check));
        }
      }
      for (Index index : table.indexes()) {
        if (index.columns().stream().anyMatch(key -> hasType(key, object))
            || index.getExpressions().stream()
                .anyMatch(text -> isNaming(text, Parser::parseExpression, object))) {
          users.add(Item.ofIndex(index));
        }
      }
    }
    dependentIndex.listCandidates(ViewDefinition.class, object).stream()
        .filter(view ->
            view.columns().stream().anyMatch(column -> hasType(column, object))
                || isNaming(view.query(), Parser::parseQuery, object))
        .map(Item::of)
        .forEach(users::add);
    for (ViewDefinition view : dependentIndex.listCandidates(ViewDefinition.class, object)) {
      for (int position : view.getLivePositions()) {
        String text = view.columns().get(position).expression();
        if (text != null && isNaming(text, Parser::parseExpression, object)) {
          users.add(new Item(view.oid(), Part.DEFAULT, position));
        }
      }
    }
    // A domain is dropped with its base type or its default.
    users.replaceAll(user ->
        user.part() != Part.CONSTRAINT && catalog.find(DomainType.class, user.oid()) != null
            ? new Item(user.oid(), Part.WHOLE, 0)
            : user);
    return users;
  }

  private boolean isNaming(String text, Function<String, Object> parser, CatalogObject object) {
    // A regproc constant has the plain name of a routine.
    if (!StoredExpressions.mayName(text, StoredExpressions.getStoredName(object))
        && !StoredExpressions.mayName(text, object.name())) {
      return false;
    }
    Set<Integer> oids =
        NameTranslator.findNamedOids(parser.apply(text), context.forStoredExpressions());
    return oids.contains(object.oid())
        || (object instanceof UserType type && oids.contains(type.arrayOid()));
  }

  private static boolean hasType(Column column, CatalogObject type) {
    return column.type().stripArray().getDeclaredOid() == type.oid();
  }
}
