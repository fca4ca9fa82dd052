package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Constraint.Action;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.dml.AfterEventCodec.Decoder;
import dev.quorate.sql.dml.AfterEventCodec.EncodedEvent;
import dev.quorate.sql.dml.DeferredChecks.ChildRow;
import dev.quorate.sql.dml.DeferredChecks.PendingCheck;
import dev.quorate.sql.dml.ForeignKeyMapping.Reference;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.CastContext;
import dev.quorate.sql.function.Casts;
import dev.quorate.sql.runtime.ActiveStatements;
import dev.quorate.sql.runtime.EndAction;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.ColumnMap;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Enforces one foreign key. A write that may break it leaves a {@link ForeignKeyEvent} for the end
 * of the statement, or a {@link PendingCheck} if the constraint is deferred.
 */
final class ForeignKeyEnforcer {
  /**
   * Past this part of its size limit, a transaction locks existing parents at once, and defers only
   * the checks of missing ones. A check for every row would reduce the size of a load that fits.
   */
  private static final double MAX_DEFERRAL_SIZE_FRACTION = 0.05;

  /** A missing parent takes several times the memory of its check, so only this many are held. */
  private static final int CHECK_BATCH_SIZE = 65_536;

  /** A parent's key that is gone; {@code newParentRow} is null if the row was deleted. */
  private record Removal(
      ForeignKeyEnforcer enforcer, Reference reference, Object @Nullable [] newParentRow)
      implements ForeignKeyEvent {
    @Override
    public void run(ExecutionContext context, ChildFinders finders) {
      context.runAsTrigger(() -> enforcer.applyActions(context, finders, this));
    }

    @Override
    public long estimateBytes() {
      return estimateReferenceBytes()
          + (newParentRow == null ? 0 : Values.estimateRowBytes(newParentRow));
    }

    @Override
    public EncodedEvent encode() {
      return new EncodedEvent(
          enforcer.removalDecoder,
          Arrays.asList(
              enforcer.mapping.encodeReference(reference),
              newParentRow == null
                  ? null
                  : enforcer.mapping.parentLayout.getRowCodec().encode(newParentRow)));
    }
  }

  private record ImmediateCheck(
      ForeignKeyEnforcer enforcer, Reference reference, PendingCheck check)
      implements ForeignKeyEvent {
    @Override
    public void run(ExecutionContext context, ChildFinders finders) {
      for (PendingReference orphaned : enforcer.findMissingParents(context, List.of(check))) {
        enforcer.requireNoChildren(context, finders, orphaned);
      }
    }

    @Override
    public long estimateBytes() {
      return estimateReferenceBytes() + DeferredChecks.estimateBytes(check);
    }

    @Override
    public EncodedEvent encode() {
      ChildRow row = check.childRow();
      return new EncodedEvent(
          enforcer.immediateCheckDecoder,
          Arrays.asList(
              enforcer.mapping.encodeReference(reference),
              check.isFromChild() ? new byte[0] : null,
              row == null ? null : row.key(),
              row == null ? null : row.previousKey()));
    }
  }

  /**
   * A child whose parent existed when it was written. A later write of the child ends the check.
   */
  private record RepeatedCheck(
      ForeignKeyEnforcer enforcer, Reference reference, byte[] childKey, byte[] childValue)
      implements ForeignKeyEvent {
    @Override
    public void run(ExecutionContext context, ChildFinders finders) {
      Transaction transaction = context.getTransaction();
      if (transaction.isWrittenByStatement(reference.key())
          && !enforcer.lockParent(context, reference)
          && Arrays.equals(
              childValue, transaction.getForUpdate(childKey, LockMode.UPDATE, ColumnMasks.ALL))) {
        throw enforcer.mapping.createMissingParentError(context, reference);
      }
    }

    @Override
    public long estimateBytes() {
      return estimateReferenceBytes() + childKey.length + childValue.length;
    }

    @Override
    public EncodedEvent encode() {
      return new EncodedEvent(
          enforcer.repeatedCheckDecoder,
          Arrays.asList(enforcer.mapping.encodeReference(reference), childKey, childValue));
    }
  }

