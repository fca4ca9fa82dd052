package dev.quorate.transaction.versions;

import dev.quorate.storage.rows.Keys;
import dev.quorate.transaction.AlterationIds;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.control.StatementControl;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a read-write transaction sees of other transactions, and the reads that pin it there.
 *
 * <p>The snapshot only moves forward, and only when every recorded read gives the same result at
 * the new position. So the transaction always behaves as if it had run entirely at its current
 * position, and a commit is the last such move.
 *
 * <p>At READ COMMITTED, each statement has a position of its own, which a locked read does not
 * move.
 */
public final class Snapshot {
  /** A SKIP LOCKED scan whose predicate is not final, and the position at which it began. */
  private record OpenScan(SkippingRead read, Commit start) {}

  private static final int MAX_OPEN_SCAN_COUNT = 1_024;
  private static final int MAX_INLINE_OVERLAY_COUNT = 8_192;

  public final ReplyDependency replies;

  final History history;
  final RowTable rows;
  private final Isolation isolation;
  private final StatementControl control;
  private final ReadSet earlierReads = new ReadSet();
  private final ReadSet attemptReads = new ReadSet();
  private final List<OpenScan> openScans = new ArrayList<>();

  /** Scans that need no validation while the transaction keeps its locks. */
  private @Nullable ReadSet lockedRanges;

  /** Reads whose change stops no move, but sets {@link #hasChangedWaivedRead}. */
  private @Nullable ReadSet waivedReads;

  private boolean hasChangedWaivedRead;

  private PinnedView pinned;
  private Commit position;

  /** The running attempt's reads no longer hold at {@link #position}, so it must be rerun. */
  private boolean stale;

  /** The schema for which the running attempt was planned. Catching up can move past it. */
  private long attemptSchemaVersion;

  /** The commit at which the running attempt took that schema. */
  private long planSequence;

  /** Whether the running attempt is a schema change, which outlasts unrelated ones. */
  private boolean keepsPlan;

  /** Whether the running attempt cannot be rerun, so that it fails if it becomes stale. */
  private boolean isFinal;

  /** Whether the running attempt may have a privilege that was withdrawn before it began. */
  private boolean hasObsoletePrivileges;

  /** The first {@link #readerCount} are the roles whose privileges the running attempt uses. */
  private int[] readerIds = new int[1];

  private int readerCount;

  /** The attempt's tables from before {@link #forgetReadsIfReadCommitted}. */
  private @Nullable ReadSet forgottenTables;

  /** No value that the running attempt has read is from before this commit. */
  private long oldestReadSequence;

  /** Cleared when the reads have failed validation; they would fail again. */
  private boolean mayCatchUp = true;

  private boolean followsSchemaChanges;

  /** The last batch that this statement, an earlier one or a nested one has loaded. */
  private long loadSequence;

  /** See {@link #pinDefinition}. */
  private @Nullable Set<Long> pinnedObjectIds;

  /** That of the enclosing statement, if this is a nested one at READ COMMITTED. */
  private @Nullable Snapshot enclosing;

  /** Whether this is a result of {@link #openFixedCopy}. */
  private boolean isFixed;

  public Snapshot(History history, RowTable rows, Isolation isolation, StatementControl control) {
    this.history = history;
    this.rows = rows;
    this.isolation = isolation;
    this.control = control;
    replies = new ReplyDependency();
    pinned = new PinnedView(history, control);
    position = pinned.pinNewest();
  }

  /** Creates another snapshot of the transaction of {@code source}, which has the same replies. */
  private Snapshot(Snapshot source, PinnedView pinned, Commit position) {
    history = source.history;
    rows = source.rows;
    isolation = source.isolation;
    control = source.control;
    replies = source.replies;
    this.pinned = pinned;
    this.position = position;
  }

