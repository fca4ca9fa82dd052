package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.IndexState;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.IndexTokens;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.codec.TokenCollector;
import dev.quorate.sql.dml.DeferredChecks.PendingCheck;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.EndAction;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the keys of one index, and writes the entries of a secondary one. */
public final class IndexWriter {
  private static final int MAX_KEY_BYTES = 32 << 10;
  private static final int CHECK_INTERVAL_TOKENS = 1024;
  private static final long[] NO_TOKENS = {};

  /**
   * The key of an entry.
   *
   * @param isUnique whether another row with the same index values would have the same key
   */
  public record Entry(byte[] key, boolean isUnique) {}

  private final Table table;
  private final Index index;
  private final KeyCodec codec;
  private final List<Scalar> parts = new ArrayList<>();
  private final @Nullable Scalar predicate;
  private final EndAction<Object[]> deferredCheck = this::checkOrDeferDuplicates;
  private final EndAction<Object[]> immediateCheck =
      EndAction.createSpilling(this::checkUnreservedDuplicates, this::createRowCodec);

  /** Null if the index is {@link IndexState#TRUSTED}. */
  private final @Nullable UntrustedIndex untrusted;

  /**
   * Null unless the index is untrusted, invalid or calls a routine, in which case its entries may
   * be stale.
   */
  private final @Nullable UntrustedIndex duplicateFinder;

  private final boolean hasOtherTimeZoneRules;

  /** Null unless the index is that of an exclusion constraint. */
  private final @Nullable ExclusionCheck exclusion;

  public IndexWriter(TableExpressions expressions, Index index) {
    this.table = expressions.getTable();
    this.index = index;
    codec = TableLayout.createKeyCodec(index);
    for (Index.Key key : index.keys()) {
      parts.add(
          key.expression() == null
              ? new Slot(key.position(), key.type(), key.name())
              : expressions.compileIndexKey(Parser.parseExpression(key.expression())));
    }
    predicate =
        index.predicate() == null
            ? null
            : expressions.compileIndexPredicate(Parser.parseExpression(index.predicate()));
    hasOtherTimeZoneRules = expressions.getCatalog().hasOtherTimeZoneRules(index);
    IndexState state = expressions.getCatalog().getIndexState(index);
    untrusted = state == IndexState.TRUSTED ? null : new UntrustedIndex(this, table, state);
    duplicateFinder =
        untrusted != null || (index.valid() && !index.callsRoutine())
            ? untrusted
            : new UntrustedIndex(this, table, state);
    exclusion = index.isExclusion() ? new ExclusionCheck(expressions, this) : null;
  }

  @Nullable ExclusionCheck getExclusion() {
    return exclusion;
  }

  /**
   * Throws 23P01 if {@code row} conflicts with another one in an index that has just been built.
   */
  public void checkBuiltExclusion(ExecutionContext context, Object[] row) {
    Objects.requireNonNull(exclusion).checkBuiltRow(context, row);
  }

  /**
   * Returns the locator of the row that has the unique {@code key}, or locks the key and returns
   * null. The key's entry has {@code entryLocator}, and no lock is taken unless that is stale.
   */
  byte @Nullable [] confirmDuplicate(
      ExecutionContext context, byte[] key, byte[] entryLocator, byte[] ownLocator) {
    return duplicateFinder == null
            || (!Arrays.equals(entryLocator, ownLocator)
                && duplicateFinder.hasKey(context, entryLocator, key))
        ? entryLocator
        : duplicateFinder.findDuplicate(context, key, ownLocator);
  }

  /**
   * Waits for the writer of the row at {@code locator}, which has the unique {@code key} and may
   * yet lose it. Returns the locator that the key has afterwards, or locks the key and returns
   * null.
   */
  byte @Nullable [] awaitDuplicate(Transaction transaction, byte[] key, byte[] locator) {
    byte[] rowPrefix = KeySpace.DATA.getPrefix(table.storageId());
    byte[] duplicate = locator;
    while (duplicate != null
        && transaction.awaitWriter(TableLayout.concatenate(rowPrefix, duplicate))) {
      duplicate = transaction.lockIfAbsent(key);
    }
    return duplicate;
  }

