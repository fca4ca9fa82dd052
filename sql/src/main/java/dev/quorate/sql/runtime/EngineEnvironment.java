package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all statements of one engine share.
 *
 * @param temporaryDirectory where sorts and aggregations spill
 * @param transactionFactory begins a READ COMMITTED transaction on this node's coordinator, for
 *     work that is independent of the statement's own transaction
 * @param newestCatalogReader reads a catalog that has every acknowledged schema change, for the
 *     statement of its argument
 */
public record EngineEnvironment(
    FunctionRegistry functions,
    ObjectNames objectNames,
    DomainChecker domainChecker,
    Path temporaryDirectory,
    Supplier<Transaction> transactionFactory,
    Function<ExecutionContext, Catalog> newestCatalogReader,
    UnindexedRowScans unindexedRowScans,
    NestedStatements statements,
    RoutineCache routines,
    ProgressRegistry progress,
    AccessStatistics statistics,
    @Nullable SubscriptionHost subscriptionHost,
    List<Extension> extensions) {

  public SubscriptionHost getSubscriptionHost() {
    if (subscriptionHost == null) {
      throw SqlException.unsupported("a subscription outside a server");
    }
    return subscriptionHost;
  }
}