  final ForeignKeyMapping mapping;
  private final EndAction<PendingCheck> checkAction = this::runOrDeferChecks;
  private final Decoder removalDecoder = this::decodeRemoval;
  private final Decoder immediateCheckDecoder = this::decodeImmediateCheck;
  private final Decoder repeatedCheckDecoder = this::decodeRepeatedCheck;

  // Compiled on first use, because foreign keys may form cycles.
  private final Map<Boolean, RowUpdater> childUpdaters = new ConcurrentHashMap<>();
  private volatile @Nullable RowDeleter childDeleter;
  private final Map<Boolean, StatementTriggers> childTriggers = new ConcurrentHashMap<>();

  /** Maps the referenced table to its partition whose rows {@link #checkReferencedRow} gets. */
  private final ColumnMap writtenColumns;

  /** Null until it is needed. Without such triggers, the order of deferred checks has no effect. */
  private volatile @Nullable Boolean hasDeferrableTriggers;

  /** Null unless this is a result of {@link #getCurrent}, which compiles its actions there. */
  private @Nullable Catalog boundCatalog;

  /** The last result of {@link #getCurrent}. */
  private volatile @Nullable ForeignKeyEnforcer successor;

  ForeignKeyEnforcer(Catalog catalog, Table child, Constraint.ForeignKey constraint) {
    this(catalog, child, constraint, ColumnMap.IDENTITY);
  }

  ForeignKeyEnforcer(
      Catalog catalog, Table child, Constraint.ForeignKey constraint, ColumnMap writtenColumns) {
    this.writtenColumns = writtenColumns;
    mapping = new ForeignKeyMapping(catalog, child, constraint);
  }

  static ForeignKeyEnforcer forReferencedTable(
      Catalog catalog, Table table, Catalog.Referrer referrer) {
    Constraint.ForeignKey key = referrer.foreignKey();
    return new ForeignKeyEnforcer(
        catalog, referrer.table(), key, mapReferencedColumns(catalog, table, key));
  }

  /** Maps the table that {@code key} references to {@code table}, which has some of its rows. */
  static ColumnMap mapReferencedColumns(Catalog catalog, Table table, Constraint.ForeignKey key) {
    return key.referencedTableOid() == table.oid()
        ? ColumnMap.IDENTITY
        : ColumnMap.of(catalog.get(Table.class, key.referencedTableOid()), table);
  }

  private ExecutionContext getCompilationContext(ExecutionContext context) {
    return boundCatalog == null ? context : context.withCatalog(boundCatalog);
  }

  /** Returns an enforcer that also has the partitions that the statement's routines have added. */
  private ForeignKeyEnforcer getCurrent(ExecutionContext context) {
    if (!context.hasObsoleteCatalog()) {
      return this;
    }
    Catalog catalog = context.withCurrentCatalog().getCatalog();
    ForeignKeyEnforcer current = catalog.equals(boundCatalog) ? this : successor;
    if (current == null || !catalog.equals(current.boundCatalog)) {
      current = new ForeignKeyEnforcer(catalog, mapping.child, mapping.constraint, writtenColumns);
      current.boundCatalog = catalog;
      successor = current;
    }
    return current;
  }

  private Removal decodeRemoval(byte[][] fields) {
    return new Removal(
        this,
        mapping.decodeReference(fields[0]),
        fields[1] == null ? null : mapping.parentLayout.getRowCodec().decode(fields[1]));
  }

  private ImmediateCheck decodeImmediateCheck(byte[][] fields) {
    Reference reference = mapping.decodeReference(fields[0]);
    ChildRow row = fields[2] == null ? null : new ChildRow(fields[2], fields[3]);
    return new ImmediateCheck(
        this, reference, new PendingCheck(reference.values(), fields[1] != null, row));
  }

  private RepeatedCheck decodeRepeatedCheck(byte[][] fields) {
    return new RepeatedCheck(this, mapping.decodeReference(fields[0]), fields[1], fields[2]);
  }

