package dev.quorate.sql.binder;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.Trees;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the parameters that must not take the domain of their first assignment. The domain's input
 * applies its modifier, so the other uses in that clause would get a rounded value. As in
 * PostgreSQL, those in later clauses do.
 */
final class DomainParameters {
  /** The indexes of the parameters that are inferred as base types. */
  final BitSet excludedIndexes = new BitSet();

  /** By index, the offset of the assignment that gave a parameter a domain with a modifier. */
  private final Map<Integer, Integer> assignmentOffsets = new HashMap<>();

  /** By index, the offsets of the references that are not cast to the parameter's own domain. */
  private final Map<Integer, Deque<Integer>> otherUseOffsets = new HashMap<>();

  void recordReference(int index, int offset) {
    getOtherUses(index).push(offset);
  }

  /** A cast follows the binding of its operand, or of the list that has it. */
  void recordCastToOwnDomain(int index) {
    getOtherUses(index).poll();
  }

  void recordAssignment(int index) {
    assignmentOffsets.put(index, Objects.requireNonNullElse(getOtherUses(index).peek(), -1));
  }

  BitSet findSharedIndexes(Statement tree) {
    BitSet sharedIndexes = new BitSet();
    assignmentOffsets.forEach((index, offset) -> {
      Deque<Integer> otherUses = getOtherUses(index);
      sharedIndexes.set(
          index, !otherUses.isEmpty() && Collections.min(otherUses) <= findClauseEnd(tree, offset));
    });
    return sharedIndexes;
  }

  private Deque<Integer> getOtherUses(int index) {
    return otherUseOffsets.computeIfAbsent(index, _ -> new ArrayDeque<>(1));
  }

  /** Returns the last parameter's offset in what PostgreSQL analyzes before that assignment. */
  private static int findClauseEnd(Statement tree, int assignmentOffset) {
    int endOffset = Integer.MAX_VALUE;
    for (Object node : Trees.findAll(tree, Object.class)) {
      Object clause =
          switch (node) {
            case DataStatement.Insert insert -> insert.source();
            case DataStatement.OnConflict conflict -> conflict.assignments();
            // The SET list of an UPDATE is analyzed after its WHERE and RETURNING.
            case DataStatement.Update _, DataStatement.MergeAction _ -> node;
            default -> null;
          };
      if (clause != null) {
        List<Integer> offsets =
            Trees.findAll(clause, Expr.Parameter.class).stream()
                .map(parameter -> parameter.position().offset())
                .toList();
        if (offsets.contains(assignmentOffset)) {
          endOffset = Math.min(endOffset, Collections.max(offsets));
        }
      }
    }
    return endOffset;
  }
}
