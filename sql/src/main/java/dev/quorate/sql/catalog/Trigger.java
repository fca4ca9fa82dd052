package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.TriggerStatement.Enablement;
import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.ast.TriggerStatement.Timing;
import dev.quorate.sql.ast.TriggerStatement.TransitionNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A trigger of a table or a view.
 *
 * @param parentOid the row trigger of the partitioned table of which this is a copy, or 0
 * @param updateColumns the positions of UPDATE OF
 * @param condition WHEN as stored text; see {@code TriggerConditions}
 */
public record Trigger(
    int oid,
    int relationOid,
    String name,
    int parentOid,
    Enablement enablement,
    List<Integer> updateColumns,
    @Nullable String condition,
    Action action)
    implements CatalogObject {

  /**
   * What a trigger has in common with its copies.
   *
   * @param constraintTiming null unless it is a constraint trigger
   * @param referencedTableOid the FROM of a constraint trigger, or 0
   */
  public record Action(
      Timing timing,
      List<Event> events,
      boolean isForEachRow,
      TransitionNames transitionNames,
      Constraint.@Nullable Timing constraintTiming,
      int referencedTableOid,
      int routineOid,
      List<String> arguments) {}

  /** The only built-in trigger function. */
  public static final String SUPPRESS_REDUNDANT_UPDATES = "suppress_redundant_updates_trigger";

  /** Its OID in PostgreSQL, which no user-defined routine can have. */
  public static final int SUPPRESS_REDUNDANT_UPDATES_OID = 1291;

  public boolean isDeferrable() {
    return action.constraintTiming() != null
        && action.constraintTiming() != Constraint.Timing.NOT_DEFERRABLE;
  }

  public boolean isInitiallyDeferred() {
    return action.constraintTiming() == Constraint.Timing.INITIALLY_DEFERRED;
  }

  public Trigger withName(String newName) {
    return new Trigger(
        oid, relationOid, newName, parentOid, enablement, updateColumns, condition, action);
  }

  public Trigger withEnablement(Enablement newEnablement) {
    return new Trigger(
        oid, relationOid, name, parentOid, newEnablement, updateColumns, condition, action);
  }

  public Trigger withCondition(String newCondition) {
    return new Trigger(
        oid, relationOid, name, parentOid, enablement, updateColumns, newCondition, action);
  }
}