  /** Returns whether each unique entry has a row with its key, and each such row an entry. */
  boolean hasExactEntries() {
    return duplicateFinder == null && exclusion == null;
  }

  @Nullable UntrustedIndex getUntrusted() {
    return untrusted;
  }

  /** Does the scan that the first writer of an untrusted unique index would have to wait for. */
  public void findUnindexedRows(ExecutionContext context) {
    if (untrusted != null) {
      var _ = untrusted.getUnindexedRows(context);
    }
  }

  public boolean isImmutable() {
    return parts.stream().allMatch(Scalars::isDeclaredImmutable)
        && (predicate == null || Scalars.isDeclaredImmutable(predicate));
  }

  /** Returns whether helper threads may compute the entries. */
  public boolean isParallelSafe() {
    return Stream.concat(parts.stream(), Stream.ofNullable(predicate))
        .allMatch(part -> Scalars.isImmutable(part) && !Scalars.callsUserRoutine(part));
  }

  public Index getIndex() {
    return index;
  }

  List<Scalar> getParts() {
    return parts;
  }

  @Nullable Scalar getPredicate() {
    return predicate;
  }

  /** Returns the positions of the columns that the keys and the predicate read. */
  public BitSet getColumns() {
    BitSet columns = Scalars.getSlots(parts);
    if (predicate != null) {
      predicate.collectSlots(columns);
    }
    return columns;
  }

  /** Returns whether the index has {@code row}, which a partial one may not. */
  boolean coversRow(ExecutionContext context, Object[] row) {
    if (hasOtherTimeZoneRules) {
      throw TimeZoneGuard.createError(context, index);
    }
    return predicate == null || predicate.test(row, context.forStoredExpressions());
  }

  /** Returns the entries of {@code row} in an index of any kind. */
  public List<Entry> computeEntries(ExecutionContext context, Object[] row, byte[] locator) {
    if (!index.isInverted()) {
      Entry entry = computeEntry(context, row, locator);
      return entry == null ? List.of() : List.of(entry);
    }
    long[] tokens = computeTokens(context, row);
    // A row can have millions of entries, so each is encoded when it is read.
    return new AbstractList<>() {
      @Override
      public Entry get(int number) {
        return new Entry(encodeToken(tokens[number], locator), false);
      }

      @Override
      public int size() {
        return tokens.length;
      }
    };
  }

  /** Returns the distinct tokens of {@code row} in an inverted index, in ascending order. */
  private long[] computeTokens(ExecutionContext context, Object[] row) {
    if (!coversRow(context, row)) {
      return NO_TOKENS;
    }
    Object[] values = computeValues(context, row);
    TokenCollector collector = new TokenCollector();
    for (int number = 0; number < values.length; number++) {
      new IndexTokens(number, parts.get(number).type())
          .addStoredTokens(
              values[number],
              Objects.requireNonNull(index.method()).indexesJsonKeys(number),
              collector);
    }
    long[] tokens = collector.toSortedArray();
    context.chargeWork(tokens.length);
    return tokens;
  }

  /** Is {@link #computeStoredEntry} for the tokens of an inverted index. */
  private long[] computeStoredTokens(ExecutionContext context, Object[] row) {
    try {
      return computeTokens(context, row);
    } catch (SqlException e) {
      handleStoredRowError(e, _ -> {});
      return NO_TOKENS;
    }
  }

  private byte[] encodeToken(long token, byte[] locator) {
    return TableLayout.concatenate(codec.encode(new Object[] {token}), locator);
  }

  /**
   * Returns the entry of {@code row} in an ordered index, or null if it is outside a partial one.
   */
  @Nullable Entry computeEntry(ExecutionContext context, Object[] row, byte[] locator) {
    if (!coversRow(context, row)) {
      return null;
    }
    Object[] values = computeValues(context, row);
    byte[] key = checkLength(codec.encode(values));
    boolean isUnique = index.isUnique() && isConstrained(values);
    return new Entry(isUnique ? key : TableLayout.concatenate(key, locator), isUnique);
  }

  /** Returns whether uniqueness applies to {@code row}, which it does not with a distinct NULL. */
  public boolean isConstrained(ExecutionContext context, Object[] row) {
    return isConstrained(computeValues(context, row));
  }

