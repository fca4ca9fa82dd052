package dev.quorate.sql.system;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.dml.TriggerConditions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionOids;
import dev.quorate.sql.function.Signature;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Triggers as rows of {@code pg_trigger}, and their definitions. */
final class TriggerRows {
  private static final String SUPPRESS_DECLARATION =
      Trigger.SUPPRESS_REDUNDANT_UPDATES + "() trigger";
  private static final int ROW_BIT = 1;
  private static final int BEFORE_BIT = 2;
  private static final int INSTEAD_BIT = 64;
  private static final Map<Event, Integer> EVENT_BITS =
      Map.of(Event.INSERT, 4, Event.DELETE, 8, Event.UPDATE, 16, Event.TRUNCATE, 32);

  private TriggerRows() {}

  static void defineFunctions(CatalogFunctions functions) {
    functions.define(
        "pg_get_triggerdef(oid, bool = false) text",
        call -> {
          Trigger trigger = call.findObject(Trigger.class);
          return trigger == null
              ? null
              : printDefinition(call.context(), trigger, call.getBoolean(1));
        });
    functions.define(
        SUPPRESS_DECLARATION,
        _ -> {
          throw new SqlException(
              SqlState.TRIGGER_PROTOCOL_VIOLATED,
              Trigger.SUPPRESS_REDUNDANT_UPDATES + ": must be called as trigger");
        });
    functions
        .getBuilder()
        .define("pg_trigger_depth() int4")
        .markStable()
        .asNary((context, _) -> (long) ExecutionContext.from(context).getTriggerDepth());
  }

  static void writeTriggers(Catalog catalog, CatalogRowBuilder rows) {
    for (Trigger trigger : catalog.list(Trigger.class)) {
      Trigger.Action action = trigger.action();
      rows.addRow()
          .set("oid", trigger.oid())
          .set("tgrelid", trigger.relationOid())
          .set("tgparentid", trigger.parentOid())
          .set("tgname", trigger.name())
          .set(
              "tgfoid",
              action.routineOid() == Trigger.SUPPRESS_REDUNDANT_UPDATES_OID
                  ? FunctionOids.getOid(Signature.parse(SUPPRESS_DECLARATION))
                  : action.routineOid())
          .set("tgtype", computeType(action))
          .setCode("tgenabled", trigger.enablement().name().charAt(0))
          .set("tgisinternal", false)
          .set("tgconstrrelid", action.referencedTableOid())
          .set("tgconstrindid", 0)
          .set("tgconstraint", action.constraintTiming() == null ? 0 : trigger.oid())
          .set("tgdeferrable", trigger.isDeferrable())
          .set("tginitdeferred", trigger.isInitiallyDeferred())
          .set("tgnargs", action.arguments().size())
          .setIntegers(
              "tgattr", trigger.updateColumns().stream().mapToInt(position -> position + 1), 0)
          .set(
              "tgargs",
              action.arguments().stream()
                  .map(argument -> argument + '\0')
                  .collect(Collectors.joining())
                  .getBytes(StandardCharsets.UTF_8))
          .set("tgqual", findCondition(catalog, trigger))
          .set("tgoldtable", action.transitionNames().oldName())
          .set("tgnewtable", action.transitionNames().newName());
    }
  }

  /** Adds the constraint triggers to {@code pg_constraint}, each under the OID of its trigger. */
  static void writeConstraints(Catalog catalog, CatalogRowBuilder rows) {
    for (Trigger trigger : catalog.list(Trigger.class)) {
      if (trigger.action().constraintTiming() != null) {
        rows.addRow()
            .set("oid", trigger.oid())
            .set("conname", trigger.name())
            .set("connamespace", catalog.get(Relation.class, trigger.relationOid()).schemaOid())
            .set("conrelid", trigger.relationOid())
            .set("contype", "t")
            .set("conislocal", true)
            .set("connoinherit", true)
            .set("convalidated", true)
            .set("condeferrable", trigger.isDeferrable())
            .set("condeferred", trigger.isInitiallyDeferred());
      }
    }
  }

  private static int computeType(Trigger.Action action) {
    return (action.isForEachRow() ? ROW_BIT : 0)
        + action.events().stream().mapToInt(EVENT_BITS::get).sum()
        + switch (action.timing()) {
          case BEFORE -> BEFORE_BIT;
          case INSTEAD_OF -> INSTEAD_BIT;
          case AFTER -> 0;
        };
  }

  private static @Nullable String findCondition(Catalog catalog, Trigger trigger) {
    return trigger.condition() == null
        ? null
        : SqlPrinter.print(
            TriggerConditions.parseStoredText(
                trigger.condition(), catalog.get(Relation.class, trigger.relationOid())));
  }

  private static String printDefinition(ExecutionContext context, Trigger trigger, boolean pretty) {
    Catalog catalog = context.getCatalog();
    Trigger.Action action = trigger.action();
    Relation relation = catalog.get(Relation.class, trigger.relationOid());
    StringJoiner text = new StringJoiner(" ");
    text.add(action.constraintTiming() == null ? "CREATE TRIGGER" : "CREATE CONSTRAINT TRIGGER")
        .add(Identifiers.quote(trigger.name()))
        .add(action.timing().name().replace('_', ' '))
        .add(
            action.events().stream()
                .map(event -> printEvent(trigger, event, relation))
                .collect(Collectors.joining(" OR ")))
        .add("ON")
        .add(
            pretty
                ? SystemObjectNames.formatRelation(context, relation)
                : SystemObjectNames.formatQualifiedRelation(catalog, relation));
    if (action.referencedTableOid() != 0) {
      text.add("FROM")
          .add(
              SystemObjectNames.formatRelation(
                  context, catalog.get(Relation.class, action.referencedTableOid())));
    }
    if (action.constraintTiming() != null) {
      text.add(trigger.isDeferrable() ? "DEFERRABLE" : "NOT DEFERRABLE")
          .add(trigger.isInitiallyDeferred() ? "INITIALLY DEFERRED" : "INITIALLY IMMEDIATE");
    }
    TriggerStatement.TransitionNames names = action.transitionNames();
    if (!names.isEmpty()) {
      text.add("REFERENCING");
    }
    if (names.oldName() != null) {
      text.add("OLD TABLE AS").add(Identifiers.quote(names.oldName()));
    }
    if (names.newName() != null) {
      text.add("NEW TABLE AS").add(Identifiers.quote(names.newName()));
    }
    text.add(action.isForEachRow() ? "FOR EACH ROW" : "FOR EACH STATEMENT");
    String condition = findCondition(catalog, trigger);
    if (condition != null) {
      text.add(
          "WHEN ("
              + new DefinitionPrinter(context, pretty)
                  .printExpression(condition, catalog.get(Relation.class, trigger.relationOid()))
              + ")");
    }
    RoutineDefinition routine = catalog.find(RoutineDefinition.class, action.routineOid());
    String function =
        routine == null
            ? Trigger.SUPPRESS_REDUNDANT_UPDATES
            : Identifiers.quote(NameTranslator.getVisibleName(routine, context));
    return text.add("EXECUTE FUNCTION")
        .add(
            action.arguments().stream()
                .map(Identifiers::quoteLiteral)
                .collect(Collectors.joining(", ", function + "(", ")")))
        .toString();
  }

  private static String printEvent(Trigger trigger, Event event, Relation relation) {
    return event != Event.UPDATE || trigger.updateColumns().isEmpty()
        ? event.name()
        : trigger.updateColumns().stream()
            .map(position -> Identifiers.quote(relation.columns().get(position).name()))
            .collect(Collectors.joining(", ", "UPDATE OF ", ""));
  }
}
