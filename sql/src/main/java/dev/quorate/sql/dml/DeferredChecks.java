package dev.quorate.sql.dml;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.ForeignKeyEnforcer.Suspect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The foreign key checks that wait for the commit of a session's transaction.
 *
 * <p>A check tests the data as it is then, so one that was left by a discarded attempt or by a
 * rolled-back savepoint passes. Checks are therefore never removed before the transaction ends.
 */
public final class DeferredChecks implements SessionState.Resource {
  private record ConstraintId(int tableOid, int constraintOid) {}

  private final Map<ConstraintId, List<Suspect>> suspectsByConstraint = new LinkedHashMap<>();
  private final Map<Integer, Boolean> deferralByConstraintOid = new HashMap<>();
  private @Nullable Boolean deferralOfAll;

  public static boolean hasPendingChecks(SessionState session) {
    DeferredChecks checks = session.findResource(DeferredChecks.class);
    return checks != null && !checks.suspectsByConstraint.isEmpty();
  }

  /** Runs every pending check, as a commit does. */
  public static void checkAll(ExecutionContext context) {
    getInstance(context.getSession()).check(context, true);
  }

  /** Executes SET CONSTRAINTS. */
  public static void setConstraints(
      ExecutionContext context, UtilityStatement.SetConstraints statement) {
    DeferredChecks checks = getInstance(context.getSession());
    if (statement.constraints().isEmpty()) {
      checks.deferralByConstraintOid.clear();
      checks.deferralOfAll = statement.deferred();
    }
    for (QualifiedName name : statement.constraints()) {
      for (Constraint constraint : resolveConstraints(context.createResolver(), name)) {
        if (statement.deferred()
            && !(constraint instanceof Constraint.ForeignKey key
                && key.timing() != Constraint.Timing.NOT_DEFERRABLE)) {
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "constraint \"" + name.name() + "\" is not deferrable");
        }
        checks.deferralByConstraintOid.put(constraint.oid(), statement.deferred());
      }
    }
    checks.check(context, false);
  }

  /** Throws 55006 if {@code table} has pending checks, whose values a rewrite would invalidate. */
  public static void requireNone(ExecutionContext context, Table table) {
    DeferredChecks checks = context.getSession().findResource(DeferredChecks.class);
    if (checks != null
        && checks.suspectsByConstraint.keySet().stream()
            .anyMatch(id -> id.tableOid() == table.oid())) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "cannot change the type of a key because \""
              + table.name()
              + "\" has pending foreign key checks");
    }
  }

  /** Keeps {@code suspects} for later if {@code constraint} is deferred; returns whether it is. */
  static boolean tryDefer(
      SessionState session, Table child, Constraint.ForeignKey constraint, List<Suspect> suspects) {
    if (constraint.timing() == Constraint.Timing.NOT_DEFERRABLE
        || !session.isInTransactionBlock()) {
      return false;
    }
    DeferredChecks checks = getInstance(session);
    if (!checks.isDeferred(constraint)) {
      return false;
    }
    checks
        .suspectsByConstraint
        .computeIfAbsent(new ConstraintId(child.oid(), constraint.oid()), _ -> new ArrayList<>())
        .addAll(suspects);
    return true;
  }

  @Override
  public void resetTransactionState() {
    suspectsByConstraint.clear();
    deferralByConstraintOid.clear();
    deferralOfAll = null;
  }

  private static DeferredChecks getInstance(SessionState session) {
    return session.getResource(DeferredChecks.class, DeferredChecks::new);
  }

  private boolean isDeferred(Constraint.ForeignKey constraint) {
    Boolean deferral = deferralByConstraintOid.getOrDefault(constraint.oid(), deferralOfAll);
    return deferral != null
        ? deferral
        : constraint.timing() == Constraint.Timing.INITIALLY_DEFERRED;
  }

  private void check(ExecutionContext context, boolean includesDeferred) {
    suspectsByConstraint.forEach((id, suspects) -> {
      Table table = context.getCatalog().find(Table.class, id.tableOid());
      if (table != null) {
        for (Constraint.ForeignKey key : table.getConstraints(Constraint.ForeignKey.class)) {
          if (key.oid() == id.constraintOid() && (includesDeferred || !isDeferred(key))) {
            new ForeignKeyEnforcer(context.getCatalog(), table, key)
                .checkSuspects(context, suspects);
          }
        }
      }
    });
  }

  /** Returns the constraints called {@code name} in the first schema that has any. */
  private static List<Constraint> resolveConstraints(NameResolver resolver, QualifiedName name) {
    for (Schema schema :
        name.schema() == null
            ? resolver.getPathSchemas(true)
            : List.of(resolver.resolveSchema(name.schema()))) {
      List<Constraint> found =
          resolver.getCatalog().list(Table.class).stream()
              .filter(table -> table.schemaOid() == schema.oid())
              .flatMap(table -> table.constraints().stream())
              .filter(constraint -> constraint.name().equals(name.name()))
              .toList();
      if (!found.isEmpty()) {
        return found;
      }
    }
    throw new SqlException(
        SqlState.UNDEFINED_OBJECT, "constraint \"" + name.name() + "\" does not exist");
  }
}
