package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.dml.DeferredTriggers;
import dev.quorate.sql.dml.TriggerConditions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.ColumnMap;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes the statements about triggers, and keeps triggers consistent with their tables. */
final class TriggerDdl {
  private TriggerDdl() {}

  static void execute(DdlContext context, TriggerStatement statement) {
    switch (statement) {
      case TriggerStatement.Create create -> new TriggerCreation(context, create).create();
      case TriggerStatement.Rename rename ->
          rename(
              context, resolveOwned(context, rename.name(), rename.relation()), rename.newName());
      case TriggerStatement.Drop drop -> drop(context, drop);
      case TriggerStatement.Comment(String name, QualifiedName relation, String text) ->
          context.editor.setComment(
              resolveOwned(context, name, relation).oid(),
              0,
              text == null || text.isEmpty() ? null : text);
    }
  }

  /**
   * Stores {@code trigger} and its copies. These take over triggers of their name if {@code
   * replaces}.
   */
  static void store(DdlContext context, Trigger trigger, boolean replaces) {
    put(context, trigger);
    Table table = context.getCatalog().find(Table.class, trigger.relationOid());
    if (table != null) {
      for (Table partition : context.getCatalog().getPartitions(table)) {
        if (trigger.action().isForEachRow()) {
          storeCopy(context, trigger, table, partition, replaces);
        } else {
          findCopies(context.getCatalog(), trigger).forEach(copy -> remove(context, copy));
        }
      }
    }
  }

  private static void storeCopy(
      DdlContext context, Trigger trigger, Table parent, Table partition, boolean replaces) {
    Trigger old = context.getCatalog().findTrigger(partition.oid(), trigger.name());
    if (old != null && !replaces) {
      throw createDuplicateError(old.name(), partition);
    }
    String condition = trigger.condition();
    store(
        context,
        new Trigger(
            old == null ? context.editor.allocateId() : old.oid(),
            partition.oid(),
            trigger.name(),
            trigger.oid(),
            trigger.enablement(),
            trigger.updateColumns().stream()
                .map(ColumnMap.of(parent, partition)::toPartitionPosition)
                .toList(),
            condition == null
                ? null
                : TriggerConditions.toStoredText(
                    TriggerConditions.parseStoredText(condition, parent), partition),
            trigger.action()),
        replaces);
  }

  /** Writers of the relation must use its new triggers from the commit on. */
  private static void put(DdlContext context, Trigger trigger) {
    context.lockTable(trigger.relationOid(), TableLockMode.SHARE_ROW_EXCLUSIVE);
    context.editor.put(trigger);
  }

  private static void remove(DdlContext context, Trigger trigger) {
    findCopies(context.getCatalog(), trigger).forEach(copy -> remove(context, copy));
    context.lockTable(trigger.relationOid(), TableLockMode.SHARE_ROW_EXCLUSIVE);
    context.editor.remove(trigger.oid());
  }

  static List<Trigger> findCopies(Catalog catalog, Trigger trigger) {
    Table table = catalog.find(Table.class, trigger.relationOid());
    return table == null
        ? List.of()
        : catalog.getPartitions(table).stream()
            .flatMap(partition -> catalog.getTriggers(partition.oid()).stream())
            .filter(copy -> copy.parentOid() == trigger.oid())
            .toList();
  }