  /**
   * Returns a snapshot that stays at the present position, and throws a serialization failure where
   * it would have to move. The caller passes it to {@link #adoptReads}, and must close it.
   */
  public Snapshot openFixedCopy() {
    requireSpilledCommits();
    Snapshot copy = new Snapshot(this, pinned.openCopy(), position);
    copy.isFixed = true;
    copy.mayCatchUp = false;
    copy.oldestReadSequence = oldestReadSequence;
    copy.attemptSchemaVersion = attemptSchemaVersion;
    copy.planSequence = planSequence;
    return copy;
  }

  /** Is {@link #openFixedCopy} for the plan that has been reading {@code fixed}. */
  public Snapshot openSuccessor(Snapshot fixed) {
    Snapshot copy = openFixedCopy();
    copy.attemptSchemaVersion = fixed.attemptSchemaVersion;
    copy.planSequence = fixed.planSequence;
    return copy;
  }

  public boolean isFixed() {
    return isFixed;
  }

  /**
   * Moves the reads of {@code fixed} to the running attempt. At SERIALIZABLE, it throws a
   * serialization failure unless they hold at this position too.
   */
  public void adoptReads(Snapshot fixed) {
    try {
      if (isolation == Isolation.SERIALIZABLE) {
        fixed.finishSkippingScans();
        if (!fixed.attemptReads.holdsBetween(fixed.position, position, rows, history)) {
          throw createSerializationFailure();
        }
        attemptReads.addAll(fixed.attemptReads);
      }
    } finally {
      fixed.endAttempt(false);
    }
  }

  public Commit getPosition() {
    return position;
  }

  public View getView() {
    return pinned.get();
  }

  public boolean isStale() {
    return stale;
  }

  /** Returns whether no schema change has followed the position, and no later version is pruned. */
  public boolean hasNewestSchemaAndAllVersions() {
    return history.getLast().schemaVersion == position.schemaVersion
        && history.isCompleteAfter(position);
  }

  public void dependOn(Commit commit) {
    replies.dependOn(commit);
  }

  /** Makes replies wait for every commit that the transaction can have seen. */
  public void dependOnAll() {
    // At READ COMMITTED, a locked read sees past the position.
    dependOn(isolation == Isolation.READ_COMMITTED ? history.getLast() : position);
  }

  /**
   * Makes each later statement start with the newest schema, and so the newest privileges, unless
   * the reads no longer hold there.
   */
  public void followSchemaChanges() {
    followsSchemaChanges = isolation == Isolation.SERIALIZABLE;
  }

  /** With {@code isResumed}, the statement's previous attempt only had to wait. */
  public void startAttempt(boolean hasOpenCursor, boolean isResumed) {
    if (isolation == Isolation.READ_COMMITTED && (stale || !isResumed)) {
      position = history.getLast();
      mayCatchUp = true;
    }
    hasObsoletePrivileges = false;
    readerCount = 0;
    if (followsSchemaChanges && history.getLast().schemaVersion != position.schemaVersion) {
      catchUpIfValid();
    }
    keepsPlan = false;
    isFinal = false;
    requireView(loadSequence);
    stale = false;
    startPlan();
    hasObsoletePrivileges =
        isolation == Isolation.SERIALIZABLE && precedesAlteration(AlterationIds.PRIVILEGES);
    if (!hasOpenCursor) {
      oldestReadSequence = position.sequence;
    }
  }

  private void startPlan() {
    attemptSchemaVersion = position.schemaVersion;
    planSequence = position.sequence;
  }

  /**
   * Passes {@code statement}, which is planned in the middle of an attempt, its snapshot: this one
   * at SERIALIZABLE, and otherwise a new one. If that becomes stale, so does the attempt.
   */
  public <T extends @Nullable Object> T runNested(Function<Snapshot, T> statement) {
    return isolation == Isolation.SERIALIZABLE ? runAtPosition(statement) : runAtNewest(statement);
  }

  private <T extends @Nullable Object> T runAtPosition(Function<Snapshot, T> statement) {
    long outerSchemaVersion = attemptSchemaVersion;
    long outerPlanSequence = planSequence;
    boolean outerKeepsPlan = keepsPlan;
    int outerScanCount = openScans.size();
    // The position may have passed a schema change, whose new storage only a later view has.
    requireView(0);
    startPlan();
    keepsPlan = false;
    try {
      return statement.apply(this);
    } finally {
      planSequence = outerPlanSequence;
      keepsPlan = outerKeepsPlan;
      attemptSchemaVersion = outerSchemaVersion;
      finishSkippingScansFrom(outerScanCount);
    }
  }

