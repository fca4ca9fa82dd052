package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.BindingTrace;
import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.PublicationMember;
import dev.quorate.sql.catalog.RangeType;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ReplicaIdentity;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.RoutineTypes;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.SettingDefaults;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TimeZoneData;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.UpgradeState;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.dml.RowFilters;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.dml.TriggerConditions;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.function.PolymorphicTypes;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.routine.SqlLanguage;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Lists all the text that the catalog stores and binds again at each use. */
final class StoredDefinitions {
  /** Binds one definition, and records its meaning. */
  @FunctionalInterface
  interface Binding {
    void bind(BindingTrace trace);
  }

  /**
   * One stored text of a catalog object.
   *
   * @param part identifies it within that object, in every catalog
   */
  record Definition(String part, String text, Binding binding) {}

  /** The {@link Definition#part} of a RETURN or BEGIN ATOMIC body. */
  static final String BODY = "body";

  private final ExecutionContext context;
  private final List<Definition> definitions = new ArrayList<>();

  /** The expressions of one table share it, since it has a slot for each column. */
  private @Nullable TableExpressions expressions;

  private StoredDefinitions(ExecutionContext context) {
    this.context = context;
  }

  /**
   * Returns the definitions of {@code object}, an object of the catalog of {@code context}. Those
   * of a policy and a materialized view belong to their hidden views.
   */
  static List<Definition> list(CatalogObject object, ExecutionContext context) {
    StoredDefinitions lister = new StoredDefinitions(context);
    switch (object) {
      case Table table -> lister.addTable(table);
      case DomainType domain -> lister.addTable(domain.toTable());
      case ViewDefinition view -> {
        lister.add("query", view.query(), trace -> trace.bindView(view, context));
        lister.addTable(TriggerConditions.toTable(view));
      }
      case Trigger trigger -> lister.addTrigger(trigger);
      case RoutineDefinition routine -> lister.addRoutine(routine);
      case PublicationMember member -> lister.addRowFilter(member);
      // An index and a constraint are parts of their table.
      case Index _,
          Constraint _,
          CompositeType _,
          DatabaseDefinition _,
          DefaultPrivileges _,
          EnumType _,
          InstalledExtension _,
          Policy _,
          Publication _,
          RangeType _,
          ReplicaIdentity _,
          Role _,
          Schema _,
          Sequence _,
          SettingDefaults _,
          Subscription _,
          TimeZoneData _,
          UpgradeState _,
          VirtualTable _ -> {}
      default ->
          throw new IllegalStateException(
              "the definitions of " + object.getClass() + " are not listed");
    }
    return lister.definitions;
  }

  private void add(String part, @Nullable String text, Binding binding) {
    if (text != null) {
      definitions.add(new Definition(part, text, binding));
    }
  }

  private void addTable(Table table) {
    for (int position : table.getLivePositions()) {
      Column column = table.columns().get(position);
      addExpression(
          table,
          "column " + position,
          column.expression(),
          (compiler, value) ->
              column.generation() == Column.Generation.STORED
                  ? compiler.compileDerivedValue(value, column, Clause.GENERATED)
                  : compiler.compileDefault(value, column));
    }
    for (Constraint.Check check : table.getConstraints(Constraint.Check.class)) {
      addExpression(
          table, "check " + check.oid(), check.expression(), TableExpressions::compileCondition);
    }
    for (Index index : table.indexes()) {
      for (String text : index.getExpressions()) {
        addExpression(table, "index " + index.oid(), text, TableExpressions::compileIndexKey);
      }
    }
    PartitionKey key = table.partitionKey();
    for (String text : key == null ? List.<String>of() : key.getExpressions()) {
      addExpression(table, "partition key", text, TableExpressions::compileIndexKey);
    }
  }

  private void addExpression(
      Table table,
      String part,
      @Nullable String text,
      BiFunction<TableExpressions, Expr, Scalar> compiler) {
    if (text != null) {
      add(
          part,
          text,
          trace -> {
            var _ = compiler.apply(getExpressions(table, trace), Parser.parseExpression(text));
          });
    }
  }

  private TableExpressions getExpressions(Table table, BindingTrace trace) {
    if (expressions == null) {
      expressions = new TableExpressions(context, table);
    }
    expressions.setTrace(trace);
    return expressions;
  }

  private void addTrigger(Trigger trigger) {
    String text = trigger.condition();
    if (text != null) {
      add(
          "condition",
          text,
          trace -> {
            Relation relation = context.getCatalog().get(Relation.class, trigger.relationOid());
            TriggerConditions.check(
                createBinder(trace), relation, TriggerConditions.parseStoredText(text, relation));
          });
    }
  }

  private void addRowFilter(PublicationMember member) {
    String text = member.filter();
    if (text != null) {
      add(
          "row filter",
          text,
          trace -> {
            Table table = context.getCatalog().get(Table.class, member.targetOid());
            var _ =
                getExpressions(table, trace)
                    .compileCondition(RowFilters.parseStoredText(text, table));
          });
    }
  }

  private void addRoutine(RoutineDefinition routine) {
    Catalog catalog = context.getCatalog();
    for (int index = 0; index < routine.parameters().size(); index++) {
      RoutineDefinition.Parameter parameter = routine.parameters().get(index);
      String text = parameter.defaultExpression();
      if (text != null) {
        add(
            "parameter " + index,
            text,
            trace ->
                createBinder(trace)
                    .checkParameterDefault(
                        Parser.parseExpression(text),
                        RoutineTypes.getType(catalog, parameter.typeOid())));
      }
    }
    RoutineDefinition.Aggregation aggregation = routine.body().aggregation();
    if (aggregation != null) {
      addInitialState("initial state", aggregation);
      if (aggregation.movingForm() != null) {
        addInitialState("initial moving state", aggregation.movingForm());
      }
    }
    if (routine.body().isStandard()) {
      add(
          BODY,
          routine.body().source(),
          trace -> SqlLanguage.bindStandardBody(routine, context, trace, false));
    }
  }

  private void addInitialState(String part, RoutineDefinition.Aggregation aggregation) {
    String text = aggregation.initialState();
    if (text != null) {
      add(
          part,
          text,
          trace -> {
            DataType type = RoutineTypes.getType(context.getCatalog(), aggregation.stateTypeOid());
            if (!PolymorphicTypes.isPolymorphic(type)) {
              trace.recordLiteral(
                  type, type.parseText(text, context.forBindingOnly()), context.getCatalog());
            }
          });
    }
  }

  private Binder createBinder(BindingTrace trace) {
    ExecutionContext stored = context.forStoredExpressions();
    Binder binder = DmlPlanner.createBinder(stored, stored.createResolver(), List.of());
    binder.setTrace(trace);
    return binder;
  }
}
