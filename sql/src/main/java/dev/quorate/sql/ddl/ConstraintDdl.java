package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.TableConstraint;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.ForeignKeyMapping;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds constraints to a locked table, and checks its rows against them. */
final class ConstraintDdl {
  private ConstraintDdl() {}

  /**
   * Adds the primary key first, since it moves rows, and foreign keys last, since they need keys.
   */
  static void addAll(DdlContext context, int tableOid, List<TableConstraint> constraints) {
    constraints.stream()
        .sorted(
            Comparator.comparingInt(constraint ->
                switch (constraint) {
                  case TableConstraint.Check _ -> 0;
                  case TableConstraint.Key key -> key.primary() ? 1 : 2;
                  case TableConstraint.Exclusion _ -> 2;
                  case TableConstraint.ForeignKey _ -> 3;
                }))
        .forEachOrdered(constraint -> add(context, context.getTable(tableOid), constraint));
  }

  static void add(DdlContext context, Table table, TableConstraint constraint) {
    if (constraint instanceof TableConstraint.Key key && key.primary()) {
      requireNoPrimaryKey(table);
    }
    if (constraint instanceof TableConstraint.Check check
        && constraint.name() != null
        && table.findConstraint(constraint.name()) instanceof Constraint.Check inherited
        && table.findInheritedOid(inherited) != 0
        && inherited.expression().equals(normalizeCheck(context, table, check))) {
      context.addNotice(
          SqlState.SUCCESSFUL_COMPLETION,
          "merging constraint \"" + inherited.name() + "\" with inherited definition");
      return;
    }
    if (constraint.name() != null) {
      // A key first creates an index of that name.
      if (constraint instanceof TableConstraint.Key key && key.existingIndex() == null) {
        context.checkRelationNameIsFree(table.schemaOid(), constraint.name(), false);
      }
      checkNewName(table, constraint.name());
    }
    switch (constraint) {
      case TableConstraint.Check check -> addCheck(context, table, check);
      case TableConstraint.Key key -> addKey(context, table, key);
      case TableConstraint.Exclusion exclusion ->
          IndexMethods.addExclusion(context, table, exclusion);
      case TableConstraint.ForeignKey foreignKey -> addForeignKey(context, table, foreignKey);
    }
  }

