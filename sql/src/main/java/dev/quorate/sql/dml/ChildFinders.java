package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One {@link ChildFinder} for each foreign key that a batch of events uses. */
final class ChildFinders implements AutoCloseable {
  private final ExecutionContext context;
  private final Map<Integer, ChildFinder> findersByConstraint = new HashMap<>();

  ChildFinders(ExecutionContext context) {
    this.context = context;
  }

  ChildFinder getFinder(ForeignKeyMapping mapping) {
    return findersByConstraint.computeIfAbsent(
        mapping.constraint.oid(), _ -> new ChildFinder(context, mapping));
  }

  /** Reports an action's update of a row of {@code table}, or its deletion for a null result. */
  void recordWrite(Table table, byte[] key, byte[] value, @Nullable StoredRow result) {
    findersByConstraint.values().forEach(finder -> finder.recordWrite(table, key, value, result));
  }

  /** Runs {@code code}, whose statements can write any table. */
  void runUserCode(Runnable code) {
    IntPredicate mayBeWritten = context.getSession().getActiveStatements().trackWrites(code);
    findersByConstraint.values().stream()
        .filter(finder -> mayBeWritten.test(finder.getChildOid()))
        .forEach(ChildFinder::clearCache);
  }

  void clearCaches() {
    findersByConstraint.values().forEach(ChildFinder::clearCache);
  }

  @Override
  public void close() {
    findersByConstraint.values().forEach(ChildFinder::close);
  }
}
