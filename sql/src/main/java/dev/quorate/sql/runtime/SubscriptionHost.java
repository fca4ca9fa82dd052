package dev.quorate.sql.runtime;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Subscription;
import java.util.List;

/** What the statements about subscriptions need from the server: its network and its workers. */
public interface SubscriptionHost {
  /** Throws for a malformed connection string, with a message that has none of its values. */
  void validateConnectionString(String connection);

  /**
   * Returns the tables of the publications of {@code subscription}, and warns of publications that
   * do not exist. Like the next three, it blocks until it ends or the statement is interrupted.
   */
  List<QualifiedName> listPublishedTables(ExecutionContext context, Subscription subscription);

  /** Returns the LSN from which the new slot has every commit. */
  long createSlot(ExecutionContext context, Subscription subscription);

  /** Returns the same for an existing slot, or 0 if there is none. */
  long readSlotLsn(ExecutionContext context, Subscription subscription);

  void dropSlot(ExecutionContext context, Subscription subscription);

  /** Returns the ID of this cluster, which a restore or a disaster recovery replaces. */
  long getClusterId();

  /** Ends the worker's transactions and connections. It starts again if it is still enabled. */
  void stopWorker(int subscriptionOid);
}
