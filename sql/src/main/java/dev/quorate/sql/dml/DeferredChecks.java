package dev.quorate.sql.dml;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.ConstraintModes;
import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The constraint checks that wait for the commit of a session's transaction.
 *
 * <p>A check tests the data as it is then. It is removed only if the write that left it is undone,
 * a rewrite checks all rows, or SET CONSTRAINTS has run a foreign key's check.
 */
public final class DeferredChecks implements SessionState.Resource {
  /**
   * What a write has left to check; checking it twice is harmless.
   *
   * @param values a key that must exist in the parent or have no children, or a row whose unique
   *     columns must have no duplicate
   * @param childRow the only child to check, or null for all. A NOT VALID foreign key tolerates the
   *     others
   * @param position see {@link DeferredTriggers#getPosition}; 0 unless the check is deferred
   * @param childVersion the child that left a deferred check, or null if it is not tracked
   */
  record PendingCheck(
      Object[] values,
      boolean isFromChild,
      @Nullable ChildRow childRow,
      long position,
      ChildVersions.@Nullable Version childVersion) {
    PendingCheck(Object[] values, boolean isFromChild, @Nullable ChildRow childRow, long position) {
      this(values, isFromChild, childRow, position, null);
    }

    PendingCheck(Object[] values, boolean isFromChild, @Nullable ChildRow childRow) {
      this(values, isFromChild, childRow, 0);
    }

    PendingCheck(Object[] values, boolean isFromChild) {
      this(values, isFromChild, null);
    }

    PendingCheck withPosition(long newPosition) {
      return new PendingCheck(values, isFromChild, childRow, newPosition, childVersion);
    }

    boolean isMove() {
      return childRow != null && childRow.previousKey() != null;
    }
  }

  /** A row that moved from {@code previousKey} needs a check only if it needed one there. */
  record ChildRow(byte[] key, byte @Nullable [] previousKey) {}

  /**
   * Runs checks ahead of the deferred triggers of later writes, as PostgreSQL does. They stay
   * pending, so the order decides only which transactions fail, and never what can commit.
   */
  static final class EarlyRunner {
    private final boolean includesDeferred;
    private final IdentityHashMap<List<PendingCheck>, Integer> runCountsByList =
        new IdentityHashMap<>();

    /** Checks of tracked children, which wait for the position of the child's last write. */
    private final Queue<ChildCheck> childChecks =
        new PriorityQueue<>(Comparator.comparingLong(ChildCheck::position));

    private record ChildCheck(
        ConstraintId id, Object[] values, ChildVersions.Version version, long position) {}

    EarlyRunner(boolean includesDeferred) {
      this.includesDeferred = includesDeferred;
    }

    /** Runs the checks before {@code position} that this has yet to run. */
    void runChecksBefore(ExecutionContext context, long position) {
      Map<ConstraintId, List<PendingCheck>> due = new LinkedHashMap<>();
      DeferredChecks pending = getInstance(context.getSession());
      pending.checksByConstraint.forEach((id, checks) -> {
        int staleCount = pending.staleCountsByList.getOrDefault(checks, 0);
        int index = runCountsByList.getOrDefault(checks, 0);
        for (; index < checks.size() && checks.get(index).position() < position; index++) {
          PendingCheck check = checks.get(index);
          if (check.childVersion() != null) {
            childChecks.add(
                new ChildCheck(id, check.values(), check.childVersion(), check.position()));
          } else if (index >= staleCount || !check.isFromChild()) {
            due.computeIfAbsent(id, _ -> new ArrayList<>()).add(check);
          }
        }
        runCountsByList.put(checks, index);
      });
      while (!childChecks.isEmpty() && childChecks.element().position() < position) {
        ChildCheck check = childChecks.remove();
        ChildVersions.Version version = check.version();
        byte[] childKey = version.getKey();
        if (version.getPosition() >= position) {
          childChecks.add(
              new ChildCheck(check.id(), check.values(), version, version.getPosition()));
        } else if (childKey != null) {
          due.computeIfAbsent(check.id(), _ -> new ArrayList<>())
              .add(new PendingCheck(check.values(), true, new ChildRow(childKey, null)));
        }
      }
      if (!due.isEmpty()) {
        context.runInNewFrame(current ->
            due.forEach((id, checks) -> tryRunChecks(current, id, checks, includesDeferred)));
      }
    }
  }

