package dev.quorate.server.subscription;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.runtime.SubscriptionHost;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls the publisher for CREATE, ALTER and DROP SUBSCRIPTION. */
public record SubscriptionExtension(SubscriptionLauncher launcher)
    implements Extension, SubscriptionHost {

  @FunctionalInterface
  private interface PublisherCall<T> {
    T run(Publisher publisher) throws SQLException;
  }

  private record Listing(List<String> missingPublications, List<QualifiedName> tables) {}

  @Override
  public SubscriptionHost findSubscriptionHost() {
    return this;
  }

  @Override
  public void validateConnectionString(String connection) {
    ConnectionString.parse(connection);
  }

  @Override
  public List<QualifiedName> listPublishedTables(
      ExecutionContext context, Subscription subscription) {
    Listing listing =
        callPublisher(
            context,
            subscription,
            publisher -> new Listing(publisher.listMissingPublications(), publisher.listTables()));
    for (String name : listing.missingPublications()) {
      context.sendNotice(
          new Notice(
              Notice.Severity.WARNING,
              SqlState.UNDEFINED_OBJECT,
              "publication \"" + name + "\" does not exist on the publisher"));
    }
    return listing.tables();
  }

  @Override
  public long createSlot(ExecutionContext context, Subscription subscription) {
    return callPublisher(context, subscription, Publisher::createSlot);
  }

  @Override
  public long readSlotLsn(ExecutionContext context, Subscription subscription) {
    return callPublisher(context, subscription, Publisher::readSlotLsn);
  }

  @Override
  public void dropSlot(ExecutionContext context, Subscription subscription) {
    callPublisher(
        context,
        subscription,
        publisher -> {
          try {
            publisher.dropSlot();
          } catch (SQLException e) {
            // An earlier DROP SUBSCRIPTION can have dropped it, and then failed to commit.
            if (!SqlState.UNDEFINED_OBJECT.getCode().equals(e.getSQLState())) {
              throw e;
            }
          }
          return true;
        });
  }

  @Override
  public long getClusterId() {
    return launcher.getClusterId();
  }

  @Override
  public void stopWorker(int subscriptionOid) {
    launcher.stopWorker(subscriptionOid);
  }

  /** The call has its own thread, so that an interrupt of the statement ends the wait. */
  private static <T> T callPublisher(
      ExecutionContext context, Subscription subscription, PublisherCall<T> call) {
    Cancellation cancellation = new Cancellation();
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            () -> {
              try (Publisher publisher = Publisher.connect(subscription, cancellation)) {
                return call.run(publisher);
              } catch (SQLException e) {
                Failure failure = Failure.of(e);
                // The publisher's SQLSTATE must not make this server retry or disconnect.
                throw new SqlException(
                    SqlState.CONNECTION_FAILURE,
                    failure.sqlState().equals(SqlState.CONNECTION_FAILURE.getCode())
                        ? failure.message()
                        : "the publisher answered with SQLSTATE %s: %s"
                            .formatted(failure.sqlState(), failure.message()));
              }
            },
            task -> Thread.ofPlatform().name("subscription-ddl").daemon().start(task));
    try {
      SideTransactions.await(context, result);
      return result.join();
    } finally {
      cancellation.cancel();
    }
  }
}