  private <T extends @Nullable Object> T runAtNewest(Function<Snapshot, T> statement) {
    catchUpIfLagging();
    PinnedView newest = new PinnedView(history, control);
    Snapshot nested = new Snapshot(this, newest, newest.pinNewest());
    try {
      nested.startAttempt(false, true);
      nested.enclosing = this;
      nested.stale = nested.followsChangeOfPinnedDefinition();
      return statement.apply(nested);
    } finally {
      stale |= nested.stale;
      loadSequence = Math.max(loadSequence, nested.loadSequence);
      nested.close();
    }
  }

  /**
   * Makes the running attempt stale if a statement that is nested in it would follow another
   * transaction's change of {@code objectId}. At SERIALIZABLE, a recorded read does that.
   */
  public void pinDefinition(long objectId) {
    if (isolation == Isolation.SERIALIZABLE) {
      recordTable(objectId);
      return;
    }
    if (pinnedObjectIds == null) {
      pinnedObjectIds = new HashSet<>();
    }
    pinnedObjectIds.add(objectId);
  }

  public void declareReader(int roleId) {
    for (int index = 0; index < readerCount; index++) {
      if (readerIds[index] == roleId) {
        return;
      }
    }
    if (readerCount == readerIds.length) {
      readerIds = Arrays.copyOf(readerIds, 2 * readerCount);
    }
    readerIds[readerCount++] = roleId;
  }

  /** Returns whether {@code target} may have rows that a role of the attempt can no longer read. */
  private boolean withdrawsReadAccess(Commit target) {
    if (target.schemaVersion == position.schemaVersion) {
      return false;
    }
    LongPredicate isMarked = id -> history.mayBeAlteredAfter(position.sequence, id);
    boolean usesMarkedRelation =
        LongStream.concat(
                attemptReads.streamTableIds(),
                forgottenTables == null ? LongStream.empty() : forgottenTables.streamTableIds())
            .anyMatch(id -> id >= 0 && isMarked.test(AlterationIds.getReadAccessId(id)));
    return Arrays.stream(readerIds, 0, readerCount)
        .anyMatch(id ->
            isMarked.test(AlterationIds.getReducedRoleId(id))
                || (usesMarkedRelation && isMarked.test(AlterationIds.getReadAccessId(id))));
  }

  private boolean followsChangeOfPinnedDefinition() {
    for (Snapshot outer = enclosing; outer != null; outer = outer.enclosing) {
      if (outer.pinnedObjectIds != null
          && outer.attemptSchemaVersion != position.schemaVersion
          && outer.pinnedObjectIds.stream().anyMatch(outer::precedesAlteration)) {
        return true;
      }
    }
    return false;
  }

  /** Ends the running attempt. Its reads stay recorded if its result or its error is reported. */
  public void endAttempt(boolean reported) {
    if (reported && isolation == Isolation.SERIALIZABLE) {
      openScans.forEach(scan -> attemptReads.addSkippingScan(scan.read()));
      earlierReads.addAll(attemptReads);
    }
    openScans.clear();
    attemptReads.clear();
    pinned.closeLookup();
    pinnedObjectIds = null;
    forgottenTables = null;
    readerCount = 0;
    hasObsoletePrivileges = false;
  }

  public long estimateReadBytes() {
    return earlierReads.estimateBytes() + attemptReads.estimateBytes();
  }

  public void forgetReadsIfReadCommitted() {
    if (isolation == Isolation.READ_COMMITTED) {
      forgottenTables = forgottenTables == null ? new ReadSet() : forgottenTables;
      attemptReads.streamTableIds().forEach(forgottenTables::addTable);
      attemptReads.clear();
    }
  }

