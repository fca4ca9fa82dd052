package dev.quorate.sql.plpgsql;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The compiled code of a statement or of a list of them. */
@FunctionalInterface
interface Action {
  /** Returns null if execution continues with the next statement. */
  @Nullable Jump execute(Activation activation);

  /** Returns an action that never jumps. */
  static Action of(Consumer<Activation> effect) {
    return activation -> {
      effect.accept(activation);
      return null;
    };
  }
}
