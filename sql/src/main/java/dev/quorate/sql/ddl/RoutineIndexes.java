package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.RoutineCalls;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.UserType;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Rebuilds the indexes that call a user's function after a change that can alter its results.
 * Readers ignore a stale entry, but would miss the row that lacks its new one. If a partition key
 * calls the function, the change must leave each row in its partition.
 */
final class RoutineIndexes {
  private RoutineIndexes() {}

  /** Follows changes of the code of routines. */
  static void rebuildForRoutines(DdlContext context) {
    Catalog original = context.editor.getOriginal();
    Set<Integer> changedOids = new HashSet<>();
    Set<Integer> renamedOids = new HashSet<>();
    for (int oid : context.editor.getEditedOids()) {
      if (context.getCatalog().find(CatalogObject.class, oid)
          instanceof RoutineDefinition routine) {
        RoutineDefinition old = original.find(RoutineDefinition.class, oid);
        if (old == null || !routine.hasSameCode(old)) {
          changedOids.add(oid);
        } else if (!old.name().equals(routine.name()) || old.schemaOid() != routine.schemaOid()) {
          renamedOids.add(oid);
        }
      }
    }
    changedOids.forEach(oid -> TemporaryDependencies.checkIndexUses(context, oid));
    if (!changedOids.isEmpty()) {
      // Its locks keep out a concurrent index, and later steps compile calls of the new code.
      context.editor.publish();
    }
    if (!changedOids.isEmpty() || !renamedOids.isEmpty()) {
      Catalog catalog = context.getCatalog();
      // A quoted body finds a renamed routine by its new name.
      rebuild(
          context,
          (_, index) ->
              listRoutines(catalog, index).stream()
                  .map(RoutineDefinition::oid)
                  .anyMatch(oid ->
                      changedOids.contains(oid)
                          || (renamedOids.contains(oid)
                              && listRoutines(original, index).stream()
                                  .noneMatch(old -> old.oid() == oid))));
    }
  }

  /** Follows changes of enum labels and of the fields of row types. */
  static void rebuildForTypes(DdlContext context) {
    Catalog catalog = context.getCatalog();
    Catalog original = context.editor.getOriginal();
    Set<Integer> changedOids = new HashSet<>();
    Set<String> oldLiterals = new HashSet<>();
    for (int oid : context.editor.getEditedOids()) {
      DataType old = original.findType(oid);
      DataType type = catalog.findType(oid);
      if (old == null || type == null) {
        continue;
      }
      List<EnumLabel> oldLabels = new ArrayList<>(old.getEnumLabels());
      oldLabels.removeAll(type.getEnumLabels());
      oldLabels.forEach(label -> oldLiterals.add("'" + label.name().replace("'", "''") + "'"));
      if (!oldLabels.isEmpty()
          || (old.isComposite() && !old.getFields().equals(type.getFields()))) {
        changedOids.add(oid);
      }
    }
    if (changedOids.isEmpty()) {
      return;
    }
    changedOids.forEach(oid -> TemporaryDependencies.checkIndexUses(context, oid));
    rebuild(
        context,
        (table, index) -> {
          Table old = original.find(Table.class, table.oid());
          return old != null
              && (table.isPartitioned() || old.getStorageIds().contains(index.storageId()))
              && !Collections.disjoint(changedOids, listUsedOids(catalog, table, index))
              // Such code fails until it is replaced, which it can be only after this change.
              && listRoutines(catalog, index).stream()
                  .noneMatch(
                      routine -> oldLiterals.stream().anyMatch(routine.body().source()::contains));
        });
  }

  /** Returns the routines that {@code index} can run, and the types that those can handle. */
  static Set<Integer> listUsedOids(Catalog catalog, Table table, Index index) {
    Set<Integer> oids = new HashSet<>();
    List<DataType> types = new ArrayList<>();
    for (RoutineDefinition routine : listRoutines(catalog, index)) {
      oids.add(routine.oid());
      types.addAll(RoutineTypes.listParameterTypes(catalog, routine));
      types.add(RoutineTypes.getResultType(catalog, routine));
      Stream.<CatalogObject>concat(
              catalog.list(UserType.class).stream(), catalog.list(CompositeType.class).stream())
          .filter(type -> mentionsName(routine, type.name()))
          .forEach(type -> types.add(RoutineTypes.getType(catalog, type.oid())));
    }
    for (String text : index.getExpressions()) {
      if (RoutineDefinition.mayBeCalledBy(text)) {
        (RowReferences.usesWholeRow(table, Parser.parseExpression(text))
                ? table.getLivePositions()
                : StoredExpressions.findColumns(table, text))
            .forEach(position -> types.add(table.columns().get(position).type()));
      }
    }
    while (!types.isEmpty()) {
      DataType type = types.removeLast();
      if (Types.isBuiltIn(type) || type.isArray() || oids.add(type.getDeclaredOid())) {
        types.addAll(type.listComponents());
      }
    }
    return oids;
  }

  private static boolean mentionsName(RoutineDefinition routine, String name) {
    return Pattern.compile(
            "(?<!\\w)" + Pattern.quote(name.replace("\"", "\"\"")) + "(?!\\w)",
            Pattern.CASE_INSENSITIVE)
        .matcher(routine.body().source())
        .find();
  }

  private static List<RoutineDefinition> listRoutines(Catalog catalog, Index index) {
    return RoutineCalls.findReachable(catalog, String.join(" ", index.getExpressions()));
  }

  /** A partitioned table's indexes have no entries, but its key decides where rows are stored. */
  private static List<Index> listStoredKeys(Catalog catalog, Table table) {
    PartitionKey key = table.partitionKey();
    if (key == null) {
      return table.indexes();
    }
    return key.getExpressions().isEmpty()
        ? List.of()
        : List.of(PartitionTree.of(catalog, table).getMap().getKeyIndex());
  }

  private static void rebuild(DdlContext context, BiPredicate<Table, Index> isAffected) {
    for (Table table : context.getCatalog().list(Table.class)) {
      for (Index index : listStoredKeys(context.getCatalog(), table)) {
        if (index.callsRoutine() && isAffected.test(table, index)) {
          // The statements of the functions must see the change.
          context.editor.publish();
          if (table.isPartitioned()) {
            PartitionDdl.checkRows(
                context,
                table.oid(),
                "partition constraint of relation \"%s\" would be violated by some row");
          } else {
            context.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
            StorageBuilder.rebuildIndex(context, index);
          }
        }
      }
    }
  }
}