  /**
   * Lets the snapshot move past changes of the keys and ranges read so far, until {@link
   * #restoreWaivedReads}.
   */
  public void waiveReads() {
    if (isolation == Isolation.SERIALIZABLE) {
      waivedReads = new ReadSet();
      earlierReads.moveRowReadsTo(waivedReads);
      attemptReads.moveRowReadsTo(waivedReads);
      mayCatchUp = true;
    }
  }

  public void restoreWaivedReads() {
    if (hasChangedWaivedRead) {
      throw createSerializationFailure();
    }
    if (waivedReads != null) {
      earlierReads.addAll(waivedReads);
      waivedReads = null;
    }
  }

  /** Precedes each move to {@code target}, and returns whether the earlier reads allow it. */
  private boolean validateEarlierReads(Commit target) {
    if (waivedReads != null && !waivedReads.holdsBetween(position, target, rows, history)) {
      waivedReads = null;
      hasChangedWaivedRead = true;
    }
    return earlierReads.holdsBetween(position, target, rows, history);
  }

  public void recordKey(Key key, long columnMask) {
    attemptReads.addKey(key, columnMask);
  }

  public void recordRange(RangeRead read) {
    attemptReads.addRange(read);
  }

  /** Records a scan that stays valid until {@link #unlockRanges}. */
  public void recordLockedRange(RangeRead read) {
    if (isolation == Isolation.SERIALIZABLE) {
      lockedRanges = lockedRanges == null ? new ReadSet() : lockedRanges;
      lockedRanges.addRange(read);
    }
  }

  public void unlockRanges() {
    if (lockedRanges != null) {
      attemptReads.addAll(lockedRanges);
      lockedRanges = null;
    }
  }

  public void recordSkippingScan(SkippingRead read) {
    if (isolation == Isolation.SERIALIZABLE) {
      if (openScans.size() == MAX_OPEN_SCAN_COUNT) {
        finishSkippingScans();
      }
      openScans.add(new OpenScan(read, position));
    }
  }

  /** Validates the attempt's SKIP LOCKED scans up to the position, and at every later move. */
  public void finishSkippingScans() {
    finishSkippingScansFrom(0);
  }

  private void finishSkippingScansFrom(int firstIndex) {
    while (openScans.size() > firstIndex) {
      OpenScan scan = openScans.removeLast();
      stale =
          stale
              || !SkippingRead.holdBetween(
                  List.of(scan.read()), scan.start(), position, rows, history);
      attemptReads.addSkippingScan(scan.read());
    }
  }

  /**
   * Records that the plan reads {@code tableId}, which the position may have passed a change of.
   */
  public void recordTable(long tableId) {
    boolean isNew = attemptReads.addTable(tableId);
    // A nested statement with a later plan may have recorded the table first.
    if (position.schemaVersion != attemptSchemaVersion
        && ((isNew && !outlastsUnrelatedChanges() && !isFixed)
            || history.mayBeAlteredAfter(planSequence, tableId))) {
      if (isFixed) {
        throw createSerializationFailure();
      }
      stale = true;
    }
  }

  /** Returns whether a commit may have altered {@code tableId} since the plan was made. */
  public boolean precedesAlteration(long tableId) {
    return history.getLast().schemaVersion != attemptSchemaVersion
        && history.mayBeAlteredAfter(planSequence, tableId);
  }

  /** Returns a commit from which on every plan has the newest definition of {@code tableId}. */
  public long findLastRedefinition(long tableId) {
    long sequence =
        Math.max(
            history.alterations.findLastAlteration(tableId),
            history.alterations.findLastAlteration(AlterationIds.getDefinitionId(tableId)));
    // LOCK TABLE leaves marks too.
    return Math.min(sequence, getNewestSchemaSequence());
  }

  public long getNewestSchemaSequence() {
    return history.getLast().schemaSequence;
  }

  public long getPlanSequence() {
    return planSequence;
  }

  public void advanceIfReadCommitted() {
    if (isolation == Isolation.READ_COMMITTED) {
      advance();
    }
  }

