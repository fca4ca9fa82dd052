package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.executor.CachedScalar;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.RowPredicate;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which undurable commits the success of an update could reveal.
 *
 * <p>A <em>revealed</em> column reaches a key, or an expression that cannot be evaluated twice, so
 * the reply waits for its changes. A <em>tested</em> column can only make the update fail. The
 * assignments and constraints are evaluated on each value that it would have if commits were lost,
 * and the reply waits only if one fails. See journal/undurable-commits.md.
 */
final class UpdateDependencies {
  private record Assignment(int position, Scalar value) {}

  private final RowCodec codec;
  private final RowRules rules;
  private final int firstSlot;
  private final long revealedMask;
  private final long testedMask;

  /** The repeatable assignments that read the old row. The others keep their computed values. */
  private final Assignment[] testedAssignments;

  private final int[] assignmentInputs;

  /** The columns that {@link #rules} read and the update keeps. */
  private final int[] ruleInputs;

  /**
   * Classifies the columns of an update.
   *
   * @param firstSlot where the frame has the old row, or {@link Slot#NO_INDEX}
   * @param keyColumns the columns of the affected indexes and foreign keys, and of a {@link
   *     RowGuard}
   * @param mayMove whether the whole row may be copied to another key
   */
  UpdateDependencies(
      Table table,
      RowCodec codec,
      SortedMap<Integer, Scalar> assignments,
      int firstSlot,
      RowRules rules,
      BitSet keyColumns,
      boolean mayMove) {
    this.codec = codec;
    this.rules = rules;
    this.firstSlot = firstSlot;
    BitSet generatedKeyColumns = (BitSet) keyColumns.clone();
    generatedKeyColumns.and(rules.getChangedColumns());
    assignments.keySet().forEach(generatedKeyColumns::clear);
    boolean revealsRules = !generatedKeyColumns.isEmpty() || !rules.isRepeatable();

    BitSet revealed = (BitSet) keyColumns.clone();
    BitSet tested = new BitSet();
    List<Assignment> repeatable = new ArrayList<>();
    assignments.forEach((position, value) -> {
      BitSet inputs =
          firstSlot == Slot.NO_INDEX
              ? new BitSet()
              : Scalars.getSlots(value).get(firstSlot, firstSlot + table.columns().size());
      if (revealsRules || keyColumns.get(position) || !isRepeatable(value)) {
        revealed.or(inputs);
      } else if (!inputs.isEmpty()) {
        tested.or(inputs);
        repeatable.add(new Assignment(position, value));
      }
    });
    testedAssignments = repeatable.toArray(Assignment[]::new);
    assignmentInputs = tested.stream().toArray();

    BitSet keptColumns = (BitSet) rules.getReadColumns().clone();
    keptColumns.andNot(rules.getChangedColumns());
    ruleInputs = keptColumns.stream().toArray();
    (revealsRules ? revealed : tested).or(keptColumns);
    revealedMask = mayMove ? ColumnMasks.ALL : ColumnMasks.of(revealed);
    testedMask = mayMove ? ColumnMasks.NONE : ColumnMasks.of(tested);
  }

  /** Records the dependencies of the valid {@code newRow}, before it is written to {@code key}. */
  void record(ExecutionContext context, byte[] key, Object[] frame, Object[] newRow) {
    Transaction transaction = context.getTransaction();
    if (revealedMask != ColumnMasks.NONE) {
      transaction.dependOnPendingChanges(key, revealedMask, null);
    }
    if (testedMask != ColumnMasks.NONE) {
      transaction.dependOnPendingChanges(key, testedMask, new SuccessTest(context, frame, newRow));
    }
  }

  private static boolean isRepeatable(Scalar value) {
    // A cache hides the volatility of its operand, such as a subquery, and belongs to one frame.
    return Scalars.isRepeatable(value)
        && !Scalars.anyMatch(
            value,
            node ->
                node instanceof CachedScalar cached
                    && !(Scalars.getSlots(cached).isEmpty() && isRepeatable(cached.operand())));
  }

  /** Tests whether the update would succeed on an older value of the row. */
  private final class SuccessTest implements RowPredicate {
    private final ExecutionContext context;
    private final Object[] frame;
    private final Object[] newRow;
    private Object @Nullable [] testFrame;
    private Object @Nullable [] testRow;

    SuccessTest(ExecutionContext context, Object[] frame, Object[] newRow) {
      this.context = context;
      this.frame = frame;
      this.newRow = newRow;
    }

    @Override
    public boolean matches(byte[] key, byte[] value) {
      if (testFrame == null || testRow == null) {
        testFrame = frame.clone();
        testRow = newRow.clone();
      }
      if (assignmentInputs.length > 0) {
        codec.decodeColumns(value, assignmentInputs, testFrame, firstSlot);
      }
      if (ruleInputs.length > 0) {
        codec.decodeColumns(value, ruleInputs, testRow, 0);
      }
      try {
        for (Assignment assignment : testedAssignments) {
          testRow[assignment.position()] = assignment.value().evaluate(testFrame, context);
        }
        return rules.completeAndTest(context, testRow);
      } catch (SqlException e) {
        // An interrupt stays pending, and the write that follows throws it again.
        return false;
      }
    }
  }
}
