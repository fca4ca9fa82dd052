package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.SubscriptionStatement;
import dev.quorate.sql.ast.SubscriptionStatement.ListChange;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.SubscriptionState;
import dev.quorate.sql.catalog.SubscriptionState.Phase;
import dev.quorate.sql.catalog.SubscriptionState.Progress;
import dev.quorate.sql.catalog.SubscriptionState.TableState;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.SubscriptionHost;
import dev.quorate.sql.type.LsnFormat;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * CREATE, ALTER and DROP SUBSCRIPTION. A change holds the exclusive lock of the subscription's OID,
 * which each transaction of its worker shares, so no row is applied under an old definition.
 */
final class SubscriptionDdl {
  private final DdlContext context;
  private final ExecutionContext execution;

  private SubscriptionDdl(DdlContext context) {
    this.context = context;
    execution = context.createExecutionContext();
  }

  static void execute(DdlContext context, SubscriptionStatement statement) {
    new SubscriptionDdl(context).execute(statement);
  }

  static void setOwner(DdlContext context, Subscription subscription, Role owner) {
    if (!owner.superuser()) {
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied to change owner of subscription \"" + subscription.name() + "\"")
          .with(SqlException.Field.HINT, "The owner of a subscription must be a superuser.");
    }
    context.editor.put(subscription.withIdentity(subscription.name(), owner.oid()));
  }

  private void execute(SubscriptionStatement statement) {
    if (statement instanceof SubscriptionStatement.Create create) {
      create(create);
      return;
    }
    Subscription old = context.getCatalog().findSubscription(statement.name());
    if (old == null) {
      context.skipOrThrow(
          statement instanceof SubscriptionStatement.Drop drop && drop.ifExists(),
          new SqlException(
              SqlState.UNDEFINED_OBJECT,
              "subscription \"" + statement.name() + "\" does not exist"));
      return;
    }
    context.requireOwner(old.ownerOid(), "subscription", old);
    // A member of the owner's role, or a former superuser, must not make the server connect.
    requireSuperuser("change subscriptions");
    if (statement instanceof SubscriptionStatement.Drop
        || (statement instanceof SubscriptionStatement.SetEnabled set && !set.isEnabled())) {
      // The worker can hold the lock while it waits for a row or for the publisher.
      getHost().stopWorker(old.oid());
    }
    context.lockTable(old.oid(), TableLockMode.EXCLUSIVE);
    switch (statement) {
      case SubscriptionStatement.SetConnection(_, String connection) -> {
        getHost().validateConnectionString(connection);
        store(old.withSource(new Subscription.Source(connection, old.source().publications())));
      }
      case SubscriptionStatement.ChangePublications change -> changePublications(old, change);
      case SubscriptionStatement.Refresh refresh ->
          refresh(old, new SubscriptionOptions(refresh.options(), Set.of(), "copy_data"));
      case SubscriptionStatement.SetEnabled(_, boolean isEnabled) -> {
        if (isEnabled && !old.enabled()) {
          new SubscriptionState(old.oid())
              .assignSlot(context.transaction, getHost().getClusterId());
        }
        store(old.withEnabled(isEnabled));
      }
      case SubscriptionStatement.SetOptions set ->
          store(
              old.withOptions(
                  new SubscriptionOptions(set.options(), SubscriptionOptions.STORED_NAMES)
                      .applyTo(old.options())));
      case SubscriptionStatement.Skip skip -> skip(old, skip);
      case SubscriptionStatement.SetOwner(_, String owner) ->
          setOwner(context, old, context.resolveOwnerOrGrantee(owner));
      case SubscriptionStatement.Rename(_, String newName) -> {
        requireFreeName(newName);
        store(old.withIdentity(newName, old.ownerOid()));
      }
      case SubscriptionStatement.Comment(_, String text) ->
          context.editor.setComment(old.oid(), 0, text == null || text.isEmpty() ? null : text);
      default -> drop(old);
    }
  }

  private void create(SubscriptionStatement.Create statement) {
    SubscriptionOptions options =
        new SubscriptionOptions(
            statement.options(),
            SubscriptionOptions.STORED_NAMES,
            "connect",
            "enabled",
            "create_slot",
            "copy_data",
            "two_phase");
    boolean connects = options.getBoolean("connect", true);
    if (!connects) {
      options.requireFalse("connect = false", true, "enabled", "create_slot", "copy_data");
    }
    Subscription.Options stored =
        options.applyTo(
            new Subscription.Options(statement.name(), false, false, "off", false, false));
    if (connects && stored.slotName() == null) {
      options.requireFalse("slot_name = NONE", false, "enabled", "create_slot");
    }
    if (options.getBoolean("two_phase", false)) {
      throw SqlException.unsupported("a subscription with two_phase = true");
    }
    boolean createsSlot = options.getBoolean("create_slot", connects);
    if (createsSlot) {
      execution.requireNoTransactionBlock("CREATE SUBSCRIPTION ... WITH (create_slot = true)");
    }
    requireSuperuser("create subscriptions");
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "CREATE SUBSCRIPTION");
    requireFreeName(statement.name());
    getHost().validateConnectionString(statement.connection());
    Subscription subscription =
        new Subscription(
            context.editor.allocateId(),
            statement.name(),
            context.getCurrentRole().oid(),
            options.getBoolean("enabled", connects),
            new Subscription.Source(
                statement.connection(),
                changeNames(statement.name(), List.of(), ListChange.SET, statement.publications())),
            stored,
            0);
    context.editor.put(subscription);
    new SubscriptionState(subscription.oid())
        .assignSlot(context.transaction, getHost().getClusterId());
    if (!connects) {
      addWarning(
          "tables were not subscribed, you will have to run ALTER SUBSCRIPTION ... REFRESH PUBLICATION to subscribe the tables");
      return;
    }
    updateTables(subscription, options);
    if (createsSlot) {
      execution.startUnrepeatableEffect();
      storeStartLsn(subscription, getHost().createSlot(execution, subscription));
      context.addNotice(
          SqlState.SUCCESSFUL_COMPLETION,
          "created replication slot \"" + stored.slotName() + "\" on publisher");
    } else if (stored.slotName() != null) {
      storeStartLsn(subscription, getHost().readSlotLsn(execution, subscription));
    }
  }

  /** A slot that is later found ahead of {@code lsn} has lost changes. */
  private void storeStartLsn(Subscription subscription, long lsn) {
    new SubscriptionState(subscription.oid())
        .updateProgress(context.transaction, _ -> new Progress(lsn, lsn, 0, 0, 0, 0, false));
  }

  private void changePublications(
      Subscription old, SubscriptionStatement.ChangePublications statement) {
    SubscriptionOptions options =
        new SubscriptionOptions(statement.options(), Set.of(), "refresh", "copy_data");
    Subscription changed =
        old.withSource(
            new Subscription.Source(
                old.source().connection(),
                changeNames(
                    old.name(),
                    old.source().publications(),
                    statement.change(),
                    statement.publications())));
    // Other publications can have another last transaction before the applied position.
    new SubscriptionState(old.oid())
        .updateProgress(context.transaction, Progress::withoutLastCommit);
    if (options.getBoolean("refresh", true)) {
      refresh(changed, options);
    } else {
      store(changed);
    }
  }

  private static List<String> changeNames(
      String subscriptionName, List<String> oldNames, ListChange change, List<String> names) {
    Set<String> seenNames = new HashSet<>();
    List<String> result = new ArrayList<>(change == ListChange.SET ? List.of() : oldNames);
    for (String name : names) {
      if (!seenNames.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_OBJECT, "publication name \"" + name + "\" used more than once");
      }
      if (change == ListChange.ADD && oldNames.contains(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_OBJECT,
            "publication \"%s\" is already in subscription \"%s\""
                .formatted(name, subscriptionName));
      }
      if (change != ListChange.DROP) {
        result.add(name);
      } else if (!result.remove(name)) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "publication \"%s\" is not in subscription \"%s\"".formatted(name, subscriptionName));
      }
    }
    if (result.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "cannot drop all the publications from a subscription");
    }
    return List.copyOf(result);
  }

  private void refresh(Subscription subscription, SubscriptionOptions options) {
    if (!subscription.enabled()) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "ALTER SUBSCRIPTION ... REFRESH is not allowed for disabled subscriptions")
          .with(
              SqlException.Field.HINT,
              "Enable the subscription, or change its publications WITH (refresh = false).");
    }
    execution.requireNoTransactionBlock("ALTER SUBSCRIPTION ... REFRESH");
    updateTables(subscription, options);
    store(subscription);
  }

  /** Makes the subscribed tables equal to the published ones. */
  private void updateTables(Subscription subscription, SubscriptionOptions options) {
    TableState initial =
        new TableState(options.getBoolean("copy_data", true) ? Phase.INITIAL : Phase.READY, 0);
    List<QualifiedName> names = getHost().listPublishedTables(execution, subscription);
    NameResolver resolver = context.createResolver();
    Set<Integer> newOids =
        names.stream()
            .map(name -> resolver.resolvePlainTable(name).oid())
            .collect(Collectors.toSet());
    SubscriptionState state = new SubscriptionState(subscription.oid());
    state
        .readTables(context.transaction, context.getCatalog())
        .forEach((oldOid, table) -> {
          if (!newOids.remove(oldOid)) {
            state.removeTable(context.transaction, oldOid);
            if (table.phase() == Phase.INITIAL) {
              // If the table returned, its copy would lack the changes in between.
              getHost().stopWorker(subscription.oid());
            }
          }
        });
    if (initial.phase() == Phase.READY && !newOids.isEmpty()) {
      // The new tables can have a later transaction before the applied position.
      state.updateProgress(context.transaction, Progress::withoutLastCommit);
    }
    newOids.forEach(oid -> state.writeTable(context.transaction, oid, initial));
  }

  private void skip(Subscription subscription, SubscriptionStatement.Skip statement) {
    String text = new SubscriptionOptions(statement.options(), Set.of(), "lsn").findText("lsn");
    boolean isNone = text == null || text.equals("none");
    long lsn = text == null || isNone ? 0 : LsnFormat.parseLsn(text);
    new SubscriptionState(subscription.oid())
        .updateProgress(
            context.transaction,
            progress -> {
              if (!isNone && (lsn == 0 || lsn < progress.resumeLsn())) {
                throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "skip WAL location (LSN %s) must be greater than origin LSN %s"
                        .formatted(text, LsnFormat.formatLsn(progress.resumeLsn())));
              }
              return progress.asStopped(lsn);
            });
    store(subscription);
  }

  private void drop(Subscription subscription) {
    String slotName = subscription.options().slotName();
    if (slotName != null) {
      execution.requireNoTransactionBlock("DROP SUBSCRIPTION");
    }
    context.editor.remove(subscription.oid());
    SubscriptionState state = new SubscriptionState(subscription.oid());
    boolean ownsSlot = state.tryClaimSlot(context.transaction, getHost().getClusterId());
    state.discard(context.transaction);
    getHost().stopWorker(subscription.oid());
    if (slotName != null && !ownsSlot) {
      addWarning(
          ("replication slot \"%s\" stays on the publisher, since the cluster from which this one"
                  + " was restored may use it; drop it there if that cluster is gone")
              .formatted(slotName));
    } else if (slotName != null) {
      execution.startUnrepeatableEffect();
      try {
        getHost().dropSlot(execution, subscription);
      } catch (SqlException e) {
        throw e.with(
            SqlException.Field.HINT,
            "To leave the slot alone, use ALTER SUBSCRIPTION ... DISABLE, and then ALTER SUBSCRIPTION ... SET (slot_name = NONE).");
      }
      context.addNotice(
          SqlState.SUCCESSFUL_COMPLETION,
          "dropped replication slot \"" + slotName + "\" on publisher");
    }
  }

  private void store(Subscription subscription) {
    if (subscription.enabled() && subscription.options().slotName() == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "subscription \"" + subscription.name() + "\" cannot be enabled without a slot name");
    }
    context.editor.put(subscription.withNextRevision());
    new SubscriptionState(subscription.oid())
        .updateProgress(context.transaction, progress -> progress.asStopped(progress.skipLsn()));
  }

  private void requireFreeName(String name) {
    if (context.getCatalog().findSubscription(name) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "subscription \"" + name + "\" already exists");
    }
  }

  /** A schema change runs in the newest catalog. */
  private void requireSuperuser(String action) {
    if (!execution.getCurrentRole().superuser()) {
      throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "must be superuser to " + action);
    }
  }

  private void addWarning(String message) {
    execution.sendNotice(new Notice(Notice.Severity.WARNING, SqlState.WARNING, message));
  }

  private SubscriptionHost getHost() {
    return execution.getEnvironment().getSubscriptionHost();
  }
}