  /** Is {@link #advance} for a locked row, which needs no newer plan. */
  private void advanceForRows() {
    long oldSchemaVersion = position.schemaVersion;
    advancePastSchemaChanges();
    if (position.schemaVersion != oldSchemaVersion && !keepsPlan) {
      if (outlastsUnrelatedChanges()) {
        // The new schema can name storage that only a later view has.
        requireView(0);
      } else {
        stale = true;
      }
    }
  }

  /** Makes the running attempt stale, at the newest commit. */
  public void markStale() {
    stale = true;
    advance();
  }

  /** Makes the running attempt stale, at the newest commit, unless it has the newest schema. */
  public void advanceIfSchemaChanged() {
    if (history.getLast().schemaVersion != attemptSchemaVersion) {
      markStale();
    }
  }

  /** Reads {@code key}, whose {@code entry} the caller has looked up. */
  public byte @Nullable [] get(byte[] key, @Nullable RowEntry entry, long columnMask) {
    requireSpilledCommits();
    Version version = entry == null ? null : entry.findCommitted(position);
    // Checked after the chain was read: a view is frozen before its versions are pruned.
    if (getView().frozenCommits != null) {
      List<Version> versions = collectVersions(key, Keys.getSuccessor(key), columnMask);
      return versions.isEmpty() ? getView().rows.get(key, control) : versions.getLast().value();
    }
    replies.dependOnChanges(version, columnMask, null);
    return version == null || version.commit.sequence < position.spilledSequence
        ? getView().rows.get(key, control)
        : version.value();
  }

  /** Takes a view that has the spilled commits up to the position, which have no versions. */
  private void requireSpilledCommits() {
    if (position.spilledSequence > getView().base.sequence) {
      requireView(0);
    }
  }

  /**
   * Returns the newest committed value of a locked entry. At SERIALIZABLE, it advances to include
   * it.
   *
   * @param readValue what the attempt has read there, or {@link RowEntry#UNKNOWN}
   */
  public byte @Nullable [] getNewest(
      RowEntry entry, byte @Nullable [] readValue, long revealedMask) {
    if (isolation == Isolation.READ_COMMITTED) {
      return peekNewest(entry.key.bytes, entry, readValue, revealedMask);
    }
    while (true) {

      Version version = entry.findCommitted(history.getLast());
      if (version != null && version.commit.sequence > position.sequence) {
        advanceForRows();
        // Under a KEY_SHARE lock, the row may have changed again before the new position.
        version = entry.findCommitted(position);
      }
      version = filterObsolete(version);
      byte[] value = version == null ? entry.getBaseValue(rows.spilledCommits) : version.value();
      // Checked last, so that it covers the commit that made the entry obsolete.
      long spilledSequence =
          rows.spilledCommits.findWriter(entry.key.bytes, getView().base.sequence);
      if (spilledSequence != 0) {
        history.waitForView(spilledSequence, control);
        if (position.sequence < spilledSequence) {
          advance();
        }
        requireView(0);
        continue;
      }

      if (getView().frozenCommits != null) {
        // This only catches up, so an unrelated schema change need not rerun the statement.
        advancePastSchemaChanges();
        pinned.update(position);
        continue;
      }
      replies.dependOnChanges(version, revealedMask, null);
      return RowEntry.isUnknown(value) ? readUnchanged(entry.key.bytes, entry, readValue) : value;
    }
  }

  /**
   * Returns the newest committed value of {@code key}. It needs no lock, and keeps the position.
   */
  public byte @Nullable [] peekNewest(
      byte[] key, @Nullable RowEntry entry, byte @Nullable [] readValue, long revealedMask) {
    Version version = entry == null ? null : filterObsolete(entry.findCommitted(history.getLast()));
    if (version != null) {
      replies.dependOnChanges(version, revealedMask, null);
      return version.value();
    }
    byte[] value = entry == null ? RowEntry.UNKNOWN : entry.getBaseValue(rows.spilledCommits);
    if (!RowEntry.isUnknown(value)) {
      return value;
    }
    long spilledSequence = rows.spilledCommits.findWriter(key, getView().base.sequence);
    if (getView().frozenCommits == null
        && spilledSequence == 0
        && getView().base.sequence >= loadSequence) {
      return readUnchanged(key, entry, readValue);
    }
    history.waitForView(spilledSequence, control);
    try (View newest = history.acquireView()) {
      return newest.rows.get(key, control);
    }
  }

