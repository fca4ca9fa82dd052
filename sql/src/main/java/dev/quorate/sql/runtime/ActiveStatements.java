package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.PartitionBound;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The statements that are running in one session, each nested in the one before. A plan keeps the
 * definitions of its tables, and a schema change its copy of the catalog, so a nested statement
 * must not change either.
 */
public final class ActiveStatements {
  /** The tables of each statement. */
  private final List<Set<Integer>> tableOidSets = new ArrayList<>();

  /** The indexes in {@link #tableOidSets} of the statements that write. */
  private final BitSet writers = new BitSet();

  /** The tables that a running schema change has locked, or null if there is none. */
  private @Nullable Set<Integer> alteredOids;

  private int schemaChangeCount;

  /** Whether the running schema change can store its constants in rows. */
  private boolean storesConstants;

  private boolean isEvaluatingConstant;

  /** The number of running blocks that have exception handlers. */
  private int handlerBlockCount;

  /** Has the bit of each table that nested statements have written; see {@link #trackWrites}. */
  private long writtenTableMask;

  private long addedPlanBytes;

  /** Records that the innermost statement has compiled a further part of its plan. */
  public void addPlanBytes(long sizeBytes) {
    addedPlanBytes += sizeBytes;
  }

  /** Returns the sum of {@link #addPlanBytes}, and restarts it at {@code newBytes}. */
  public long exchangePlanBytes(long newBytes) {
    long sizeBytes = addedPlanBytes;
    addedPlanBytes = newBytes;
    return sizeBytes;
  }

  public void enter(Set<Integer> tableOids, boolean writesRows) {
    writers.set(tableOidSets.size(), writesRows);
    tableOidSets.add(tableOids);
  }

  public void leave() {
    tableOidSets.removeLast();
  }

  /** Starts a block with exception handlers, which {@link #leaveHandlerBlock} must end. */
  public void enterHandlerBlock(ExecutionContext context) {
    requireBlockingForLockTimeout(context);
    handlerBlockCount++;
  }

  public void leaveHandlerBlock() {
    handlerBlockCount--;
  }

  /** Precedes a table lock with NOWAIT, which is a short lock timeout. */
  public void prepareForNoWait(ExecutionContext context) {
    if (handlerBlockCount > 0) {
      context.requireBlocking();
    }
  }

  /** Precedes each nested statement and follows set_config, which can set {@code lock_timeout}. */
  public void prepareForLockTimeout(ExecutionContext context) {
    if (handlerBlockCount > 0) {
      requireBlockingForLockTimeout(context);
    }
  }

  /** Otherwise a lock wait would end the attempt, and time out where no handler sees it. */
  private static void requireBlockingForLockTimeout(ExecutionContext context) {
    if (context.getSession().getSettings().getLockTimeoutMillis() != 0) {
      context.requireBlocking();
    }
  }

  /** Returns a number that changes at the end of each schema change, also of a failed one. */
  public int getSchemaChangeCount() {
    return schemaChangeCount;
  }

  /**
   * Throws 55006 if the plan of a running statement would not fit {@code changed}, which differs
   * from {@code original} in {@code editedOids}. It must follow every edit of a schema change.
   */
  public void requireUnusedTables(
      Catalog original, Catalog changed, Collection<Integer> editedOids) {
    Collection<Table> writtenTables = findWrittenTables(original);
    Set<Integer> usedOids = findUsedTables(original, writtenTables);
    for (int oid : editedOids) {
      Table old = original.find(Table.class, oid);
      Table table = changed.find(Table.class, oid);
      if (old != null
          && usedOids.contains(oid)
          && !(table != null && table.withAcl(old.acl()).equals(old))) {
        throw createInUseError(old);
      }
      if (table != null && table.partition() != null && (old == null || old.partition() == null)) {
        // A writer checks only the bounds of the ancestors that it began with.
        if (old != null
            && writtenTables.stream()
                .flatMap(written -> original.listAncestry(written).stream())
                .anyMatch(ancestor -> ancestor.oid() == oid)) {
          throw createInUseError(old);
        }
        Table parent = original.find(Table.class, table.partition().parentOid());
        if (parent != null) {
          requireUnusedPartitionMap(original, parent);
        }
      }
    }
  }

  /**
   * Refuses a new partition of {@code parent} if a writer may route by the earlier ones, or write
   * to the default one. A reader keeps the partitions that it began with, which have all of its
   * rows. Foreign keys find a new partition by themselves.
   */
  private void requireUnusedPartitionMap(Catalog catalog, Table parent) {
    for (int index = 0; index < tableOidSets.size(); index++) {
      if (!writers.get(index)) {
        continue;
      }
      for (int oid : tableOidSets.get(index)) {
        Table used = catalog.find(Table.class, oid);
        if (used != null
            && (catalog.listAncestry(parent).stream().anyMatch(table -> table.oid() == oid)
                || isInDefaultPartition(catalog, used, parent))) {
          throw createInUseError(parent);
        }
      }
    }
  }

