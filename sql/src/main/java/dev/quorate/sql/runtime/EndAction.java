package dev.quorate.sql.runtime;

import java.util.List;

/** Work that waits until a statement has written all its rows, such as a foreign key's action. */
@FunctionalInterface
public interface EndAction<T> {
  /** Handles all the {@code items} that were scheduled since the action last ran. */
  void run(ExecutionContext context, List<T> items);
}
