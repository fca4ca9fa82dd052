package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.ViewDeparser;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a change to the columns of a relation means for the users of its row type. Stored values
 * need no rewrite, because their fields keep their positions.
 */
final class RowTypeChanges {
  /** Many operations visit every component of a type, and nesting multiplies their number. */
  private static final int MAX_COMPONENT_COUNT = 100_000;

  private static final int MAX_DEPTH = 100;

  private RowTypeChanges() {}

  /** Refuses the changes that would give a stored value or a view another meaning. */
  static void checkUsers(DdlContext context) {
    Catalog catalog = context.getCatalog();
    for (int oid : context.editor.getEditedOids()) {
      CatalogObject object = catalog.find(CatalogObject.class, oid);
      if (object != null) {
        checkSize(object);
        catalog.listTypeUsers(object).forEach(RowTypeChanges::checkSize);
      }
    }
    List<Relation> changedRelations = listChangedRelations(context);
    for (Relation relation : changedRelations) {
      Relation old = context.editor.getOriginal().get(Relation.class, relation.oid());
      if (!relation.isTemporary() && !listFieldTypes(old).equals(listFieldTypes(relation))) {
        TemporaryDependencies.checkFieldChange(context, relation);
      }
      List<CatalogObject> users = catalog.listTypeUsers(relation);
      for (CatalogObject user : users) {
        if (user instanceof Table table) {
          checkStoredValues(old, relation, table);
          checkPartitionKey(context, old, relation, table);
          context.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
        }
      }
      checkConstructedRows(context, old, relation);
      if (!relation.getLivePositions().containsAll(old.getLivePositions())) {
        StandardBodies.checkDroppedColumn(context, relation, users);
      }
    }
    if (!changedRelations.isEmpty()) {
      checkDefinitions(context, changedRelations);
    }
  }

  /** An index key has the present fields of its type, so it changes with their number. */
  static void rebuildIndexes(DdlContext context) {
    for (Relation relation : listChangedRelations(context)) {
      for (CatalogObject user : context.getCatalog().listTypeUsers(relation)) {
        Table old = context.editor.getOriginal().find(Table.class, user.oid());
        if (!(user instanceof Table table) || old == null) {
          continue;
        }
        List<Index> indexes =
            table.indexes().stream()
                .filter(index ->
                    old.getStorageIds().contains(index.storageId())
                        && readsType(table, index, relation))
                .toList();
        if (indexes.stream().anyMatch(Index::isPrimary)) {
          StorageBuilder.changePrimaryKey(context, table, table);
        } else {
          indexes.forEach(index -> StorageBuilder.rebuildIndex(context, index));
        }
      }
    }
  }