  /** The session that deletes an entry must compute the key that another one inserted. */
  Object[] computeValues(ExecutionContext context, Object[] row) {
    return Scalars.evaluateAll(parts, row, context.forStoredExpressions());
  }

  private boolean isConstrained(Object[] values) {
    return index.kind() != Index.Kind.UNIQUE || !Arrays.asList(values).contains(null);
  }

  /**
   * Throws 23505 if the index values of one of {@code rows} have two entries in a deferrable index.
   * The lock on the entries' common prefix orders the transactions that check one value.
   */
  void checkDuplicates(ExecutionContext context, List<Object[]> rows) {
    if (exclusion != null) {
      exclusion.checkIndexedRows(context, rows);
      return;
    }
    Transaction transaction = context.getTransaction();
    List<byte[]> prefixes =
        rows.stream().map(row -> codec.encode(computeValues(context, row))).toList();
    // This waits for the writers of duplicates, whose own deferred checks may need the prefixes.
    requireSingleEntries(context, rows, prefixes);
    for (byte[] prefix : prefixes) {
      transaction.getForUpdate(prefix, LockMode.UPDATE, ColumnMasks.NONE);
    }
    requireSingleEntries(context, rows, prefixes);
    for (byte[] prefix : prefixes) {
      transaction.recordConstraintScan(prefix, KeyCodec.getSuccessor(prefix));
    }
  }

  private void requireSingleEntries(
      ExecutionContext context, List<Object[]> rows, List<byte[]> prefixes) {
    Transaction transaction = context.getTransaction();
    transaction.refreshSerializableSnapshot();
    transaction.exposeWrites();
    for (int number = 0; number < rows.size(); number++) {
      if (hasTwoEntries(transaction, prefixes.get(number))) {
        throw createViolation(context, rows.get(number));
      }
    }
  }

  private static boolean hasTwoEntries(Transaction transaction, byte[] prefix) {
    int entryCount = 0;
    try (KeyCursor cursor = transaction.scanForConstraint(prefix, KeyCodec.getSuccessor(prefix))) {
      while (entryCount < 2 && cursor.next()) {
        // This waits for a transaction that is deleting the entry.
        if (transaction.getForUpdate(cursor.getKey(), LockMode.KEY_SHARE, ColumnMasks.NONE)
            != null) {
          entryCount++;
        }
      }
    }
    return entryCount == 2;
  }

  /** Throws 23505 if {@code row} has a duplicate, or queues the check of a deferred constraint. */
  public void checkOrDeferDuplicate(ExecutionContext context, Object[] row) {
    context.getTransaction().invalidateAccessLog();
    checkUnreservedDuplicates(context, List.<Object[]>of(row));
  }

  /** Returns whether the check of {@code rows} is deferred. */
  private boolean checkOrDeferDuplicates(ExecutionContext context, List<Object[]> rows) {
    if (DeferredChecks.toleratesTransientDuplicates(context.getSession())) {
      deferDuplicates(context, rows);
      return false;
    }
    long position = DeferredTriggers.getPosition(context.getSession());
    List<PendingCheck> checks =
        rows.stream().map(row -> new PendingCheck(row, false, null, position)).toList();
    if (DeferredChecks.tryDefer(context, table, getConstraint(), checks)) {
      return true;
    }
    checkDuplicates(context, rows);
    return false;
  }

  private void deferDuplicates(ExecutionContext context, List<Object[]> rows) {
    try {
      checkDuplicates(context, rows);
    } catch (SqlException e) {
      if (e.getState() != SqlState.UNIQUE_VIOLATION
          && e.getState() != SqlState.EXCLUSION_VIOLATION) {
        throw e;
      }
      rows.forEach(row -> DeferredChecks.deferDuplicate(context, table, getConstraint(), row));
    }
  }

  /** SET CONSTRAINTS in a routine can have deferred the check since {@code rows} were written. */
  private void checkUnreservedDuplicates(ExecutionContext context, List<Object[]> rows) {
    if (checkOrDeferDuplicates(context, rows)) {
      context
          .getTransaction()
          .reserveMemory(rows.stream().mapToLong(DeferredChecks::estimateBytes).sum());
    }
  }

