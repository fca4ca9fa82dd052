package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.function.FunctionRegistry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Functions and relations that an engine is created with. */
public interface Extension {
  /** Defines functions. The context that they receive is an {@link ExecutionContext}. */
  default void defineFunctions(FunctionRegistry.Builder builder) {}

  /** Returns {@link VirtualTable}s and views, with OIDs below 16384. */
  default List<Relation> getRelations() {
    return List.of();
  }

  /** Returns null unless this extension runs subscriptions. */
  default @Nullable SubscriptionHost findSubscriptionHost() {
    return null;
  }
}