  /** Returns whether the history has a version of {@code entry} that follows this snapshot. */
  public boolean isOvertaken(RowEntry entry) {
    Version version = entry.findCommitted(history.getLast());
    return version != null && version.commit.sequence > position.sequence;
  }

  /** Returns null if a spilled commit may have replaced {@code version}. */
  private @Nullable Version filterObsolete(@Nullable Version version) {
    return version == null
            || rows.spilledCommits.findWriter(version.key(), version.commit.sequence) != 0
        ? null
        : version;
  }

  /** Returns a snapshot at the newest commit, which the caller must close. */
  public Snapshot openNewest() {
    Snapshot newest = new Snapshot(history, rows, isolation, control);
    try {
      newest.requireView(0);
    } catch (RuntimeException e) {
      newest.close();
      throw e;
    }
    return newest;
  }

  /** Returns the commits' part of a scan. It may switch the view, so call it first. */
  public Overlay createOverlay(byte[] from, byte[] to, boolean reverse, long columnMask) {
    List<Version> versions = collectVersions(from, to, columnMask);
    if (versions.isEmpty()) {
      return Overlay.EMPTY;
    }
    TreeMap<byte[], Version> newest = new TreeMap<>(Arrays::compareUnsigned);
    for (Version version : versions) {
      newest.put(version.key(), version);
    }
    Iterator<Version> iterator = (reverse ? newest.descendingMap() : newest).values().iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }

  /**
   * Moves to the newest commit. If that invalidates only the running attempt's reads, the attempt
   * becomes stale but goes on, so that one rerun holds all the locks that it needs.
   */
  public void advance() {
    long oldSchemaVersion = position.schemaVersion;
    advancePastSchemaChanges();
    stale |= position.schemaVersion != oldSchemaVersion && !keepsPlan;
  }

  /** Moves to the newest commit. A schema change conflicts only if it altered a table in use. */
  public void advancePastSchemaChanges() {
    if (!tryAdvancePastSchemaChanges()) {
      throw createSerializationFailure();
    }
  }

  /** Returns false, and keeps the position, if the reads of earlier statements no longer hold. */
  public boolean tryAdvancePastSchemaChanges() {
    Commit target = history.getLast();
    if (isFixed || !validateEarlierReads(target)) {
      return false;
    }
    stale =
        stale
            || (hasObsoletePrivileges && attemptReads.hasObject())
            || withdrawsReadAccess(target)
            || !attemptReads.holdsBetween(position, target, rows, history);
    hasObsoletePrivileges = false;
    position = target;
    return true;
  }

  /**
   * Advances past schema changes, after which the attempt counts as planned on the new schema. A
   * later one makes it stale only by altering what it records.
   */
  public void adoptNewestSchema() {
    advancePastSchemaChanges();
    keepsPlan = true;
    // The new schema can name storage that only a later view has.
    requireView(0);
    startPlan();
  }

  public boolean hasObsoletePrivileges() {
    return hasObsoletePrivileges;
  }

  public boolean keepsPlan() {
    return keepsPlan;
  }

  public void markFinal() {
    isFinal = true;
  }

  /**
   * Returns whether a further table or row makes the running attempt stale only if what it uses has
   * been altered. An attempt that can be rerun takes the newest schema instead. So does one that
   * may have lost a privilege, since its plan does not record those that it needs.
   */
  public boolean outlastsUnrelatedChanges() {
    return keepsPlan || (isInFinalAttempt() && !precedesAlteration(AlterationIds.PRIVILEGES));
  }

  private boolean isInFinalAttempt() {
    return enclosing == null ? isFinal : enclosing.isInFinalAttempt();
  }

  public void advanceIfSchemaIsNewer() {
    if (history.getLast().schemaVersion != position.schemaVersion) {
      advance();
    }
  }

