package dev.quorate.sql.runtime;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.ValueBuffer;
import dev.quorate.sql.expression.RoutineMemory;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls one routine for one plan. It applies all that is independent of the language: EXECUTE, SET
 * clauses, SECURITY DEFINER and the limit on recursion. It is thread-safe.
 */
public final class RoutineInvoker {
  /** The limit on nested calls of routines, triggers included. */
  public static final int MAX_DEPTH = 1000;

  /**
   * The effects of a VOLATILE routine. A statement that must not be retried or replayed says so
   * when it runs.
   */
  public static final PlanEffects VOLATILE_EFFECTS =
      PlanEffects.UNANALYZED.subtract(
          PlanEffects.of(Effect.PREVENTS_RETRY, Effect.PREVENTS_REPLAY));

  /** The effects of any other. A nested statement with more is rerouted when it starts. */
  private static final PlanEffects READING_EFFECTS =
      PlanEffects.of(Effect.READS_RELATIONS, Effect.RUNS_UNANALYZED_CODE);

  /** What the last call found. It holds while the catalog and the caller's roles do. */
  private record Prepared(
      Catalog catalog,
      Settings.Environment environment,
      RoutineDefinition definition,
      CompiledRoutine code) {}

  private final int oid;
  private final List<DataType> parameterTypes;
  private final DataType resultType;
  private final @Nullable Relation triggerRelation;
  private final Collation collation;
  private volatile @Nullable Prepared prepared;

  /** The last four parameters are those of {@link ResolvedRoutine}. */
  public RoutineInvoker(
      int oid,
      List<DataType> parameterTypes,
      DataType resultType,
      @Nullable Relation triggerRelation,
      Collation collation) {
    this.oid = oid;
    this.parameterTypes = List.copyOf(parameterTypes);
    this.resultType = resultType;
    this.triggerRelation = triggerRelation;
    this.collation = collation;
  }

  public static PlanEffects getEffects(RoutineDefinition routine) {
    return switch (routine.attributes().volatility()) {
      case VOLATILE -> VOLATILE_EFFECTS;
      case STABLE -> READING_EFFECTS.with(Effect.CALLS_STABLE_ROUTINE);
      case IMMUTABLE -> READING_EFFECTS;
    };
  }

  /** Returns the text for {@link ResolvedRoutine#signatureText}. */
  public static String formatSignature(RoutineDefinition routine, ExecutionContext context) {
    Catalog catalog = context.getCatalog();
    String schema =
        context.createResolver().findPathIndex(routine.schemaOid()) >= 0
            ? null
            : catalog.get(Schema.class, routine.schemaOid()).name();
    return routine.listInputTypeOids().stream()
        .map(typeOid -> Objects.requireNonNull(catalog.findType(typeOid)).toString())
        .collect(
            Collectors.joining(
                ",", Identifiers.quote(QualifiedName.of(schema, routine.name())) + "(", ")"));
  }

  /** {@code arguments} is as in {@link RoutineCall}. */
  public @Nullable Object call(ExecutionContext caller, Object[] arguments) {
    return invokeWithTimeout(caller, arguments, _ -> {});
  }

  /** Returns all the rows of a set-returning function, which runs to its end first. */
  public Iterator<?> callForRows(ExecutionContext caller, Object[] arguments) {
    ValueBuffer rows = new ValueBuffer(resultType, caller);
    invokeWithTimeout(caller, arguments, rows);
    return rows.drainValues();
  }

  public @Nullable RecordValue callForTrigger(ExecutionContext caller, TriggerData trigger) {
    return (RecordValue) invoke(caller, new Object[0], _ -> {}, trigger);
  }

  private @Nullable Object invokeWithTimeout(
      ExecutionContext caller, Object[] arguments, Consumer<@Nullable Object> rows) {
    MaintenanceTimeout timeout = caller.getSession().maintenanceTimeout;
    return timeout != null
        ? timeout.<@Nullable Object>runCall(
            caller, resolveDefinition(caller), () -> invoke(caller, arguments, rows, null))
        : invoke(caller, arguments, rows, null);
  }

  private @Nullable Object invoke(
      ExecutionContext caller,
      Object[] arguments,
      Consumer<@Nullable Object> rows,
      @Nullable TriggerData trigger) {
    caller.chargeWork(1);
    CatalogReads.record(caller.getTransaction(), oid);
    Catalog catalog = caller.getCatalog();
    Settings.Environment environment = caller.getPlanEnvironment();
    Prepared last = prepared;
    if (last != null && (last.catalog() != catalog || !last.environment().equals(environment))) {
      last = null;
    }
    RoutineDefinition definition = last == null ? resolveDefinition(caller) : last.definition();
    RoutineDefinition.Attributes attributes = definition.attributes();
    ExecutionContext context =
        caller.createForRoutine(attributes.volatility() != Volatility.VOLATILE, trigger);
    if (attributes.isSecurityDefiner()) {
      context.getSecurity().assumedRole = catalog.get(Role.class, definition.acl().ownerOid());
    }
    RoutineSettings settings = RoutineSettings.apply(attributes.listVisibleSettings(), context);
    try (var _ = RoutineMemory.open(arguments)) {
      if (last == null) {
        last =
            new Prepared(
                catalog, environment, definition, compile(definition, environment, context));
        prepared = last;
      }
      Object result = last.code().invoke(new RoutineCall(context, arguments, rows, trigger));
      if (resultType.is(Types.VOID)) {
        // As in PostgreSQL.
        return definition.body().language().equals("sql") ? null : "";
      }
      return result;
    } finally {
      if (settings != null) {
        settings.restore();
      }
      context.close();
    }
  }

  private RoutineDefinition resolveDefinition(ExecutionContext caller) {
    Catalog catalog = caller.getCatalog();
    RoutineDefinition definition = catalog.find(RoutineDefinition.class, oid);
    if (definition == null) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION, "function with OID " + oid + " does not exist");
    }
    // CREATE TRIGGER checks the privilege of the trigger's creator instead.
    if (triggerRelation == null) {
      requireExecute(definition, catalog, caller.getCurrentRole());
    }
    return definition;
  }

  public static void requireExecute(RoutineDefinition routine, Catalog catalog, Role role) {
    if (!catalog.hasPrivilege(role, routine.acl(), Privilege.EXECUTE)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for " + routine.getKindName() + " " + routine.name());
    }
  }

  private CompiledRoutine compile(
      RoutineDefinition definition,
      Settings.Environment callerEnvironment,
      ExecutionContext context) {
    RoutineCache cache = context.getEnvironment().routines();
    TriggerData trigger = context.getTrigger();
    return cache.getCompiled(
        new RoutineCache.Key(
            context.getCatalog(),
            callerEnvironment,
            oid,
            parameterTypes,
            Stream.concat(parameterTypes.stream(), Stream.of(resultType))
                .map(DataType::getCollation)
                .toList(),
            resultType,
            collation,
            triggerRelation == null ? 0 : triggerRelation.oid(),
            trigger == null ? Set.of() : Set.copyOf(trigger.transitionTables().keySet())),
        () ->
            cache
                .resolveLanguage(definition.body().language())
                .compile(
                    new ResolvedRoutine(
                        definition,
                        parameterTypes,
                        resultType,
                        triggerRelation,
                        collation,
                        formatSignature(definition, context)),
                    context));
  }
}