  /** Returns the referenced columns of the rows that {@link #checkReferencedRow} gets. */
  List<Integer> getReferencedPositions() {
    return mapping.constraint.referencedColumns().stream()
        .map(writtenColumns::toPartitionPosition)
        .toList();
  }

  void checkReferencingRow(ExecutionContext context, StoredRow child) {
    if (!context.getSecurity().enforcesForeignKeys()) {
      return;
    }
    Reference reference = mapping.fromChildRow(context, child.row());
    if (reference == null) {
      mapping.checkNulls(context, child.row());
      return;
    }
    // A deferred check locks the parent row when it runs. Until then, the table lock keeps the
    // definition of the parent, which the values of the check depend on.
    boolean isDeferred =
        DeferredChecks.isDeferred(context.getSession(), mapping.child, mapping.constraint);
    boolean hasSpareMemory =
        isDeferred && context.getTransaction().getUsedSizeFraction() < MAX_DEFERRAL_SIZE_FRACTION;
    boolean waitsForCommit = hasSpareMemory && context.getSession().isInTransactionBlock();
    if (waitsForCommit) {
      context.getTransaction().lockTable(mapping.parent.oid(), TableLockMode.WRITE);
    }
    if (waitsForCommit || !lockParent(context, reference)) {
      ChildRow row = mapping.constraint.validated() ? null : new ChildRow(child.key(), null);
      ChildVersions.Version version =
          hasSpareMemory && hasDeferrableTriggers(context)
              ? DeferredChecks.trackChild(context.getSession(), child.key())
              : null;
      addCheck(context, reference, new PendingCheck(reference.values(), true, row, 0, version));
    } else if (context.repeatsParentChecks() && !isDeferred) {
      context
          .getAfterEvents()
          .addEndAction(
              ForeignKeyEvent.QUEUE,
              new RepeatedCheck(this, reference, child.key(), child.value()));
    }
  }

  private boolean hasDeferrableTriggers(ExecutionContext context) {
    Boolean result = hasDeferrableTriggers;
    if (result == null) {
      result = context.getCatalog().list(Trigger.class).stream().anyMatch(Trigger::isDeferrable);
      hasDeferrableTriggers = result;
    }
    return result;
  }

  /** {@code isRewrite} tells that the statement had already written the row. */
  void checkUpdatedReferencingRow(
      ExecutionContext context, StoredRow before, StoredRow after, boolean isRewrite) {
    Reference reference = mapping.fromChildRow(context, after.row());
    if (!mapping.isSameReference(mapping.fromChildRow(context, before.row()), reference)) {
      checkReferencingRow(context, after);
    } else if (reference != null
        && !mapping.constraint.validated()
        && !Arrays.equals(before.key(), after.key())) {
      // An immediate check of the first write may be queued, and will not find the row.
      ChildRow row = new ChildRow(after.key(), isRewrite ? null : before.key());
      addCheck(context, reference, new PendingCheck(reference.values(), true, row));
    }
  }

  /** Handles an update of a parent row, or its deletion if {@code after} is null. */
  void checkReferencedRow(ExecutionContext context, Object[] before, Object @Nullable [] after) {
    Object[] oldRow = writtenColumns.toParentRow(before);
    Object[] newRow = after == null ? null : writtenColumns.toParentRow(after);
    Reference reference = mapping.fromParentRow(oldRow);
    if (reference == null
        || !context.getSecurity().enforcesForeignKeys()
        || (newRow != null
            && mapping
                .parentLayout
                .getRowCodec()
                .hasIdenticalColumns(oldRow, newRow, mapping.parentPositions))) {
      return;
    }
    if (getAction(newRow) == Action.NO_ACTION) {
      addCheck(context, reference, new PendingCheck(reference.values(), false));
    } else {
      context
          .getAfterEvents()
          .addEndAction(ForeignKeyEvent.QUEUE, new Removal(this, reference, newRow));
    }
  }