  /** Returns whether the view holds back so much history that it risks being frozen. */
  public boolean isLagging() {
    return history.isLagging(getView());
  }

  /** Releases old history where the reads allow, so that a long writer can still commit. */
  public void catchUpIfLagging() {
    if (isLagging()) {
      catchUpIfValid();
    }
  }

  private void catchUpIfValid() {
    if (!mayCatchUp || hasObsoletePrivileges) {
      return;
    }
    finishSkippingScans();
    // The view is taken first: after the validation, none may be left that fits the position.
    PinnedView unused = new PinnedView(history, control);
    try {
      Commit target = unused.pinNewest();
      if (withdrawsReadAccess(target)) {
        return;
      }
      mayCatchUp =
          validateEarlierReads(target)
              && attemptReads.holdsBetween(position, target, rows, history);
      if (mayCatchUp) {
        PinnedView newest = unused;
        unused = pinned;
        pinned = newest;
        position = target;
        requireView(0);
      }
    } finally {
      unused.close();
    }
  }

  /**
   * Takes the newest view that the position allows. If that is before {@code minSequence}, which
   * must be applied, or before the position's {@link Commit#minViewSequence}, it advances. It waits
   * for a view of the spilled commits up to the position.
   */
  public void requireView(long minSequence) {
    pinned.update(position);
    while (getView().base.sequence
        < Math.max(Math.max(minSequence, position.minViewSequence), position.spilledSequence)) {
      if (history.peekView().base.sequence < position.spilledSequence) {
        history.waitForView(position.spilledSequence, control);
      } else {
        advance();
      }
      pinned.update(position);
    }
  }

  /**
   * Takes a view that has the transaction's load up to the applied commit {@code sequence}, whose
   * keys have no versions. So do its later statements, and the locked reads of enclosing ones.
   */
  public void requireLoad(long sequence) {
    loadSequence = sequence;
    requireView(sequence);
  }

  /** Moves to {@code target}, which the commit is to follow; returns false on a conflict. */
  public boolean tryCommitAfter(Commit target) {
    boolean holds = validateEarlierReads(target);
    if (holds) {
      position = target;
    }
    return holds;
  }

  public void close() {
    pinned.close();
  }

  public static TransactionException createSerializationFailure() {
    return new TransactionException(
        Reason.SERIALIZATION_FAILURE,
        "could not serialize access: a concurrent transaction changed data that this one has read");
  }

  /** Reads a key that has no version in its chain, and so is unchanged since the view. */
  private byte @Nullable [] readUnchanged(
      byte[] key, @Nullable RowEntry entry, byte @Nullable [] readValue) {
    boolean isCurrent =
        !RowEntry.isUnknown(readValue) && getView().base.sequence <= oldestReadSequence;
    byte[] value = isCurrent ? readValue : pinned.readLocked(key);
    if (entry != null) {
      entry.offerBaseValue(value, getView().base.sequence);
    }
    return value;
  }

  /** Returns the versions in a range that the view lacks, oldest first. */
  private List<Version> collectVersions(byte[] from, byte[] to, long columnMask) {
    requireSpilledCommits();
    KeyWords.Range range = KeyWords.Range.of(from, to);
    List<Commit> commits = getView().findWritersUpTo(position, range);
    while (commits == null) {
      advance();
      pinned.update(position);
      requireSpilledCommits();
      commits = getView().findWritersUpTo(position, range);
    }
    List<Version> versions = new ArrayList<>();
    for (Commit commit : commits) {
      if (commit.needsLongSort()) {
        control.requireBlockingForSharedWork();
      }
      commit.collectVersions(range, versions);
    }
    // A view is frozen before any commit after it is pruned, and so may have lost its changes.
    if (getView().frozenCommits != null && getView().getCommitsUpTo(position) == null) {
      return collectVersions(from, to, columnMask);
    }
    if (versions.size() > MAX_INLINE_OVERLAY_COUNT) {
      control.requireBlockingForSharedWork();
    }
    for (Version version : versions) {
      if (version.conflictsWith(columnMask)) {
        dependOn(version.commit);
      }
    }
    return versions;
  }
}