  private void queueDuplicateCheck(ExecutionContext context, Object[] row) {
    SessionState session = context.getSession();
    if (session.isInTransactionBlock()
        && DeferredChecks.isDeferred(session, table, getConstraint())
        && !DeferredChecks.toleratesTransientDuplicates(session)) {
      context.getTransaction().reserveMemory(DeferredChecks.estimateBytes(row));
      context.getAfterEvents().addFinalAction(deferredCheck, row);
    } else {
      context.getAfterEvents().addFinalAction(immediateCheck, row);
    }
  }

  private Constraint getConstraint() {
    return Objects.requireNonNull(table.findConstraintOf(index));
  }

  private TableRowCodec createRowCodec() {
    return new TableRowCodec(() -> table);
  }

  /**
   * Returns the entry of a stored {@code row}, or null if it has none. A row whose entry cannot be
   * computed can precede an invalid index, or come from an earlier release. It has no entry, and
   * {@code errorHandler} gets the reason.
   */
  @Nullable Entry computeStoredEntry(
      ExecutionContext context, Object[] row, byte[] locator, Consumer<SqlException> errorHandler) {
    try {
      return computeEntry(context, row, locator);
    } catch (SqlException e) {
      handleStoredRowError(e, errorHandler);
      return null;
    }
  }

  /** Is {@link #computeStoredEntry} for an index of any kind. */
  public List<Entry> computeStoredEntries(
      ExecutionContext context, Object[] row, byte[] locator, Consumer<SqlException> errorHandler) {
    try {
      return computeEntries(context, row, locator);
    } catch (SqlException e) {
      handleStoredRowError(e, errorHandler);
      return List.of();
    }
  }

  private void handleStoredRowError(SqlException error, Consumer<SqlException> errorHandler) {
    if ((untrusted == null && index.valid()) || !error.getState().isCausedByValue()) {
      throw error;
    }
    errorHandler.accept(error);
  }