  /** Throws 23503 if one of {@code checks} has children and no parent. */
  void runChecks(ExecutionContext context, List<PendingCheck> checks) {
    // The check of a moved row depends on that of its previous key.
    int batchSize =
        checks.stream().anyMatch(PendingCheck::isMove) ? checks.size() : CHECK_BATCH_SIZE;
    for (int start = 0; start < checks.size(); start += batchSize) {
      runCheckBatch(context, checks.subList(start, Math.min(start + batchSize, checks.size())));
    }
  }

  private void runCheckBatch(ExecutionContext context, List<PendingCheck> checks) {
    Collection<PendingReference> missingParents = findMissingParents(context, checks);
    try (ChildFinders finders = new ChildFinders(context)) {
      missingParents.forEach(
          parent -> finders.getFinder(mapping).expectReference(parent.reference));
      missingParents.forEach(parent -> requireNoChildren(context, finders, parent));
    }
  }

  private Collection<PendingReference> findMissingParents(
      ExecutionContext context, List<PendingCheck> checks) {
    Map<Key, PendingReference> orphaned = new LinkedHashMap<>();
    for (PendingCheck check : checks) {
      Reference reference = mapping.fromValues(check.values());
      Key key = new Key(reference.key());
      if (orphaned.containsKey(key) || (!check.isMove() && !lockParent(context, reference))) {
        orphaned
            .computeIfAbsent(key, _ -> new PendingReference(reference, check.isFromChild()))
            .addCheck(check, mapping.child.storageId());
      }
    }
    return orphaned.values();
  }

  private void requireNoChildren(
      ExecutionContext context, ChildFinders finders, PendingReference parent) {
    finders
        .getFinder(mapping)
        .lockChildren(
            parent.reference,
            LockMode.KEY_SHARE,
            parent::coversChild,
            (_, _) -> {
              throw parent.isFromChild
                  ? mapping.createMissingParentError(context, parent.reference)
                  : mapping.createStillReferencedError(context, parent.reference);
            });
  }

  private void addCheck(ExecutionContext context, Reference reference, PendingCheck check) {
    if (DeferredChecks.isDeferred(context.getSession(), mapping.child, mapping.constraint)) {
      context.getTransaction().reserveMemory(DeferredChecks.estimateBytes(check));
      context
          .getAfterEvents()
          .addFinalAction(
              checkAction, check.withPosition(DeferredTriggers.getPosition(context.getSession())));
    } else {
      context
          .getAfterEvents()
          .addEndAction(ForeignKeyEvent.QUEUE, new ImmediateCheck(this, reference, check));
    }
  }

  private void runOrDeferChecks(ExecutionContext context, List<PendingCheck> checks) {
    if (DeferredChecks.tryDefer(context, mapping.child, mapping.constraint, checks)) {
      context.getTransaction().invalidateAccessLog();
    } else {
      runChecks(context, checks);
    }
  }

  private void applyActions(ExecutionContext context, ChildFinders finders, Removal removal) {
    checkOwnerPrivilege(context.withCurrentCatalog().getCatalog(), removal.newParentRow());
    Action action = getAction(removal.newParentRow());
    LockMode mode =
        action == Action.CASCADE && removal.newParentRow() == null
            ? LockMode.EXCLUSIVE
            : action == Action.RESTRICT ? LockMode.KEY_SHARE : LockMode.UPDATE;
    StatementTriggers triggers =
        action == Action.RESTRICT
            ? null
            : getCurrent(context)
                .getChildTriggers(
                    context, removal.newParentRow() == null && action == Action.CASCADE);
    if (triggers != null && !triggers.isEmpty()) {
      context
          .getSecurity()
          .runAsOwner(mapping.child, () -> finders.runUserCode(() -> triggers.fireBefore(context)));
    }
    finders
        .getFinder(mapping)
        .lockChildren(
            removal.reference(),
            mode,
            _ -> true,
            (key, value) -> {
              if (action == Action.RESTRICT) {
                throw mapping.createStillReferencedError(context, removal.reference());
              }
              context
                  .getSecurity()
                  .runAsOwner(
                      mapping.child, () -> applyAction(context, finders, removal, key, value));
            });
    if (triggers != null) {
      triggers.queueAfter(context);
    }
  }