  private static final int CHECK_OVERHEAD_BYTES = 24;

  /** A constraint or a constraint trigger, with the OIDs of its copies in partitions. */
  private record NamedConstraint(boolean isDeferrable, List<Integer> oids) {}

  private record ConstraintId(int tableOid, int constraintOid) {}

  private final Map<ConstraintId, List<PendingCheck>> checksByConstraint = new LinkedHashMap<>();

  /** For each list of checks, how many preceded the last update or deletion in their table. */
  private final IdentityHashMap<List<PendingCheck>, Integer> staleCountsByList =
      new IdentityHashMap<>();

  private final ChildVersions childVersions = new ChildVersions();

  private boolean toleratesTransientDuplicates;

  /**
   * Until the session's resources are released, checks each deferrable unique or exclusion
   * constraint at once, and again at commit for the rows that fail. A subscription applies one
   * statement of its publisher as many, and could not keep a check for every row of a copy.
   */
  public static void tolerateTransientDuplicates(SessionState session) {
    getInstance(session).toleratesTransientDuplicates = true;
  }

  static boolean toleratesTransientDuplicates(SessionState session) {
    DeferredChecks checks = session.findResource(DeferredChecks.class);
    return checks != null && checks.toleratesTransientDuplicates;
  }

  /** Keeps the check of {@code row}, which may now have a duplicate, for the commit. */
  static void deferDuplicate(
      ExecutionContext context, Table table, Constraint constraint, Object[] row) {
    context.getTransaction().reserveMemory(estimateBytes(row));
    getInstance(context.getSession())
        .addChecks(
            context.getSession(),
            new ConstraintId(table.oid(), constraint.oid()),
            List.of(new PendingCheck(row, false, null, Long.MAX_VALUE)));
  }

  /** Returns the version by which a check follows the child that was just written. */
  static ChildVersions.Version trackChild(SessionState session, byte[] childKey) {
    return getInstance(session).childVersions.trackRow(session, childKey);
  }

  /**
   * Records an update in {@code table}, or a deletion if {@code newKey} is null. An untracked check
   * does not identify its child, so {@link EarlyRunner} leaves all earlier ones of the table to the
   * final run.
   */
  static void recordReplacedRow(
      SessionState session, Table table, byte[] oldKey, byte @Nullable [] newKey) {
    DeferredChecks pending = session.findResource(DeferredChecks.class);
    if (pending != null) {
      pending.childVersions.recordReplacement(session, oldKey, newKey);
      pending.checksByConstraint.forEach((id, checks) -> {
        if (id.tableOid() == table.oid()) {
          pending.staleCountsByList.put(checks, checks.size());
        }
      });
    }
  }

  /**
   * Follows the update of a tracked child during the triggers of SET CONSTRAINTS. As in PostgreSQL,
   * a key that is now immediate is checked even if its columns are unchanged.
   */
  static void recheckUpdatedChild(
      ExecutionContext context, Table table, byte[] key, Supplier<StoredRow> wholeRow) {
    SessionState session = context.getSession();
    DeferredChecks pending = session.findResource(DeferredChecks.class);
    if (pending == null || !pending.childVersions.isTracked(key)) {
      return;
    }
    for (Constraint.ForeignKey foreignKey : table.getConstraints(Constraint.ForeignKey.class)) {
      if (pending.checksByConstraint.containsKey(new ConstraintId(table.oid(), foreignKey.oid()))
          && !isDeferred(session, table, foreignKey)) {
        new ForeignKeyEnforcer(context.getCatalog(), table, foreignKey)
            .checkReferencingRow(context, wholeRow.get());
      }
    }
  }

  public static boolean hasPendingChecks(SessionState session) {
    DeferredChecks checks = session.findResource(DeferredChecks.class);
    return checks != null && !checks.checksByConstraint.isEmpty();
  }

  /** Runs every pending check, as a commit does. */
  public static void checkAll(ExecutionContext context) {
    getInstance(context.getSession()).check(context, true);
  }