  static SqlException createInUseError(CatalogObject type, Table table, Column column) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "cannot alter type \"%s\" because column \"%s.%s\" uses it"
            .formatted(type.name(), table.name(), column.name()));
  }

  private static boolean readsType(Table table, Index index, Relation relation) {
    return index.columns().stream().anyMatch(key -> hasRowType(key, relation))
        || index.getExpressions().stream()
            .anyMatch(text ->
                RowReferences.usesWholeRow(table, Parser.parseExpression(text))
                    || StoredExpressions.findColumns(table, text).stream()
                        .anyMatch(position -> hasRowType(table.columns().get(position), relation)));
  }

  private static boolean hasRowType(Column column, Relation relation) {
    return hasRowType(column.type(), relation);
  }

  private static boolean hasRowType(DataType type, Relation relation) {
    return type.contains(part -> part.isComposite() && part.getOid() == relation.oid());
  }

  private static List<Relation> listChangedRelations(DdlContext context) {
    List<Relation> changed = new ArrayList<>();
    for (int oid : context.editor.getEditedOids()) {
      Relation old = context.editor.getOriginal().find(Relation.class, oid);
      Relation relation = context.getCatalog().find(Relation.class, oid);
      if (old != null
          && relation != null
          && relation.hasRowType()
          && hasOtherFields(old, relation)) {
        changed.add(relation);
      }
    }
    return changed;
  }

  /** A field that is dropped and added again has its name and type, but another position. */
  static boolean hasOtherFields(Relation old, Relation relation) {
    return !old.getRowType().getFields().equals(relation.getRowType().getFields())
        || !old.getLivePositions().equals(relation.getLivePositions());
  }

  private static List<DataType> listFieldTypes(Relation relation) {
    return relation.getRowType().listComponents();
  }

  /** As in PostgreSQL, a stored field keeps its type, and an added one is null. */
  private static void checkStoredValues(Relation old, Relation relation, Table user) {
    for (int position : relation.getLivePositions()) {
      Column field = relation.columns().get(position);
      if (position < old.columns().size()
          ? !field.type().equals(old.columns().get(position).type())
          : field.expression() != null || field.isIdentity()) {
        for (Column column : user.columns()) {
          if (hasRowType(column, relation)) {
            throw createInUseError(relation, user, column);
          }
        }
      }
    }
  }

  /**
   * No row moves, so a partition key must keep its value and its order. An added field is null in
   * the rows and the bounds alike, but changes the result of an expression.
   */
  private static void checkPartitionKey(
      DdlContext context, Relation old, Relation relation, Table user) {
    PartitionKey key = user.partitionKey();
    Table oldUser = context.editor.getOriginal().find(Table.class, user.oid());
    if (key == null
        || oldUser == null
        || old.getLivePositions().equals(relation.getLivePositions())
        || context.getCatalog().getPartitions(user).isEmpty()) {
      return;
    }
    boolean changesOrder = !relation.getLivePositions().containsAll(old.getLivePositions());
    TableExpressions expressions =
        new TableExpressions(
            MeaningCheck.createBindingContext(context, context.editor.getOriginal()), oldUser);
    for (Index.Key part : key.keys()) {
      if (part.expression() == null
          ? changesOrder && hasRowType(user.columns().get(part.position()), relation)
          : readsWholeValue(Parser.parseExpression(part.expression()), expressions, relation)) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot change the fields of type %s because the partition key of \"%s\" depends on them"
                .formatted(relation.name(), user.name()));
      }
    }
  }

  /** Returns whether {@code key} uses more of a row of {@code relation} than single fields. */
  private static boolean readsWholeValue(
      Expr key, TableExpressions expressions, Relation relation) {
    Set<Expr> selectedRows = Collections.newSetFromMap(new IdentityHashMap<>());
    Trees.findAll(key, Expr.FieldSelect.class)
        .forEach(select -> selectedRows.add(select.operand()));
    return Trees.anyMatch(
        key,
        value ->
            (value instanceof Expr.ColumnRef || value instanceof Expr.FieldSelect)
                && !selectedRows.contains(value)
                && hasRowType(expressions.compileIndexKey(value).type(), relation));
  }

  /**
   * An index or a constraint that casts a row constructor to the row type would compute other
   * fields from the stored rows, which no statement has checked.
   */
  private static void checkConstructedRows(DdlContext context, Relation old, Relation relation) {
    if (relation.getLivePositions().stream()
        .filter(position -> position < old.columns().size())
        .allMatch(position ->
            relation.columns().get(position).type().equals(old.columns().get(position).type()))) {
      return;
    }
    NameResolver resolver = NameResolver.forStoredExpressions(context.getCatalog());
    for (Table table : context.getCatalog().list(Table.class)) {
      for (String text : StoredExpressions.listTexts(table)) {
        if (StoredExpressions.mayName(text, relation.name())
            && Trees.findAll(Parser.parseExpression(text), Expr.Cast.class).stream()
                .filter(cast -> cast.operand() instanceof Expr.Row)
                .map(cast -> resolver.findType(cast.type().name()))
                .anyMatch(type ->
                    type != null && type.isComposite() && type.getOid() == relation.oid())) {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot alter type \"%s\" because an expression of table \"%s\" constructs its rows"
                  .formatted(relation.name(), table.name()));
        }
      }
    }
  }

  /**
   * Stored text selects fields by name, and a view maps the columns of a star by position. One pass
   * serves all {@code relations}, which can be thousands of partitions.
   */
  private static void checkDefinitions(DdlContext context, List<Relation> relations) {
    List<CatalogObject> users =
        relations.stream()
            .flatMap(relation -> context.getCatalog().listTypeUsers(relation).stream())
            .toList();
    Set<Integer> userOids =
        users.stream().map(CatalogObject::oid).collect(Collectors.toCollection(HashSet::new));
    List<String> typeNames =
        Stream.concat(relations.stream(), users.stream()).map(CatalogObject::name).toList();
    ExecutionContext after = context.createExecutionContext();
    ExecutionContext before =
        after.withTransaction(context.transaction, context.editor.getOriginal());
    List<Relation> definitions = new ArrayList<>(after.getCatalog().listTablesAndDomains());
    definitions.addAll(after.getCatalog().list(ViewDefinition.class));
    for (Relation definition : definitions) {
      Relation old = StoredExpressions.findRelationOrDomain(before.getCatalog(), definition.oid());
      boolean mayUseType =
          userOids.contains(definition.oid())
              || (definition instanceof ViewDefinition view
                  && view.references().stream().anyMatch(used -> userOids.contains(used.oid())))
              || StoredExpressions.listTexts(definition).stream()
                  .anyMatch(RoutineDefinition::mayBeCalledBy)
              || (StoredExpressions.mayNameAny(definition, List.of("::"))
                  && StoredExpressions.mayNameAny(definition, typeNames));
      if (old == null || !mayUseType || DefinitionCheck.findError(old, before) != null) {
        continue;
      }
      boolean isKept =
          definition instanceof ViewDefinition view
              ? tryKeepMeaning(context, (ViewDefinition) old, view, before, after)
              : DefinitionCheck.findError(definition, after) == null;
      if (!isKept) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot change the fields of type %s because the definition of \"%s\" depends on them"
                .formatted(relations.getFirst().name(), definition.name()));
      }
    }
  }

  /**
   * Adapts {@code view} to the row types of its functions, and returns whether it means the same.
   */
  private static boolean tryKeepMeaning(
      DdlContext context,
      ViewDefinition old,
      ViewDefinition view,
      ExecutionContext before,
      ExecutionContext after) {
    ViewDeparser deparser = new ViewDeparser(old, before);
    Query adapted = deparser.keepFunctionColumns(after.getCatalog());
    if (adapted == null) {
      return bindsAlike(old, before, view, after);
    }
    ViewDefinition kept = view.withQuery(SqlPrinter.print(adapted));
    context.editor.put(kept);
    // Another edit of the text would be lost.
    return view.query().equals(old.query())
        && bindsAlike(old.withQuery(SqlPrinter.print(deparser.expandStars())), before, kept, after);
  }

  private static boolean bindsAlike(
      ViewDefinition old, ExecutionContext before, ViewDefinition view, ExecutionContext after) {
    return DefinitionCheck.findError(view, after) == null
        && ViewDeparser.bindView(view, after).equals(ViewDeparser.bindView(old, before));
  }

  private static void checkSize(CatalogObject object) {
    int count = 0;
    List<DataType> level = Catalog.listUserTypes(object);
    for (int depth = 0; !level.isEmpty(); depth++) {
      List<DataType> next = new ArrayList<>();
      for (DataType type : level) {
        next.addAll(type.listComponents());
        if (count + next.size() > MAX_COMPONENT_COUNT || depth >= MAX_DEPTH) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the types of \"%s\" exceed %d nested fields or %d levels"
                  .formatted(object.name(), MAX_COMPONENT_COUNT, MAX_DEPTH));
        }
      }
      count += next.size();
      level = next;
    }
  }
}