  static SqlException createDuplicateError(String name, Relation relation) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT,
        "trigger \"" + name + "\" for relation \"" + relation.name() + "\" already exists");
  }

  static SqlException createPendingEventsError(Relation relation) {
    return new SqlException(
        SqlState.OBJECT_IN_USE,
        "cannot change \"" + relation.name() + "\" because it has pending trigger events");
  }

  private static Trigger resolveOwned(DdlContext context, String name, QualifiedName relationName) {
    NameResolver resolver = context.createResolver();
    if (relationName.schema() != null) {
      resolver.resolveSchema(relationName.schema());
    }
    Relation relation = resolver.resolveRelation(relationName);
    Trigger trigger = resolveTrigger(context, name, relation);
    context.requireOwner(relation);
    return trigger;
  }

  private static Trigger resolveTrigger(DdlContext context, String name, Relation relation) {
    Trigger trigger = context.getCatalog().findTrigger(relation.oid(), name);
    if (trigger == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "trigger \"" + name + "\" for table \"" + relation.name() + "\" does not exist");
    }
    return trigger;
  }

  private static void drop(DdlContext context, TriggerStatement.Drop statement) {
    Trigger trigger;
    try {
      trigger = resolveOwned(context, statement.name(), statement.relation());
    } catch (SqlException e) {
      context.skipOrThrow(
          statement.ifExists()
              && Set.of(
                      SqlState.UNDEFINED_OBJECT,
                      SqlState.UNDEFINED_TABLE,
                      SqlState.INVALID_SCHEMA_NAME)
                  .contains(e.getState()),
          e);
      return;
    }
    if (trigger.parentOid() != 0) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop trigger "
              + trigger.name()
              + " because the trigger of the partitioned table requires it");
    }
    remove(context, trigger);
  }

  private static void rename(DdlContext context, Trigger trigger, String name) {
    if (trigger.parentOid() != 0) {
      throw SqlException.unsupported("renaming the copy of a partitioned table's trigger");
    }
    for (Trigger member : listWithCopies(context.getCatalog(), trigger)) {
      if (!name.equals(member.name())
          && context.getCatalog().findTrigger(member.relationOid(), name) != null) {
        throw createDuplicateError(
            name, context.getCatalog().get(Relation.class, member.relationOid()));
      }
      put(context, member.withName(name));
    }
  }

  private static List<Trigger> listWithCopies(Catalog catalog, Trigger trigger) {
    List<Trigger> triggers = new ArrayList<>(List.of(trigger));
    findCopies(catalog, trigger).forEach(copy -> triggers.addAll(listWithCopies(catalog, copy)));
    return triggers;
  }

  /** Executes ENABLE or DISABLE TRIGGER, for the copies in partitions too unless {@code isOnly}. */
  static void setEnablement(
      DdlContext context, Table table, AlterAction.EnableTrigger action, boolean isOnly) {
    Catalog catalog = context.getCatalog();
    if (action.includesForeignKeys()
        && action.enablement() == TriggerStatement.Enablement.DISABLED
        && !(table.getConstraints(Constraint.ForeignKey.class).isEmpty()
            && catalog.getReferrersOfRows(table).isEmpty())) {
      throw SqlException.unsupported("DISABLE TRIGGER ALL on a table with foreign keys")
          .with(
              SqlException.Field.HINT,
              "Use DISABLE TRIGGER USER, or set session_replication_role to replica.");
    }
    for (Trigger trigger :
        action.name() == null
            ? catalog.getTriggers(table.oid())
            : List.of(resolveTrigger(context, action.name(), table))) {
      (isOnly ? List.of(trigger) : listWithCopies(catalog, trigger))
          .forEach(member -> {
            requireNoPendingEvents(context, context.getTable(member.relationOid()));
            put(context, member.withEnablement(action.enablement()));
          });
    }
  }

  /** A pending event has its rows and its compiled trigger, with the old fields and labels. */
  private static void requireNoEventsOfType(DdlContext context, int typeOid) {
    Catalog original = context.editor.getOriginal();
    CatalogObject old = original.find(CatalogObject.class, typeOid);
    if (old != null
        && MeaningCheck.changesValues(
            old, context.getCatalog().find(CatalogObject.class, typeOid))) {
      for (CatalogObject user : original.listTypeUsers(old)) {
        if (user instanceof Table table) {
          requireNoPendingEvents(context, table);
        }
      }
    }
  }

  private static void requireNoPendingEvents(DdlContext context, Table table) {
    if (DeferredTriggers.hasPendingEvents(
        context.createExecutionContext().getSession(), table.oid())) {
      throw createPendingEventsError(table);
    }
  }

  /**
   * Follows every schema change: copies triggers to new partitions, and refuses what triggers
   * forbid.
   */
  static void reconcileTables(DdlContext context) {
    for (int oid : List.copyOf(context.editor.getEditedOids())) {
      requireNoEventsOfType(context, oid);
      Table old = context.editor.getOriginal().find(Table.class, oid);
      Table table = context.getCatalog().find(Table.class, oid);
      if (old != null
          && (table == null
              || table.storageId() != old.storageId()
              || !differOnlyInNames(old.columns(), table.columns()))
          && DeferredTriggers.hasPendingEvents(
              context.createExecutionContext().getSession(), oid)) {
        throw createPendingEventsError(old);
      }
      if (table == null) {
        continue;
      }
      if (old != null) {
        requireSameTypes(context.getCatalog(), old, table);
      }
      if (getParentOid(old) != getParentOid(table)) {
        replaceCopies(context, table);
      }
    }
  }

  /** A rename also changes the text of the generated columns that use the name. */
  private static boolean differOnlyInNames(List<Column> before, List<Column> after) {
    return before.size() == after.size()
        && IntStream.range(0, before.size())
            .allMatch(position -> {
              Column old = before.get(position);
              Column column = after.get(position);
              return column.equals(
                  old.withName(column.name())
                      .withGeneration(
                          old.generation(),
                          old.generation() == Column.Generation.STORED
                              ? column.expression()
                              : old.expression()));
            });
  }

  private static int getParentOid(@Nullable Table table) {
    return table == null || table.partition() == null ? 0 : table.partition().parentOid();
  }

  private static void replaceCopies(DdlContext context, Table table) {
    Table parent = context.getCatalog().findParent(table);
    for (Trigger trigger : context.getCatalog().getTriggers(table.oid())) {
      if (trigger.parentOid() != 0) {
        remove(context, trigger);
      } else if (parent != null
          && trigger.action().isForEachRow()
          && !trigger.action().transitionNames().isEmpty()) {
        throw SqlException.unsupported("a ROW trigger with transition tables on a partition");
      }
    }
    if (parent != null) {
      context.getCatalog().getTriggers(parent.oid()).stream()
          .filter(trigger -> trigger.action().isForEachRow())
          .forEach(trigger -> storeCopy(context, trigger, parent, table, false));
    }
  }

  private static void requireSameTypes(Catalog catalog, Table old, Table table) {
    for (Trigger trigger : catalog.getTriggers(table.oid())) {
      for (int position : findColumns(trigger)) {
        if (!old.columns().get(position).type().equals(table.columns().get(position).type())) {
          throw SqlException.unsupported(
              "altering the type of a column used in a trigger definition");
        }
      }
    }
  }

  private static List<Integer> findColumns(Trigger trigger) {
    List<Integer> positions = new ArrayList<>(trigger.updateColumns());
    if (trigger.condition() != null) {
      positions.addAll(TriggerConditions.findColumns(trigger.condition()));
    }
    return positions;
  }

  /** Returns the candidates that are dropped with {@code item} even without CASCADE. */
  static List<Trigger> findOwned(List<Trigger> candidates, Dependencies.Item item) {
    if (item.part() != Dependencies.Part.WHOLE) {
      return List.of();
    }
    return candidates.stream()
        .filter(trigger ->
            trigger.relationOid() == item.oid()
                || trigger.parentOid() == item.oid()
                || trigger.action().referencedTableOid() == item.oid())
        .toList();
  }

  /** Returns the candidates that call {@code item}, or name it in a column list or a condition. */
  static List<Trigger> findDependents(
      ExecutionContext context, List<Trigger> candidates, Dependencies.Item item) {
    return candidates.stream()
        .filter(trigger ->
            switch (item.part()) {
              case COLUMN ->
                  trigger.relationOid() == item.oid()
                      && findColumns(trigger).contains(item.partId());
              case WHOLE ->
                  trigger.action().routineOid() == item.oid()
                      || (trigger.condition() != null
                          && NameTranslator.findNamedOids(
                                  Parser.parseExpression(trigger.condition()),
                                  context.forStoredExpressions())
                              .contains(item.oid()));
              default -> false;
            })
        .toList();
  }

  /** Updates the conditions after a rename. */
  static void translateConditions(DdlContext context, NameTranslator names) {
    for (Trigger trigger : context.getCatalog().list(Trigger.class)) {
      if (trigger.condition() != null) {
        String condition =
            SqlPrinter.print(names.translate(Parser.parseExpression(trigger.condition())));
        if (!condition.equals(trigger.condition())) {
          context.editor.put(trigger.withCondition(condition));
        }
      }
    }
  }
}