  /** Returns {@code key}, or throws 54000 if it is too long. */
  byte[] checkLength(byte[] key) {
    if (key.length > MAX_KEY_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "index row size "
              + key.length
              + " exceeds maximum "
              + MAX_KEY_BYTES
              + " for index \""
              + index.name()
              + "\"");
    }
    return key;
  }

  void insert(ExecutionContext context, Object[] row, byte[] locator) {
    if (index.isInverted()) {
      insertTokens(context, computeTokens(context, row), NO_TOKENS, locator);
      return;
    }
    Entry entry = computeEntry(context, row, locator);
    if (entry != null) {
      insertEntry(context, entry, row, locator);
    }
  }

  void update(
      ExecutionContext context,
      Object[] oldRow,
      byte[] oldLocator,
      Object[] newRow,
      byte[] newLocator) {
    if (index.isInverted()) {
      long[] oldTokens = computeStoredTokens(context, oldRow);
      long[] newTokens = computeTokens(context, newRow);
      // A key ends with the locator, so a row that has moved keeps no entry.
      boolean hasMoved = !Arrays.equals(oldLocator, newLocator);
      insertTokens(context, newTokens, hasMoved ? NO_TOKENS : oldTokens, newLocator);
      deleteTokens(context, oldTokens, hasMoved ? NO_TOKENS : newTokens, oldLocator);
      return;
    }
    Entry oldEntry = computeStoredEntry(context, oldRow, oldLocator, _ -> {});
    Entry newEntry = computeEntry(context, newRow, newLocator);
    if (oldEntry != null
        && newEntry != null
        && Arrays.equals(oldEntry.key(), newEntry.key())
        && Arrays.equals(oldLocator, newLocator)) {
      return;
    }
    if (oldEntry != null) {
      deleteEntry(context.getTransaction(), oldEntry, oldLocator);
    }
    if (newEntry != null) {
      insertEntry(context, newEntry, newRow, newLocator);
    }
  }

  private void insertTokens(
      ExecutionContext context, long[] tokens, long[] keptTokens, byte[] locator) {
    visitKeys(
        context,
        tokens,
        keptTokens,
        locator,
        key -> context.getTransaction().put(key, locator, ColumnMasks.ALL));
  }

  private void deleteTokens(
      ExecutionContext context, long[] tokens, long[] keptTokens, byte[] locator) {
    visitKeys(context, tokens, keptTokens, locator, context.getTransaction()::delete);
  }

  /** Passes the key of each of {@code tokens} that the sorted {@code keptTokens} lacks. */
  private void visitKeys(
      ExecutionContext context,
      long[] tokens,
      long[] keptTokens,
      byte[] locator,
      Consumer<byte[]> visitor) {
    for (int number = 0; number < tokens.length; number++) {
      if (Arrays.binarySearch(keptTokens, tokens[number]) < 0) {
        visitor.accept(encodeToken(tokens[number], locator));
      }
      if ((number + 1) % CHECK_INTERVAL_TOKENS == 0) {
        // This paces the statement, and ends it once it has been shed or canceled.
        context.chargeWork(CHECK_INTERVAL_TOKENS);
      }
    }
  }

  void delete(ExecutionContext context, Object[] row, byte[] locator) {
    if (index.isInverted()) {
      deleteTokens(context, computeStoredTokens(context, row), NO_TOKENS, locator);
      return;
    }
    Entry entry = computeStoredEntry(context, row, locator, _ -> {});
    if (entry != null) {
      deleteEntry(context.getTransaction(), entry, locator);
    }
  }

  /** Returns {@code Key (columns)=(values)} for {@code row}. */
  String describeKey(ExecutionContext context, Object[] row) {
    return Violations.describeKey(
        context,
        index.keys().stream()
            .map(key -> key.expression() == null ? key.name() : key.expression())
            .toList(),
        Scalars.getTypes(parts),
        computeValues(context, row));
  }

  /** Returns the error of a build that found {@code row} to be a duplicate. */
  public SqlException createBuildError(ExecutionContext context, Object[] row) {
    return Violations.create(
            context,
            SqlState.UNIQUE_VIOLATION,
            table,
            "could not create unique index \"" + index.name() + "\"",
            describeKey(context, row) + " is duplicated.")
        .with(SqlException.Field.CONSTRAINT, index.name());
  }

  /** Returns the error of a write of the duplicate {@code row}. */
  public SqlException createViolation(ExecutionContext context, Object[] row) {
    return Violations.create(
            context,
            SqlState.UNIQUE_VIOLATION,
            table,
            "duplicate key value violates unique constraint \"" + index.name() + "\"",
            describeKey(context, row) + " already exists.")
        .with(SqlException.Field.CONSTRAINT, index.name());
  }

  private void insertEntry(ExecutionContext context, Entry entry, Object[] row, byte[] locator) {
    Transaction transaction = context.getTransaction();
    if (entry.isUnique()) {
      byte[] duplicate;
      if (duplicateFinder == null || (untrusted == null && index.valid())) {
        duplicate = transaction.lockIfAbsent(entry.key());
        duplicate = duplicate == null ? null : awaitDuplicate(transaction, entry.key(), duplicate);
        duplicate =
            duplicate == null ? null : confirmDuplicate(context, entry.key(), duplicate, locator);
      } else {
        duplicate = duplicateFinder.findDuplicate(context, entry.key(), locator);
      }
      if (duplicate != null) {
        throw createViolation(context, row);
      }
    }
    if (exclusion != null && index.deferral() == null) {
      exclusion.checkRow(context, row, false);
    }
    transaction.put(entry.key(), locator, ColumnMasks.ALL);
    if (index.deferral() != null && isConstrained(context, row)) {
      transaction.invalidateAccessLog();
      queueDuplicateCheck(context, row);
    }
  }

  private void deleteEntry(Transaction transaction, Entry entry, byte[] locator) {
    // Where entries can be stale, this one may be that of a duplicate row.
    if (duplicateFinder == null
        || !entry.isUnique()
        || Arrays.equals(
            locator, transaction.getForUpdate(entry.key(), LockMode.EXCLUSIVE, ColumnMasks.NONE))) {
      transaction.delete(entry.key());
    } else if (untrusted != null) {
      transaction.delete(TableLayout.concatenate(entry.key(), locator));
    }
  }
}