  private static boolean isInDefaultPartition(Catalog catalog, Table table, Table parent) {
    return catalog.listAncestry(table).stream()
        .map(Table::partition)
        .anyMatch(partition ->
            partition != null
                && partition.parentOid() == parent.oid()
                && partition.bound() instanceof PartitionBound.Default);
  }

  private static SqlException createInUseError(Table table) {
    return new SqlException(
        SqlState.OBJECT_IN_USE,
        "cannot change \""
            + table.name()
            + "\" because it is being used by active queries in this session");
  }

  /**
   * Returns the tables whose definitions the running statements have, with their partitions. A
   * writer also has the tables that its foreign keys check or change.
   */
  private Set<Integer> findUsedTables(Catalog catalog, Collection<Table> writtenTables) {
    Set<Integer> usedOids = new HashSet<>();
    for (Set<Integer> oids : tableOidSets) {
      oids.forEach(oid -> listSubtree(catalog, oid).forEach(table -> usedOids.add(table.oid())));
    }
    for (Table table : writtenTables) {
      usedOids.add(table.oid());
      table.getConstraints(Constraint.ForeignKey.class).stream()
          .flatMap(key -> listSubtree(catalog, key.referencedTableOid()).stream())
          .forEach(parent -> usedOids.add(parent.oid()));
    }
    return usedOids;
  }

  /** Returns the tables of the running writers, and those that their foreign keys can change. */
  private Collection<Table> findWrittenTables(Catalog catalog) {
    Map<Integer, Table> writtenByOid = new HashMap<>();
    Queue<Table> pending = new ArrayDeque<>();
    for (int index = 0; index < tableOidSets.size(); index++) {
      if (writers.get(index)) {
        tableOidSets.get(index).forEach(oid -> pending.addAll(listSubtree(catalog, oid)));
      }
    }
    for (Table table = pending.poll(); table != null; table = pending.poll()) {
      if (writtenByOid.putIfAbsent(table.oid(), table) == null) {
        catalog.getReferrersOfRows(table).forEach(referrer -> pending.add(referrer.table()));
      }
    }
    return writtenByOid.values();
  }

  private static List<Table> listSubtree(Catalog catalog, int oid) {
    Table table = catalog.find(Table.class, oid);
    return table == null ? List.of() : catalog.listSubtree(table);
  }

  /**
   * Runs {@code change}, unless a function or a trigger of another schema change has started it.
   */
  public <T> T runSchemaChange(String command, boolean storesConstants, Supplier<T> change) {
    if (alteredOids != null) {
      throw SqlException.unsupported(
          command + " in a function or a trigger that a schema change calls");
    }
    alteredOids = new HashSet<>();
    this.storesConstants = storesConstants;
    try {
      return change.get();
    } finally {
      alteredOids = null;
      this.storesConstants = false;
      schemaChangeCount++;
    }
  }

  /** Runs {@code task}, which evaluates a literal or a partition bound, and no table's rows. */
  public <T extends @Nullable Object> T evaluateConstant(Supplier<T> task) {
    boolean wasEvaluatingConstant = isEvaluatingConstant;
    isEvaluatingConstant = true;
    try {
      return task.get();
    } finally {
      isEvaluatingConstant = wasEvaluatingConstant;
    }
  }

  /** Returns whether a constant is being evaluated that this statement stores in no row. */
  public boolean isEvaluatingUnstoredConstant() {
    return isEvaluatingConstant && !storesConstants;
  }

  public boolean isChangingSchema() {
    return alteredOids != null;
  }

  /** Records that the running schema change may scan or rewrite the table {@code oid}. */
  public void markAltered(int oid) {
    if (alteredOids != null) {
      alteredOids.add(oid);
    }
  }

  /** Follows the publication of the running schema change's work so far. */
  public void clearAltered() {
    if (alteredOids != null) {
      alteredOids.clear();
    }
  }

  /** Records that a nested statement writes a row of the table {@code oid}. */
  public void recordWrite(int oid) {
    writtenTableMask |= getTableBit(oid);
  }

  /**
   * Runs {@code code}, and returns a test that passes the OID of each table that it has written,
   * and few others.
   */
  public IntPredicate trackWrites(Runnable code) {
    long outerMask = writtenTableMask;
    writtenTableMask = 0;
    try {
      code.run();
      long mask = writtenTableMask;
      return oid -> (mask & getTableBit(oid)) != 0;
    } finally {
      writtenTableMask |= outerMask;
    }
  }

  private static long getTableBit(int oid) {
    return 1L << Math.floorMod(oid, Long.SIZE);
  }

  /** Throws 55006 if a running schema change would miss a write to {@code table}. */
  public void requireUnaltered(Table table) {
    if (alteredOids != null && alteredOids.contains(table.oid())) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          "cannot write to \"" + table.name() + "\" because an enclosing statement is altering it");
    }
  }
}
