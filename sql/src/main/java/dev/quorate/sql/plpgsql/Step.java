package dev.quorate.sql.plpgsql;

import dev.quorate.sql.expression.RoutineMemory;
import java.util.List;

/** A statement, with its line and its {@code description} in the context of an error. */
record Step(int line, String description, Action action) {
  static Action createSequence(List<Step> statements) {
    Step[] steps = statements.toArray(Step[]::new);
    return activation -> {
      Step outer = activation.step;
      Jump jump = null;
      for (int index = 0; index < steps.length && jump == null; index++) {
        activation.step = steps[index];
        RoutineMemory.forgetOperands();
        jump = steps[index].action.execute(activation);
      }
      // An error leaves the step that raised it.
      activation.step = outer;
      return jump;
    };
  }
}
