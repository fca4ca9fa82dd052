package dev.quorate.sql.system;

import dev.quorate.sql.catalog.CatalogReads;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.SubscriptionState;
import dev.quorate.sql.catalog.SubscriptionState.Errors;
import dev.quorate.sql.catalog.SubscriptionState.Progress;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.LsnFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The rows that describe subscriptions. They are replicated, so every node gives the same. */
final class SubscriptionRows {
  static final Map<String, BiConsumer<ExecutionContext, CatalogRowBuilder>> TABLES =
      Map.of(
          "pg_subscription", SubscriptionRows::writeSubscriptions,
          "pg_subscription_rel", SubscriptionRows::writeTables,
          "pg_stat_subscription", SubscriptionRows::writeProgress,
          "pg_stat_subscription_stats", SubscriptionRows::writeErrors,
          "pg_replication_origin_status", SubscriptionRows::writeOrigins);

  private SubscriptionRows() {}

  private static void writeSubscriptions(ExecutionContext context, CatalogRowBuilder rows) {
    for (Subscription subscription : listSubscriptions(context)) {
      Subscription.Options options = subscription.options();
      rows.addRow()
          .set("oid", subscription.oid())
          .set("subdbid", context.getCatalog().getDatabaseOid())
          .set("subskiplsn", LsnFormat.formatLsn(readProgress(context, subscription).skipLsn()))
          .set("subname", subscription.name())
          .set("subowner", subscription.ownerOid())
          .set("subenabled", subscription.enabled())
          .set("subbinary", options.binary())
          .set("substream", options.streaming())
          .setCode("subtwophasestate", 'd')
          .set("subdisableonerr", options.disableOnError())
          .set("subconninfo", restrictText(context, subscription.source().connection()))
          .set("subslotname", options.slotName())
          .set("subsynccommit", options.synchronousCommit())
          .set("subpublications", ArrayValue.of(subscription.source().publications().toArray(), 1));
    }
  }

  private static void writeTables(ExecutionContext context, CatalogRowBuilder rows) {
    for (Subscription subscription : listSubscriptions(context)) {
      new SubscriptionState(subscription.oid())
          .readTables(context.getReader(), context.getCatalog())
          .forEach((tableOid, table) ->
              rows.addRow()
                  .set("srsubid", subscription.oid())
                  .set("srrelid", tableOid.intValue())
                  .setCode("srsubstate", table.phase().getCode())
                  .set("srsublsn", toNullIfZero(table.snapshotLsn())));
    }
  }

  private static void writeProgress(ExecutionContext context, CatalogRowBuilder rows) {
    for (Subscription subscription : listSubscriptions(context)) {
      Progress progress = readProgress(context, subscription);
      rows.addRow().set("subid", subscription.oid()).set("subname", subscription.name());
      if (subscription.enabled() && progress.isStreaming()) {
        // A worker is no session, so it has no process ID of its own.
        rows.set("pid", 0)
            .set("received_lsn", toNullIfZero(progress.appliedLsn()))
            .set("last_msg_send_time", toNullIfZero(progress.sendTimestamp()))
            .set("last_msg_receipt_time", progress.receiptTimestamp())
            .set("latest_end_lsn", toNullIfZero(progress.appliedLsn()))
            .set("latest_end_time", progress.receiptTimestamp());
      }
    }
  }

  private static void writeErrors(ExecutionContext context, CatalogRowBuilder rows) {
    for (Subscription subscription : listSubscriptions(context)) {
      Errors errors = new SubscriptionState(subscription.oid()).readErrors(context.getReader());
      rows.addRow()
          .set("subid", subscription.oid())
          .set("subname", subscription.name())
          .set("apply_error_count", errors.applyCount())
          .set("sync_error_count", errors.copyCount());
      if (errors.lastTimestamp() != 0) {
        rows.set("last_error_time", errors.lastTimestamp())
            .set("last_error", restrictText(context, errors.lastMessage()));
      }
    }
  }

  private static void writeOrigins(ExecutionContext context, CatalogRowBuilder rows) {
    for (Subscription subscription : listSubscriptions(context)) {
      rows.addRow()
          .set("local_id", subscription.oid())
          .set("external_id", "pg_" + subscription.oid())
          .set("remote_lsn", readProgress(context, subscription).appliedLsn());
    }
  }

  private static List<Subscription> listSubscriptions(ExecutionContext context) {
    CatalogReads.recordWholeCatalog(context.getTransaction(), context.getCatalog());
    return context.getCatalog().list(Subscription.class);
  }

  private static Progress readProgress(ExecutionContext context, Subscription subscription) {
    return new SubscriptionState(subscription.oid()).readProgress(context.getReader());
  }

  /** Only a superuser sees {@code text}, which can have a password or the values of a row. */
  private static @Nullable String restrictText(ExecutionContext context, String text) {
    return context.getCurrentRole().superuser() ? text : null;
  }

  private static @Nullable Long toNullIfZero(long value) {
    return value == 0 ? null : value;
  }
}
