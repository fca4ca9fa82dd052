package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.DatabaseDefinition;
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

  /** Returns null unless this extension shows the progress of statements. */
  default @Nullable ProgressRegistry findProgressRegistry() {
    return null;
  }

  /** Returns null unless this extension runs subscriptions. */
  default @Nullable SubscriptionHost findSubscriptionHost() {
    return null;
  }

  /**
   * Throws 55006 if a session other than that of {@code context} stays connected to {@code
   * database}. With {@code terminates}, it ends those sessions first.
   */
  default void requireNoSessions(
      ExecutionContext context, DatabaseDefinition database, boolean terminates) {}

  /** Throws if this extension has state that would outlive {@code database}. */
  default void checkDatabaseDrop(ExecutionContext context, DatabaseDefinition database) {}

  /** Returns null unless this extension shows the counters. */
  default @Nullable AccessStatistics findAccessStatistics() {
    return null;
  }

  /** Returns the counters of each node for the database of {@code context}, if it knows them. */
  default @Nullable List<AccessStatistics.Report> collectCounters(ExecutionContext context) {
    return null;
  }
}
