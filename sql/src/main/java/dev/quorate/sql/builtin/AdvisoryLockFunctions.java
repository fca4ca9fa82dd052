package dev.quorate.sql.builtin;

import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.transaction.LockMode;
import java.util.LinkedHashMap;
import java.util.Map;

/** The {@code pg_advisory_*} functions. Their locks are cluster-wide. */
public final class AdvisoryLockFunctions implements Extension {
  @FunctionalInterface
  private interface Operation {
    Object run(AdvisoryLocks locks, ExecutionContext context, AdvisoryLocks.Request request);
  }

  private record Variant(String resultType, Effect effect, Operation operation) {}

  private static final String SHARED_SUFFIX = "_shared";
  private static final String UNLOCK_ALL = "pg_advisory_unlock_all";

  private final Map<String, Variant> variantsByName = new LinkedHashMap<>();

  public AdvisoryLockFunctions() {
    variantsByName.put(
        "pg_advisory_lock",
        new Variant(
            "void",
            Effect.CHANGES_SESSION_LOCKS,
            (locks, context, request) -> toVoid(locks.lockForSession(context, request, true))));
    variantsByName.put(
        "pg_try_advisory_lock",
        new Variant(
            "bool",
            Effect.CHANGES_SESSION_LOCKS,
            (locks, context, request) -> locks.lockForSession(context, request, false)));
    variantsByName.put(
        "pg_advisory_xact_lock",
        new Variant(
            "void",
            Effect.TAKES_TRANSACTION_LOCK,
            (locks, context, request) -> toVoid(locks.lockForTransaction(context, request, true))));
    variantsByName.put(
        "pg_try_advisory_xact_lock",
        new Variant(
            "bool",
            Effect.TAKES_TRANSACTION_LOCK,
            (locks, context, request) -> locks.lockForTransaction(context, request, false)));
    variantsByName.put(
        "pg_advisory_unlock",
        new Variant("bool", Effect.CHANGES_SESSION_LOCKS, AdvisoryLocks::unlock));
  }

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    variantsByName.forEach((name, variant) -> {
      define(builder, name, variant, LockMode.EXCLUSIVE);
      define(builder, name + SHARED_SUFFIX, variant, LockMode.FAIR_SHARE);
    });
    builder
        .define(UNLOCK_ALL + "() void")
        .markVolatile()
        .addEffects(Effect.CHANGES_SESSION_LOCKS)
        .asNary((context, _) -> {
          ExecutionContext execution = ExecutionContext.from(context);
          getLocks(execution).unlockAll(execution);
          return "";
        });
  }

  private static void define(
      FunctionRegistry.Builder builder, String name, Variant variant, LockMode mode) {
    builder
        .define(name + "(int8) " + variant.resultType())
        .markVolatile()
        .addEffects(variant.effect())
        .asUnary(
            (context, key) -> run(variant, ExecutionContext.from(context), (Long) key, 1, mode));
    builder
        .define(name + "(int4, int4) " + variant.resultType())
        .markVolatile()
        .addEffects(variant.effect())
        .asBinary((context, high, low) ->
            run(
                variant,
                ExecutionContext.from(context),
                (Long) high << 32 | ((Long) low & 0xffff_ffffL),
                2,
                mode));
  }

  private static Object run(
      Variant variant, ExecutionContext context, long value, int argumentCount, LockMode mode) {
    AdvisoryLocks.Key key =
        new AdvisoryLocks.Key(context.getSession().getDatabaseOid(), value, argumentCount);
    return variant
        .operation()
        .run(getLocks(context), context, new AdvisoryLocks.Request(key, mode));
  }

  private static AdvisoryLocks getLocks(ExecutionContext context) {
    return context.getSession().getResource(AdvisoryLocks.class, AdvisoryLocks::new);
  }

  /** Returns the value of type void for a lock that was waited for, and so is held. */
  private static String toVoid(boolean isHeld) {
    if (!isHeld) {
      throw new IllegalStateException("a wait for an advisory lock ended without the lock");
    }
    return "";
  }
}
