package dev.quorate.server.subscription;

import dev.quorate.sql.ast.TriggerStatement.Enablement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.dml.DeferredTriggers;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.transaction.TableLockMode;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies the row changes and truncations of one stream, each as a statement. */
final class ChangeApplier {
  private final WorkerSession session;
  private final Subscription subscription;
  private final RowPrefetcher prefetcher;
  private final IntPredicate needsChanges;
  private final IntPredicate isRedundant;
  private final Map<Integer, StreamMessage.Relation> relationsById = new HashMap<>();
  private final Map<Integer, Target> targetsById = new HashMap<>();

  private boolean hasLocalEffects;

  /** The local side of a relation in {@link #catalog}. */
  private static final class Target {
    final Catalog catalog;
    final Table table;
    final boolean isTrusted;
    final boolean firesTriggers;

    /** Null until a change is applied, since the table may not be subscribed. */
    @Nullable TableMapping mapping;

    Target(Catalog catalog, Table table, boolean isTrusted) {
      this.catalog = catalog;
      this.table = table;
      this.isTrusted = isTrusted;
      firesTriggers =
          catalog.listSubtree(table).stream()
              .flatMap(member -> catalog.getTriggers(member.oid()).stream())
              .map(Trigger::enablement)
              .anyMatch(mode -> mode == Enablement.REPLICA || mode == Enablement.ALWAYS);
    }
  }

  /**
   * Creates an applier for one stream.
   *
   * @param needsChanges tests whether the table with an OID lacks the current transaction
   * @param isRedundant tests whether the relation with an ID has had that transaction applied, so
   *     that its table may since have been dropped or renamed
   */
  ChangeApplier(
      WorkerSession session,
      Subscription subscription,
      RowPrefetcher prefetcher,
      IntPredicate needsChanges,
      IntPredicate isRedundant) {
    this.isRedundant = isRedundant;
    this.prefetcher = prefetcher;
    this.session = session;
    this.subscription = subscription;
    this.needsChanges = needsChanges;
  }

  void defineRelation(StreamMessage.Relation relation) {
    if (!relation.equals(relationsById.put(relation.id(), relation))) {
      targetsById.remove(relation.id());
    }
  }

  void applyChange(StreamMessage.RowChange change) {
    try {
      session.runStatement(context -> {
        Target target = findTarget(context, change.relationId());
        if (target == null) {
          return;
        }
        context.getTransaction().lockTable(target.table.oid(), TableLockMode.WRITE);
        if (target.isTrusted) {
          writeRow(context, target, change);
        } else {
          session.runAsTableOwner(context, target.table, () -> writeRow(context, target, change));
        }
      });
    } catch (SqlException e) {
      StreamMessage.Relation relation = relationsById.get(change.relationId());
      throw relation == null
          ? e
          : e.addContext(change.getCommand() + " of relation \"" + relation.name() + "\"");
    }
  }

  private void writeRow(ExecutionContext context, Target target, StreamMessage.RowChange change) {
    if (target.mapping == null) {
      target.mapping = new TableMapping(context, getRelation(change.relationId()), target.table);
      prefetcher.setMapping(change.relationId(), target.mapping);
    }
    hasLocalEffects |= target.firesTriggers || target.mapping.hasComputedDefaults();
    target.mapping.applyChange(context, change);
  }

  /** Throws the reason of the refusal if the table needs {@code change}. */
  void refuseChange(StreamMessage.RefusedChange change) {
    if (session.evaluateStatement(context -> findTarget(context, change.relationId()) != null)) {
      throw change.reason();
    }
  }

  /** Returns whether a trigger or a default can have run since the last call. */
  boolean takeLocalEffects() {
    boolean result = hasLocalEffects;
    hasLocalEffects = false;
    return result;
  }

  void applyTruncate(StreamMessage.Truncate truncate) {
    List<Target> targets =
        session.evaluateStatement(context ->
            truncate.relationIds().stream()
                .map(id -> findTarget(context, id))
                .filter(Objects::nonNull)
                .toList());
    Map<Integer, List<Target>> targetsByRole =
        targets.stream()
            .collect(
                Collectors.groupingBy(
                    target -> target.isTrusted ? 0 : target.table.acl().ownerOid()));
    for (List<Target> group : targetsByRole.values()) {
      executeAsOwner(
          group.getFirst(),
          group.stream()
              .map(ChangeApplier::quoteName)
              .collect(
                  Collectors.joining(
                      ", ", "TRUNCATE ", truncate.restartsIdentity() ? " RESTART IDENTITY" : "")),
          group.size() < truncate.relationIds().size()
              || group.stream().anyMatch(target -> target.table.partition() != null));
    }
  }

  /**
   * A restricted operation cannot run TRUNCATE, so this discards the owner's settings itself.
   *
   * @param isPartial whether {@code sql} omits tables, which a foreign key can connect to its own
   */
  private void executeAsOwner(Target target, String sql, boolean isPartial) {
    session.runStatement(context -> {
      context.getSecurity().markAsReplicatedStatement();
      if (isPartial) {
        context.getSecurity().markAsPartialTruncation();
      }
      Role role =
          target.isTrusted
              ? context.getCurrentRole()
              : target.catalog.get(Role.class, target.table.acl().ownerOid());
      SessionSettings settings = context.getSession().getSessionSettings();
      context
          .getSecurity()
          .runAsRole(
              role,
              () -> {
                session.executeSql(context, sql, InputStream.nullInputStream());
                if (!target.isTrusted) {
                  DeferredTriggers.fireAll(context);
                }
                return true;
              });
      context.getSession().setSessionSettings(settings);
    });
  }

  private static String quoteName(Target target) {
    return Identifiers.quote(TableMapping.getName(target.catalog, target.table));
  }

  /** Returns null if no table needs the relation's changes in the current transaction. */
  private @Nullable Target findTarget(ExecutionContext context, int relationId) {
    if (isRedundant.test(relationId)
        && TableMapping.findTable(context.getCatalog(), getRelation(relationId).name()) == null) {
      return null;
    }
    Target target = getTarget(context, relationId);
    return needsChanges.test(target.table.oid()) ? target : null;
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is immutable.
  private Target getTarget(ExecutionContext context, int relationId) {
    Catalog catalog = context.getCatalog();
    Target target = targetsById.get(relationId);
    if (target == null || target.catalog != catalog) {
      Table table = TableMapping.resolveTable(catalog, getRelation(relationId).name());
      target = new Target(catalog, table, WorkerSession.isTrusted(catalog, subscription, table));
      targetsById.put(relationId, target);
    }
    return target;
  }

  private StreamMessage.Relation getRelation(int id) {
    StreamMessage.Relation relation = relationsById.get(id);
    if (relation == null) {
      throw StreamMessage.createViolation("relation " + id + " has not been described");
    }
    return relation;
  }
}
