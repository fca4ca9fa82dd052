package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.With;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.ViewDeparser;
import dev.quorate.sql.binder.WriteTarget;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.ddl.Dependencies.Item;
import dev.quorate.sql.ddl.Dependencies.Part;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.dml.TriggerConditions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates and alters views. */
final class ViewDdl {
  private ViewDdl() {}

  /** Returns a view of {@code query} that has no name or owner yet. */
  static ViewDefinition defineQuery(DdlContext context, Query query, List<String> columnNames) {
    return defineQuery(
        context,
        query,
        columnNames,
        context.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V5));
  }

  private static ViewDefinition defineQuery(
      DdlContext context, Query query, List<String> columnNames, boolean usesBaseTypes) {
    StoredExpressions.requireNoParameters(query);
    if (Trees.findAll(query, With.Cte.class).stream()
        .anyMatch(cte -> !(cte.statement() instanceof Query))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "views must not contain data-modifying statements in WITH");
    }
    ExecutionContext execution = context.createExecutionContext();
    NameResolver resolver = execution.createResolver();
    Binder binder = DmlPlanner.createBinder(execution, resolver, List.of());
    List<Column> columns =
        ColumnDefinitions.fromResult(
            binder.planViewDefinition(query, usesBaseTypes).columns(), columnNames);
    if (resolver.getResolvedRelations().values().stream().anyMatch(Relation::isTemporary)) {
      throw SqlException.unsupported("a view of a temporary table");
    }
    List<ViewDefinition.Reference> references = new ArrayList<>();
    resolver
        .getResolvedRelations()
        .forEach((writtenName, relation) ->
            references.add(
                new ViewDefinition.Reference(
                    writtenName,
                    relation.oid(),
                    relation.columns().stream().map(Column::name).toList(),
                    binder.getUsedColumns().getOrDefault(relation.oid(), new BitSet()).stream()
                        .boxed()
                        .toList())));
    String text =
        SqlPrinter.print(
            StoredExpressions.resolve(
                binder.qualifyRoutineCalls(query),
                binder.findContextualLiterals(query),
                execution));

    return new ViewDefinition(
        context.editor.allocateId(),
        0,
        "",
        Acl.PUBLIC_READ,
        columns,
        text,
        references,
        Map.of(),
        usesBaseTypes);
  }

  static void create(DdlContext context, DdlStatement.CreateView statement) {
    ViewDefinition query = defineQuery(context, statement.query(), statement.columnNames());
    Schema schema = context.createResolver().resolveCreationSchema(statement.name());
    String name = statement.name().name();
    Relation existing = context.getCatalog().findRelation(schema.oid(), name);
    ViewDefinition view;
    if (existing != null && statement.orReplace()) {
      if (existing instanceof ViewDefinition old && needsOperandDomains(old, query)) {
        query = defineQuery(context, statement.query(), statement.columnNames(), false);
      }
      checkReplacement(context, existing, query.columns(), query.references());
      context.lockTable(existing.oid(), TableLockMode.EXCLUSIVE);
      view =
          new ViewDefinition(
              existing.oid(),
              schema.oid(),
              name,
              existing.acl(),
              // The existing columns are the same, but for their defaults.
              Stream.concat(
                      existing.columns().stream(),
                      query.columns().stream().skip(existing.columns().size()))
                  .toList(),
              query.query(),
              query.references(),
              Map.of(),
              query.usesBaseTypes());
    } else {
      context.checkRelationNameIsFree(schema.oid(), name, false);
      context.checkTypeNameIsFree(schema.oid(), name);
      view =
          query
              .withName(schema.oid(), name)
              .withAcl(context.createAcl(schema, DefaultPrivileges.Target.TABLES));
    }
    storeWithOptions(context, view, statement.options(), false);
  }

  /** Returns whether {@code old} may have got the domain of a column from an operand. */
  private static boolean needsOperandDomains(ViewDefinition old, ViewDefinition replacement) {
    return !old.usesBaseTypes()
        && replacement.usesBaseTypes()
        && IntStream.range(0, Math.min(old.columns().size(), replacement.columns().size()))
            .anyMatch(index ->
                !old.columns().get(index).type().equals(replacement.columns().get(index).type()));
  }

  /** Stores {@code view} with {@code options} set, or with {@code resets}, removed. */
  static void storeWithOptions(
      DdlContext context, ViewDefinition view, List<Option> options, boolean resets) {
    Map<String, String> values = new LinkedHashMap<>(view.options());
    Set<String> names = new HashSet<>();
    for (Option option : options) {
      values.remove(option.name());
      if (!resets) {
        context.getCatalog().requireClusterVersion(ClusterVersion.V4, option.name());
        values.put(option.name(), parseOption(option));
        if (!names.add(option.name())) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "parameter \"" + option.name() + "\" specified more than once");
        }
      }
    }
    ViewDefinition changed = view.withOptions(values);
    context.editor.put(changed);
    if (names.contains("check_option")
        && !WriteTarget.hasUpdatableQuery(changed, context.createExecutionContext())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "WITH CHECK OPTION is supported only on automatically updatable views");
    }
  }

  private static String parseOption(Option option) {
    String value = Objects.requireNonNullElse(option.value(), "true");
    boolean isValid =
        switch (option.name()) {
          case "check_option" ->
              value.equalsIgnoreCase("local") || value.equalsIgnoreCase("cascaded");
          case "security_barrier", "security_invoker" -> isBoolean(value);
          default ->
              throw new SqlException(
                  SqlState.INVALID_PARAMETER_VALUE,
                  "unrecognized parameter \"" + option.name() + "\"");
        };
    if (!isValid) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for option \"" + option.name() + "\": " + value);
    }
    return value;
  }

  private static boolean isBoolean(String text) {
    try {
      var _ = Types.BOOL.parseText(text, TypeContext.DEFAULT);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  static void setDefault(DdlContext context, ViewDefinition view, AlterAction.SetDefault action) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "a default of a view");
    context.editor.put(
        view.withColumns(
            ColumnDefinitions.setDefault(
                    context,
                    TriggerConditions.toTable(view),
                    view.resolveColumn(action.column()),
                    action.value())
                .columns()));
  }

  /** Removes the defaults of {@code view} whose positions are {@code isDropped}. */
  static void dropDefaults(DdlContext context, ViewDefinition view, IntPredicate isDropped) {
    context.editor.put(
        view.withColumns(
            view.getLivePositions().stream()
                .map(position ->
                    isDropped.test(position)
                        ? view.columns().get(position).withGeneration(Column.Generation.NONE, null)
                        : view.columns().get(position))
                .toList()));
  }

  static void renameColumn(
      DdlContext context, ViewDefinition view, AlterAction.RenameColumn action) {
    int position = view.resolveColumn(action.column());
    ColumnDefinitions.checkNewName(view, action.newName());
    List<Column> columns = new ArrayList<>(view.columns());
    columns.set(position, columns.get(position).withName(action.newName()));
    context.editor.put(view.withColumns(columns));
  }

  /**
   * Column aliases are positional, so the text of {@code view} must lose those of dropped columns.
   */
  static void removeColumnAliases(DdlContext context, ViewDefinition view, Set<Item> droppedItems) {
    if (hasColumnAliases(Parser.parseQuery(view.query()))) {
      Query query =
          new ViewDeparser(view, context.createExecutionContext())
              .removeColumnAliases(
                  (oid, position) -> droppedItems.contains(new Item(oid, Part.COLUMN, position)));
      context.editor.put(view.withQuery(SqlPrinter.print(query)));
    }
  }

  private static boolean hasColumnAliases(Query query) {
    return Trees.findAll(query, FromItem.Relation.class).stream()
        .anyMatch(item -> item.alias() != null && !item.alias().columnNames().isEmpty());
  }

  private static void checkReplacement(
      DdlContext context,
      Relation existing,
      List<Column> columns,
      List<ViewDefinition.Reference> references) {
    if (!(existing instanceof ViewDefinition)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + existing.name() + "\" is not a view");
    }
    context.requireOwner(existing);
    if (columns.size() < existing.columns().size()) {
      throw new SqlException(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    for (int position = 0; position < existing.columns().size(); position++) {
      Column old = existing.columns().get(position);
      Column column = columns.get(position);
      if (!old.name().equals(column.name())) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change name of view column \""
                + old.name()
                + "\" to \""
                + column.name()
                + "\"");
      }
      if (!old.type().equals(column.type())) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change data type of view column \""
                + old.name()
                + "\" from "
                + old.type()
                + " to "
                + column.type());
      }
    }
    Set<Integer> reachableOids = new HashSet<>();
    addReachableOids(context.getCatalog(), references, reachableOids);
    if (reachableOids.contains(existing.oid())) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "view \"" + existing.name() + "\" would depend on itself");
    }
  }

  private static void addReachableOids(
      Catalog catalog, List<ViewDefinition.Reference> references, Set<Integer> oids) {
    for (ViewDefinition.Reference reference : references) {
      ViewDefinition view = catalog.findQuery(catalog.get(Relation.class, reference.oid()));
      if (oids.add(reference.oid()) && view != null) {
        addReachableOids(catalog, view.references(), oids);
      }
    }
  }
}