  private StatementTriggers getChildTriggers(ExecutionContext execution, boolean deletesChild) {
    return childTriggers.computeIfAbsent(
        deletesChild,
        _ -> {
          ExecutionContext context = getCompilationContext(execution);
          Table table = mapping.findDeclaringTable(context.getCatalog());
          BitSet columns = new BitSet();
          mapping
              .constraint
              .columns()
              .forEach(position ->
                  columns.set(table.resolveColumn(mapping.child.columns().get(position).name())));
          return new StatementTriggers(
              context,
              table,
              List.of(deletesChild ? TriggerStatement.Event.DELETE : TriggerStatement.Event.UPDATE),
              columns);
        });
  }

  private void applyAction(
      ExecutionContext context,
      ChildFinders finders,
      Removal removal,
      byte[] childKey,
      byte[] childValue) {
    Object[] newParentRow = removal.newParentRow();
    Action action = getAction(newParentRow);
    if (action == Action.CASCADE && newParentRow == null) {
      RowDeleter deleter = getCurrent(context).getChildDeleter(context);
      if (deleter.delete(context, childKey, childValue)) {
        finders.recordWrite(mapping.child, childKey, childValue, null);
      }
      if (deleter.hasBeforeTriggers()) {
        finders.clearCaches();
      }
      return;
    }
    Object[] frame =
        action == Action.CASCADE && newParentRow != null
            ? castToChild(context, newParentRow)
            : new Object[0];
    ForeignKeyEnforcer current = getCurrent(context);
    RowUpdater updater =
        current.childUpdaters.computeIfAbsent(
            newParentRow == null,
            isDeletion -> current.createChildUpdater(context, action, isDeletion));
    // A cascade keeps a child with its parent, but a default or another key can name one that is
    // removed next.
    context.setRepeatsParentChecks(action == Action.SET_DEFAULT || updater.checksSeveralParents());
    StoredRow result =
        current.updateChild(context, () -> updater.update(context, childKey, childValue, frame));
    if (result == null || updater.hasBeforeTriggers()) {
      // The triggers may have written other children.
      finders.clearCaches();
      if (result == null) {
        return;
      }
    }
    if (KeySpace.getId(result.key()) != mapping.child.storageId()) {
      // The row has moved to another partition, so it has another reference.
      finders.clearCaches();
      return;
    }
    finders.recordWrite(mapping.child, childKey, childValue, result);
    if (mapping.isSameReference(removal.reference(), mapping.fromChildRow(context, result.row()))) {
      // A default, a rounded value or a generated one can equal the key that was removed.
      // As in PostgreSQL, the check of a default is neither queued nor deferred.
      if (action == Action.SET_DEFAULT && !lockParent(context, removal.reference())) {
        throw mapping.createStillReferencedError(context, removal.reference());
      }
      addCheck(context, removal.reference(), new PendingCheck(removal.reference().values(), false));
    }
  }

  /**
   * Runs {@code update}, whose triggers must not add a partition to which it could move the row.
   */
  private @Nullable StoredRow updateChild(
      ExecutionContext context, Supplier<@Nullable StoredRow> update) {
    if (mapping.child.partition() == null) {
      return update.get();
    }
    ActiveStatements statements = context.getSession().getActiveStatements();
    statements.enter(
        Set.of(mapping.findDeclaringTable(getCompilationContext(context).getCatalog()).oid()),
        true);
    try {
      return update.get();
    } finally {
      statements.leave();
    }
  }

  /** An action runs with the privileges of the child's owner, so it cannot bypass a REVOKE. */
  private void checkOwnerPrivilege(Catalog catalog, Object @Nullable [] newParentRow) {
    Acl acl = mapping.child.acl();
    Action action = getAction(newParentRow);
    if (acl.revokedFromOwner().isEmpty() || action == Action.RESTRICT) {
      return;
    }
    Privilege privilege =
        action == Action.CASCADE && newParentRow == null ? Privilege.DELETE : Privilege.UPDATE;
    if (!catalog.hasPrivilege(catalog.get(Role.class, acl.ownerOid()), acl, privilege)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table " + mapping.child.name());
    }
  }