  /** Executes SET CONSTRAINTS. */
  public static void setConstraints(
      ExecutionContext context, UtilityStatement.SetConstraints statement) {
    SessionState session = context.getSession();
    ConstraintModes modes =
        statement.constraints().isEmpty()
            ? new ConstraintModes(statement.deferred(), Map.of())
            : session.getSessionSettings().constraintModes();
    for (QualifiedName name : statement.constraints()) {
      for (NamedConstraint named : resolveConstraints(context.createResolver(), name)) {
        if (statement.deferred() && !named.isDeferrable()) {
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "constraint \"" + name.name() + "\" is not deferrable");
        }
        for (int oid : named.oids()) {
          modes = modes.withMode(oid, statement.deferred());
        }
      }
    }
    session.setSessionSettings(session.getSessionSettings().withConstraintModes(modes));
    DeferredTriggers.fireImmediateEvents(context);
    getInstance(session).check(context, false);
  }

  /** Ends the effect of SET CONSTRAINTS statements that named {@code constraint}. */
  public static void resetMode(SessionState session, Constraint constraint) {
    ConstraintModes modes = session.getSessionSettings().constraintModes();
    if (modes.deferredByOid().containsKey(constraint.oid())) {
      session.setSessionSettings(
          session.getSessionSettings().withConstraintModes(modes.withoutMode(constraint.oid())));
    }
  }

  /**
   * Removes the checks of {@code constraint}, whose values a change of type has invalidated. The
   * caller must check all rows of {@code table} instead.
   *
   * @param retypedOid the changed table: {@code table}, or the parent of {@code constraint}
   * @throws SqlException 55006 if writes to the changed table have left deferred foreign key
   *     checks, or if an affected NOT VALID foreign key, which has no check of all rows, has any
   */
  public static void discardChecks(
      SessionState session, Table table, Constraint constraint, int retypedOid) {
    Map<ConstraintId, List<PendingCheck>> pending = getInstance(session).checksByConstraint;
    boolean isRetyped = table.oid() == retypedOid;
    for (Constraint other : isRetyped ? table.constraints() : List.of(constraint)) {
      List<PendingCheck> checks = pending.get(new ConstraintId(table.oid(), other.oid()));
      if (other instanceof Constraint.ForeignKey key
          && checks != null
          && (!key.validated()
              || (isDeferred(session, table, key)
                  && (isRetyped || !checks.stream().allMatch(PendingCheck::isFromChild))))) {
        throw new SqlException(
            SqlState.OBJECT_IN_USE,
            "cannot change the type of a key because \""
                + table.name()
                + "\" has pending constraint checks");
      }
    }
    getInstance(session).removeChecks(session, new ConstraintId(table.oid(), constraint.oid()));
  }

  private void removeChecks(SessionState session, ConstraintId id) {
    List<PendingCheck> removed = checksByConstraint.remove(id);
    if (removed != null) {
      session.addUndoAction(() -> checksByConstraint.put(id, removed));
    }
  }

  /** Returns what a check of {@code values} counts toward its transaction's size limit. */
  static long estimateBytes(Object[] values) {
    return CHECK_OVERHEAD_BYTES + Values.estimateRowBytes(values);
  }

  static long estimateBytes(PendingCheck check) {
    ChildRow row = check.childRow();
    byte[] trackedKey = check.childVersion() == null ? null : check.childVersion().getKey();
    return estimateBytes(check.values())
        + (trackedKey == null ? 0 : ChildVersions.ENTRY_BYTES + trackedKey.length)
        + (row == null ? 0 : 2L * (CHECK_OVERHEAD_BYTES + row.key().length));
  }

  /** Keeps {@code checks} for later if {@code constraint} is deferred; returns whether it is. */
  static boolean tryDefer(
      ExecutionContext context, Table table, Constraint constraint, List<PendingCheck> checks) {
    SessionState session = context.getSession();
    // Otherwise nothing runs between the end of the statement and the commit.
    boolean hasLaterWrites =
        session.isInTransactionBlock() || DeferredTriggers.hasPendingEvents(session);
    if (!hasLaterWrites || !isDeferred(session, table, constraint)) {
      return false;
    }
    context.getSecurity().requireUnrestricted("defer a constraint check");
    getInstance(session)
        .addChecks(session, new ConstraintId(table.oid(), constraint.oid()), checks);
    return true;
  }

  @Override
  public void resetTransactionState() {
    checksByConstraint.clear();
    childVersions.clear();
    if (!staleCountsByList.isEmpty()) {
      staleCountsByList.clear();
    }
  }

  private void addChecks(SessionState session, ConstraintId id, List<PendingCheck> checks) {
    List<PendingCheck> pending = checksByConstraint.computeIfAbsent(id, _ -> new ArrayList<>());
    int oldCount = pending.size();
    pending.addAll(checks);
    session.addUndoAction(() -> {
      pending.subList(oldCount, pending.size()).clear();
      if (oldCount == 0) {
        checksByConstraint.remove(id);
      }
    });
  }

  private static DeferredChecks getInstance(SessionState session) {
    return session.getResource(DeferredChecks.class, DeferredChecks::new);
  }

  static boolean isDeferred(SessionState session, Table table, Constraint constraint) {
    return table.getTiming(constraint) != Constraint.Timing.NOT_DEFERRABLE
        && session
            .getSessionSettings()
            .constraintModes()
            .isDeferred(
                constraint.oid(),
                table.getTiming(constraint) == Constraint.Timing.INITIALLY_DEFERRED);
  }

  private void check(ExecutionContext context, boolean includesDeferred) {
    if (!checksByConstraint.isEmpty()) {
      // A constraint that an older catalog lacks would count as dropped.
      context.runInNewFrame(current -> checkInFrame(current, includesDeferred));
    }
  }

  private void checkInFrame(ExecutionContext context, boolean includesDeferred) {
    new LinkedHashMap<>(checksByConstraint)
        .forEach((id, checks) -> {
          // Every child row leaves a check, so each SET CONSTRAINTS must run only the new ones.
          if (tryRunChecks(context, id, checks, includesDeferred) instanceof Constraint.ForeignKey
              && !includesDeferred) {
            removeChecks(context.getSession(), id);
          }
        });
  }

  /** Returns the constraint of {@code id}, or null if that is dropped or its checks are not due. */
  private static @Nullable Constraint tryRunChecks(
      ExecutionContext context,
      ConstraintId id,
      List<PendingCheck> checks,
      boolean includesDeferred) {
    Table table = context.getCatalog().find(Table.class, id.tableOid());
    if (table == null) {
      return null;
    }
    for (Constraint constraint : table.constraints()) {
      if (constraint.oid() == id.constraintOid()
          && (includesDeferred || !isDeferred(context.getSession(), table, constraint))) {
        runChecks(context, table, constraint, checks);
        return constraint;
      }
    }
    return null;
  }

  private static void runChecks(
      ExecutionContext context, Table table, Constraint constraint, List<PendingCheck> checks) {
    if (constraint instanceof Constraint.ForeignKey key) {
      new ForeignKeyEnforcer(context.getCatalog(), table, key).runChecks(context, checks);
    } else {
      Index index = table.getIndex(((Constraint.Unique) constraint).indexOid());
      Runnable check =
          () ->
              new IndexWriter(new TableExpressions(context, table), index)
                  .checkDuplicates(context, checks.stream().map(PendingCheck::values).toList());
      // The role that commits need not have written the row. It lends the owner's code no privilege
      // if it can act as the owner, and gains none of the owner's if it cannot.
      if (!index.getExpressions().isEmpty()
          && context.getCatalog().isMember(context.getCurrentRole(), table.acl().ownerOid())) {
        context.getSecurity().runRestrictedAction(table, check);
      } else {
        check.run();
      }
    }
  }

  /** Returns the constraints called {@code name} in the first schema that has any. */
  private static List<NamedConstraint> resolveConstraints(
      NameResolver resolver, QualifiedName name) {
    for (Schema schema :
        name.schema() == null
            ? resolver.getPathSchemas(true)
            : List.of(resolver.resolveSchema(name.schema()))) {
      Catalog catalog = resolver.getCatalog();
      List<NamedConstraint> found = new ArrayList<>();
      for (Table table : catalog.list(Table.class)) {
        Constraint constraint =
            table.schemaOid() == schema.oid() ? table.findConstraint(name.name()) : null;
        if (constraint != null) {
          found.add(
              new NamedConstraint(
                  table.getTiming(constraint) != Constraint.Timing.NOT_DEFERRABLE,
                  catalog.listInheritors(Constraint.class, table, constraint).stream()
                      .map(Constraint::oid)
                      .toList()));
        }
      }
      DeferredTriggers.findConstraintTriggers(catalog, schema, name.name())
          .forEach(trigger ->
              found.add(new NamedConstraint(trigger.isDeferrable(), List.of(trigger.oid()))));
      if (!found.isEmpty()) {
        return found;
      }
    }
    throw new SqlException(
        SqlState.UNDEFINED_OBJECT, "constraint \"" + name.name() + "\" does not exist");
  }
}
