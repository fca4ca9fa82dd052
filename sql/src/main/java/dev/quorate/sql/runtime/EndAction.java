package dev.quorate.sql.runtime;

import dev.quorate.sql.executor.SpillingList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Work that waits until a statement has written all its rows, such as a foreign key's action. */
@FunctionalInterface
public interface EndAction<T> {
  /** Handles the next of the scheduled {@code items}, which are all if there is no codec. */
  void run(ExecutionContext context, List<T> items);

  /** Returns how items go to disk, or null if the caller has reserved their memory. */
  default SpillingList.@Nullable Codec<T> createCodec() {
    return null;
  }

  /** Returns {@code action} for items that spill, and that it can handle in several batches. */
  static <T> EndAction<T> createSpilling(
      EndAction<T> action, Supplier<SpillingList.Codec<T>> codecFactory) {
    return new EndAction<>() {
      @Override
      public void run(ExecutionContext context, List<T> items) {
        action.run(context, items);
      }

      @Override
      public SpillingList.Codec<T> createCodec() {
        return codecFactory.get();
      }
    };
  }
}