  private Action getAction(Object @Nullable [] newParentRow) {
    return newParentRow == null ? mapping.constraint.onDelete() : mapping.constraint.onUpdate();
  }

  /** Returns whether the parent has {@code reference}, which no one can then remove. */
  private boolean lockParent(ExecutionContext context, Reference reference) {
    if (mapping.parent.isPartitioned() && context.hasObsoleteCatalog()) {
      ForeignKeyEnforcer current = getCurrent(context);
      return current.lockParent(
          context.getTransaction(), current.mapping.fromValues(reference.values()));
    }
    return lockParent(context.getTransaction(), reference);
  }

  private boolean lockParent(Transaction transaction, Reference reference) {
    TableLayout layout = mapping.lockParentStorage(transaction, reference);
    if (mapping.referencesRowKey) {
      return lockKey(transaction, reference.key()) != null;
    }
    // The row is locked before its index entry, in the order of the parent's writers.
    byte[] expectedLocator = transaction.getWithoutValidation(reference.key());
    if (expectedLocator != null) {
      lockKey(transaction, layout.toRowKey(expectedLocator));
    }
    byte[] locator = lockKey(transaction, reference.key());
    if (locator != null && !Arrays.equals(locator, expectedLocator)) {
      lockKey(transaction, layout.toRowKey(locator));
    }
    return locator != null;
  }

  private static byte @Nullable [] lockKey(Transaction transaction, byte[] key) {
    return transaction.lockIfPresent(key, LockMode.KEY_SHARE);
  }

  private RowDeleter getChildDeleter(ExecutionContext execution) {
    RowDeleter deleter = childDeleter;
    if (deleter == null) {
      ExecutionContext context = getCompilationContext(execution);
      // The table that declares an inherited key has the transition tables.
      deleter =
          TableWriter.forDelete(
              TableExpressions.forLeaf(
                  context, mapping.child, mapping.findDeclaringTable(context.getCatalog())));
      childDeleter = deleter;
    }
    return deleter;
  }

  /** For CASCADE, the updater's frame is the result of {@link #castToChild}. */
  private RowUpdater createChildUpdater(
      ExecutionContext execution, Action action, boolean isDeletion) {
    ExecutionContext context = getCompilationContext(execution);
    List<Integer> listedPositions = isDeletion ? mapping.constraint.onDeleteColumns() : null;
    // The table that declares an inherited key can move the row to another of its partitions.
    Table table = mapping.findDeclaringTable(context.getCatalog());
    TableExpressions expressions =
        new TableExpressions(context, table).setLeafCatalog(boundCatalog);
    SortedMap<Integer, Scalar> assignments = new TreeMap<>();
    for (int index = 0; index < mapping.childPositions.length; index++) {
      if (listedPositions != null && !listedPositions.contains(mapping.childPositions[index])) {
        continue;
      }
      int position =
          table.resolveColumn(mapping.child.columns().get(mapping.childPositions[index]).name());
      DataType type = table.columns().get(position).type();
      assignments.put(
          position,
          switch (action) {
            case CASCADE -> new Slot(index, type, "");
            case SET_DEFAULT -> expressions.compileDefault(position);
            default ->
                type.isDomain()
                    ? Constructs.createDomainCheck(new Constant(type.getBaseType(), null), type)
                    : new Constant(type, null);
          });
    }
    return TableWriter.forUpdate(expressions, assignments, Slot.NO_INDEX);
  }

  private Object[] castToChild(ExecutionContext context, Object[] parentRow) {
    Object[] values = new Object[mapping.parentPositions.length];
    for (int index = 0; index < values.length; index++) {
      Object value = parentRow[mapping.parentPositions[index]];
      DataType source = mapping.parent.columns().get(mapping.parentPositions[index]).type();
      DataType target = mapping.child.columns().get(mapping.childPositions[index]).type();
      values[index] =
          value == null
              ? target.checkDomain(null, context)
              : Casts.resolve(source, target, CastContext.ASSIGNMENT)
                  .function()
                  .call(context, value);
    }
    return values;
  }
}