  static void checkNewName(Table table, String name) {
    if (table.findConstraint(name) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"" + name + "\" for relation \"" + table.name() + "\" already exists");
    }
  }

  private static String normalizeCheck(
      DdlContext context, Table table, TableConstraint.Check definition) {
    return SqlPrinter.print(
        StoredExpressions.normalize(
            context, table, definition.condition(), TableExpressions::compileCondition));
  }

  static void checkInheritance(Table table, boolean noInherit) {
    if (noInherit && table.isPartitioned()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot add NO INHERIT constraint to partitioned table \"" + table.name() + "\"");
    }
  }

  private static void addCheck(DdlContext context, Table table, TableConstraint.Check definition) {
    checkInheritance(table, definition.noInherit());
    String text = normalizeCheck(context, table, definition);
    List<Integer> columns = StoredExpressions.findColumns(table, text);
    String name =
        chooseName(
            context, table, definition.name(), columns.size() == 1 ? columns : List.of(), "check");
    addAndValidate(
        context,
        table,
        new Constraint.Check(
            context.editor.allocateId(),
            name,
            columns,
            text,
            false,
            definition.noInherit()
                && context.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V4)),
        definition.notValid());
  }

  static void addAndValidate(
      DdlContext context, Table table, Constraint constraint, boolean isNotValid) {
    context.editor.put(table.withConstraint(constraint));
    if (!isNotValid || context.isKnownEmpty(table)) {
      Table changed = context.getTable(table.oid());
      ConstraintValidation.checkLockedRows(context, changed, constraint);
      ConstraintValidation.markValidated(context, changed, constraint);
    }
  }

  private static void addKey(DdlContext context, Table table, TableConstraint.Key definition) {
    boolean isDeferrable = definition.deferral() != TableConstraint.Deferral.NOT_DEFERRABLE;
    if (isDeferrable && (definition.primary() || definition.existingIndex() != null)) {
      throw SqlException.unsupported("a deferrable primary key or constraint USING INDEX");
    }

    Index index =
        definition.existingIndex() == null
            ? defineIndex(context, table, definition)
                .withDeferral(isDeferrable ? toTiming(definition.deferral()) : null)
            : adoptIndex(context, table, definition, definition.existingIndex());
    if (definition.name() == null
        && context.isKnownEmpty(table)
        && table.indexes().stream().anyMatch(other -> isRedundant(index, other))) {
      return;
    }
    if (definition.existingIndex() == null || definition.primary()) {
      buildKey(context, table, index);
    } else {
      context.editor.put(addUnique(context, table, index).withIndex(index));
    }
  }

  /** Stores {@code table} with {@code index} and its constraint, and builds the index. */
  static void buildKey(DdlContext context, Table table, Index index) {
    PartitionInheritance.checkUniqueIndex(table, index);
    Table changed = addUnique(context, table, index);
    if (index.isPrimary()) {
      for (Index.Key key : index.keys()) {
        int position = key.position();
        changed = changed.withColumn(position, changed.columns().get(position).withNotNull(true));
      }
      StorageBuilder.changePrimaryKey(context, table, changed.withIndex(index));
    } else {
      StorageBuilder.buildIndex(context, changed, index);
    }
  }

  static void alterTiming(DdlContext context, Table table, AlterAction.AlterConstraint action) {
    if (!(TableAlteration.resolveConstraint(table, action.name())
        instanceof Constraint.ForeignKey key)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "constraint \"%s\" of relation \"%s\" is not a foreign key constraint"
              .formatted(action.name(), table.name()));
    }
    context.editor.put(table.withConstraint(key.withTiming(toTiming(action.deferral()))));
  }

  private static Constraint.Timing toTiming(TableConstraint.Deferral deferral) {
    return Constraint.Timing.valueOf(deferral.name());
  }

  static void requireNoPrimaryKey(Table table) {
    if (table.findPrimaryKey() != null) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + table.name() + "\" are not allowed");
    }
  }

  /** Returns {@code table} with the constraint that {@code index} enforces. */
  static Table addUnique(DdlContext context, Table table, Index index) {
    List<Integer> columns = index.keys().stream().map(Index.Key::position).toList();
    return table.withConstraint(
        new Constraint.Unique(
            context.editor.allocateId(), index.name(), columns, index.oid(), index.isPrimary()));
  }

  private static boolean isRedundant(Index index, Index other) {
    return index.keys().equals(other.keys())
        && index.deferral() == other.deferral()
        && index.includedColumns().equals(other.includedColumns())
        && (other.isPrimary() || other.kind() == index.kind());
  }

  private static Index defineIndex(
      DdlContext context, Table table, TableConstraint.Key definition) {
    List<Index.Key> keys = new ArrayList<>();
    for (String columnName : definition.columns()) {
      int position = resolveKeyColumn(table, columnName, "named in key");
      if (keys.stream().anyMatch(key -> key.position() == position)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "column \""
                + columnName
                + "\" appears twice in "
                + (definition.primary() ? "primary key" : "unique")
                + " constraint");
      }
      Column column = table.columns().get(position);
      keys.add(new Index.Key(position, null, column.name(), column.type(), false, false));
    }
    String name = definition.name();
    if (name == null) {
      name =
          GeneratedNames.chooseRelationName(
              context,
              table,
              definition.primary()
                  ? List.of()
                  : Stream.concat(
                          definition.columns().stream(), definition.includedColumns().stream())
                      .toList(),
              definition.primary() ? "pkey" : "key");
    }
    context.checkRelationNameIsFree(table.schemaOid(), name, false);
    Index.Kind kind =
        definition.primary()
            ? Index.Kind.PRIMARY
            : IndexDdl.getUniqueKind(definition.nullsNotDistinct());
    return IndexDdl.createRecord(
        context, table, name, kind, List.copyOf(keys), definition.includedColumns(), null);
  }

  /** Returns the index of {@code USING INDEX}, with the constraint's name and kind. */
  private static Index adoptIndex(
      DdlContext context, Table table, TableConstraint.Key definition, String indexName) {
    if (!(context.getCatalog().findRelation(table.schemaOid(), indexName) instanceof Index index)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "index \"" + indexName + "\" does not exist");
    }
    if (index.tableOid() != table.oid()
        || !index.valid()
        || table.findConstraintOf(index) != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "index \""
              + indexName
              + "\" is not a valid index of table \""
              + table.name()
              + "\" that is free of constraints");
    }
    if (!index.isUnique()
        || !index.coversPlainColumns()
        || index.keys().stream().anyMatch(key -> key.descending() || key.nullsFirst())) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"" + indexName + "\" is not a unique index on plain columns in the default order");
    }
    String name = definition.name() == null ? indexName : definition.name();
    checkNewName(table, name);
    if (!name.equals(indexName)) {
      context.checkRelationNameIsFree(table.schemaOid(), name, false);
    }
    Index.Kind kind = definition.primary() ? Index.Kind.PRIMARY : index.kind();
    return new Index(
        index.oid(),
        index.schemaOid(),
        name,
        table.oid(),
        index.storageId(),
        kind,
        index.keys(),
        index.includedColumns(),
        null,
        true,
        null,
        null);
  }

  private static void addForeignKey(
      DdlContext context, Table table, TableConstraint.ForeignKey definition) {
    NameResolver resolver = context.createResolver();
    Table parent = resolver.resolvePlainTable(definition.referencedTable());
    resolver.requireColumnPrivilege(parent, Privilege.REFERENCES, List.of());
    TemporaryDdl.checkForeignKey(context, table, parent);
    UnloggedTables.checkForeignKey(table, parent);
    // Writers usually insert a parent before its children, so the other order would deadlock.
    context.lockSubtree(parent, TableLockMode.SHARE_ROW_EXCLUSIVE);
    context.lockTable(table.oid(), TableLockMode.SHARE_ROW_EXCLUSIVE);
    String role = "referenced in foreign key constraint";
    List<Integer> columns =
        definition.columns().stream().map(name -> resolveKeyColumn(table, name, role)).toList();
    List<Integer> referenced =
        definition.referencedColumns().stream()
            .map(name -> resolveKeyColumn(parent, name, role))
            .toList();
    Index index = findReferencedIndex(parent, referenced);
    if (referenced.isEmpty()) {
      referenced = index.keys().stream().map(Index.Key::position).toList();
    }
    resolver.requireColumnPrivilege(parent, Privilege.REFERENCES, referenced);
    if (columns.size() != referenced.size()) {
      throw new SqlException(
          SqlState.INVALID_FOREIGN_KEY,
          "number of referencing and referenced columns for foreign key disagree");
    }
    Constraint.ForeignKey foreignKey =
        new Constraint.ForeignKey(
            context.editor.allocateId(),
            chooseName(context, table, definition.name(), columns, "fkey"),
            columns,
            parent.oid(),
            referenced,
            index.oid(),
            definition.matchFull(),
            Constraint.Action.valueOf(definition.onUpdate().name()),
            Constraint.Action.valueOf(definition.onDelete().name()),
            resolveOnDeleteColumns(table, definition),
            toTiming(definition.deferral()),
            false);
    checkGeneratedColumns(table, foreignKey);
    ForeignKeyMapping.checkTypes(context.getCatalog(), table, foreignKey);
    addAndValidate(context, table, foreignKey, definition.notValid());
  }

  private static @Nullable List<Integer> resolveOnDeleteColumns(
      Table table, TableConstraint.ForeignKey definition) {
    if (definition.onDeleteColumns().isEmpty()) {
      return null;
    }
    Set<Integer> positions = new LinkedHashSet<>();
    for (String name : definition.onDeleteColumns()) {
      positions.add(resolveKeyColumn(table, name, "referenced in foreign key constraint"));
      if (!definition.columns().contains(name)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "column \"%s\" referenced in ON DELETE SET action must be part of foreign key"
                .formatted(name));
      }
    }
    return List.copyOf(positions);
  }

  /** Throws 42601 if an action of {@code foreignKey} would assign to a generated column. */
  private static void checkGeneratedColumns(Table table, Constraint.ForeignKey foreignKey) {
    Set<Constraint.Action> resets =
        Set.of(Constraint.Action.SET_NULL, Constraint.Action.SET_DEFAULT);
    boolean assignsOnUpdate =
        foreignKey.onUpdate() == Constraint.Action.CASCADE
            || resets.contains(foreignKey.onUpdate());
    if ((assignsOnUpdate || resets.contains(foreignKey.onDelete()))
        && foreignKey.columns().stream()
            .anyMatch(position ->
                table.columns().get(position).generation() == Column.Generation.STORED)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "invalid ON %s action for foreign key constraint containing generated column"
              .formatted(assignsOnUpdate ? "UPDATE" : "DELETE"));
    }
  }

  /** Returns the unique index on {@code columns}, or the primary key's if there are none. */
  private static Index findReferencedIndex(Table parent, List<Integer> columns) {
    if (columns.isEmpty()) {
      Index primaryKey = parent.findPrimaryKey();
      if (primaryKey == null || !primaryKey.valid()) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT,
            "there is no primary key for referenced table \"" + parent.name() + "\"");
      }
      return primaryKey;
    }
    Index found =
        parent.indexes().stream()
            .filter(index ->
                index.kind() != Index.Kind.NON_UNIQUE
                    && index.valid()
                    && index.coversPlainColumns()
                    && index.keys().size() == columns.size())
            .filter(index ->
                Set.copyOf(index.keys().stream().map(Index.Key::position).toList())
                    .equals(Set.copyOf(columns)))
            .max(Comparator.comparing(Index::isUnique))
            .orElseThrow(() ->
                new SqlException(
                    SqlState.INVALID_FOREIGN_KEY,
                    "there is no unique constraint matching given keys for referenced table \""
                        + parent.name()
                        + "\""));
    if (!found.isUnique()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot use a deferrable unique constraint for referenced table \""
              + parent.name()
              + "\"");
    }
    return found;
  }

  private static int resolveKeyColumn(Table table, String name, String role) {
    int position = table.findColumn(name);
    if (position < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" " + role + " does not exist");
    }
    return position;
  }

  static String chooseName(
      DdlContext context,
      Table table,
      @Nullable String givenName,
      List<Integer> columns,
      String label) {
    return givenName != null
        ? givenName
        : GeneratedNames.chooseConstraintName(
            context,
            table,
            columns.stream().map(position -> table.columns().get(position).name()).toList(),
            label);
  }
}
