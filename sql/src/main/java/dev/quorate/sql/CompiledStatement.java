package dev.quorate.sql;

import dev.quorate.sql.binder.LiteralCheck;
import dev.quorate.sql.binder.TypedLiteral;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogLookups;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.NestedStatement;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.sql.settings.Settings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A plan with what it was made for.
 *
 * @param roleOid the role whose privileges were checked
 * @param expiryTimestamp when to plan again, because the tables may have grown since
 * @param readIds the tables and other parts of the catalog that it uses; see {@code CatalogReads}
 * @param effects all that it may do, also through views, defaults and foreign-key actions
 * @param hasScans whether it can read many rows, so that a custom plan may be better
 * @param dependsOnConstants see {@link SqlEngine#dependsOnConstants}
 * @param sessionLiterals the literals whose values depend on the time zone or the clock
 * @param labelOidsByOffset see {@code EnumLiterals}
 * @param inlineExpression see {@link NestedStatement#findInlineExpression}
 * @param sizeBytes what planning allocated, which bounds what the plan retains
 * @param addedBytes the same for the parts that executions have compiled, as for partitions
 * @param lookups what planning has read of the catalog
 */
record CompiledStatement(
    Catalog catalog,
    Settings.Environment environment,
    int roleOid,
    StatementDescription description,
    long expiryTimestamp,
    long[] readIds,
    Set<Integer> tableOids,
    PlanEffects effects,
    RowEffects rowEffects,
    boolean hasScans,
    boolean dependsOnConstants,
    List<TypedLiteral> sessionLiterals,
    Map<Integer, List<Integer>> labelOidsByOffset,
    List<LiteralCheck> literalChecks,
    LengthPredictor lengthPredictor,
    StatementPlan plan,
    NestedStatement.@Nullable InlineExpression inlineExpression,
    long sizeBytes,
    AtomicLong addedBytes,
    CatalogLookups lookups) {
  /** Precedes each execution of the plan. */
  void checkLiterals(ExecutionContext context) {
    for (int index = 0; index < literalChecks.size(); index++) {
      literalChecks.get(index).run(context);
    }
  }

  /** Returns this plan for {@code other}, or null unless it is known to be valid there. */
  @Nullable CompiledStatement tryReuseIn(Catalog other) {
    if (!(plan instanceof DataPlan) || !lookups.areUnchanged(catalog, other)) {
      return null;
    }
    return new CompiledStatement(
        other,
        environment,
        roleOid,
        description,
        expiryTimestamp,
        readIds,
        tableOids,
        effects,
        rowEffects,
        hasScans,
        dependsOnConstants,
        sessionLiterals,
        labelOidsByOffset,
        literalChecks,
        lengthPredictor,
        plan,
        inlineExpression,
        sizeBytes,
        addedBytes,
        lookups);
  }
}
