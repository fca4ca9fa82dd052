package dev.quorate.server.execution;

import dev.quorate.pgwire.Formats;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.transaction.LocalTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a transaction. */
public sealed interface Request {
  /** Returns whether this is an {@link Execute} with {@code flag}. */
  default boolean hasFlag(int flag) {
    return false;
  }

  /** Returns the statement of an {@link Execute} that this node has parsed, and otherwise null. */
  default @Nullable SqlStatement findStatement() {
    return null;
  }

  /** Returns the syntactic effects of the result of {@link #findStatement}, if there is one. */
  default PlanEffects getSyntacticEffects() {
    SqlStatement statement = findStatement();
    return statement == null ? PlanEffects.NONE : statement.getSyntacticEffects();
  }

  /** Returns whether a lost reply to this request leaves an outcome unknown. */
  default boolean mayCommit() {
    return this == Step.COMMIT;
  }

  /** Returns the statement that this request runs for the first time, if any. */
  default @Nullable StatementSource findNewStatement() {
    return switch (this) {
      case Execute execute -> execute.source();
      case Replay(_, _, _, ReplayStep last) when last != null -> last.request().findNewStatement();
      default -> null;
    };
  }

  /**
   * Brings the transaction up to date with what its client has been told, and then continues it. If
   * a step of {@code answered} gives another reply or fails, the transaction is rolled back and the
   * reply is {@link Reply.Status#ABORTED}.
   *
   * @param transactionId the transaction's ID, which this request assigns if it is the first
   * @param grantedSteps null unless a lost transaction had run some of {@code answered}
   * @param last the step whose reply is this request's. If there is none, or the reply is the
   *     expected one, the reply has {@link Reply.Confirmation}.
   */
  record Replay(
      long transactionId,
      List<ReplayStep> answered,
      @Nullable GrantedSteps grantedSteps,
      @Nullable ReplayStep last)
      implements Request {
    @Override
    public boolean mayCommit() {
      return last != null && last.request().mayCommit();
    }

    boolean hasOrderedValues() {
      for (int index = 0; index < answered.size(); index++) {
        if (answered.get(index).hasOrderedValues()) {
          return true;
        }
      }
      return last != null && last.hasOrderedValues();
    }
  }

  /**
   * Draws values for a local transaction, whose snapshot has {@code term} and {@code
   * schemaVersion}. It belongs to no transaction. The reply has {@link Reply.DrawnValues}.
   */
  record AllocateSequenceValues(
      LocalTransaction.SequenceDemand demand, long term, long schemaVersion) implements Request {}

  /**
   * The first {@code stepCount} answered steps of a {@link Replay}, whose locks the coordinator of
   * {@code term} had granted. The replay fails if one has had a conflicting holder since.
   */
  record GrantedSteps(int stepCount, long term) {}

  /** Analyzes a statement without running it; the reply has its {@link Reply.Analysis}. */
  record Describe(StatementSource source) implements Request {}

  /**
   * Runs a statement.
   *
   * @param expectedResult the columns that the client was told, or null if it was told none
   * @param rowLimit the number of rows after which the rest is not needed, or 0
   * @param flags a combination of the constants of this class
   * @param portalCall null unless the statement is a query that can be suspended
   */
  record Execute(
      StatementSource source,
      Parameters parameters,
      Formats resultFormats,
      @Nullable ResultSignature expectedResult,
      int rowLimit,
      int flags,
      @Nullable PortalCall portalCall)
      implements Request {
    /** The output starts with a RowDescription if the statement returns rows. */
    public static final int DESCRIBE_ROWS = 1;

    /** The output starts with NoData if the statement returns no rows. */
    public static final int DESCRIBE_NO_DATA = 2;

    /** The session commits next, and shows a successful reply to no one before that succeeds. */
    public static final int COMMIT_FOLLOWS = 4;

    /** The parameters stand for literals, so the reply may be TEMPLATE_REJECTED. */
    public static final int LITERAL_TEMPLATE = 8;

    /**
     * The coordinator may commit after this prefetched request, if each reply since the last
     * request that was not prefetched was predictable. Release 0.1.0 ignores it, and waits for the
     * commit.
     */
    public static final int COMMIT_IF_PREDICTED = 16;

    /**
     * The statement keeps losing to concurrent writers, so it keeps them out of the tables that it
     * scans. See {@code WriterExclusion}.
     */
    public static final int EXCLUDE_WRITERS = 32;

    /**
     * At each multiple of the row limit, a query whose rows have side effects sends its rows and
     * computes no more until it is continued. Any other ignores the limit. Sessions send it only at
     * cluster version 3, which has no {@link PortalCall}.
     */
    public static final int PAUSE_AT_ROW_LIMIT = 64;

    /** The rows are a cursor's; see {@link ResultEncoder#includeOtherFormat}. */
    public static final int BOTH_FORMATS = 128;

    /**
     * The statement runs outside its session's transaction, so a plan that can read rows needs the
     * coordinator instead. It is never forwarded.
     */
    public static final int STANDALONE = 256;

    public Execute(
        StatementSource source,
        Parameters parameters,
        Formats resultFormats,
        @Nullable ResultSignature expectedResult,
        int rowLimit,
        int flags) {
      this(source, parameters, resultFormats, expectedResult, rowLimit, flags, null);
    }

    public Execute withPortalCall(PortalCall call) {
      return new Execute(source, parameters, resultFormats, expectedResult, rowLimit, flags, call);
    }

    public Execute withFlag(int flag) {
      return new Execute(
          source, parameters, resultFormats, expectedResult, rowLimit, flags | flag, portalCall);
    }

    @Override
    public @Nullable SqlStatement findStatement() {
      return source.parsed();
    }

    @Override
    public boolean hasFlag(int flag) {
      return (flags & flag) != 0;
    }
  }

  /**
   * Makes an {@link Execute} one step of a query that stays open between requests. Each step has a
   * final reply, whose tag is {@link Reply#SUSPENDED_TAG} if the query is still open. The row limit
   * is the number of rows needed: a large result gives fewer, and an immutable query may give more.
   * It needs cluster version 4.
   *
   * @param portalId identifies the query among those of its session
   */
  record PortalCall(Action action, int portalId) {
    /** The ordinal is part of the forwarding format. */
    public enum Action {
      /** Fixes the plan, the parameter values and the snapshot. A row limit of 0 needs no rows. */
      OPEN,
      FETCH,
      /** Does nothing if the query is not open. */
      CLOSE
    }
  }

  /** The next part of the input of COPY FROM. */
  record CopyData(byte[] data) implements Request {}

  /**
   * {@code savepoint} is the value of the reply to {@link Step#CREATE_SAVEPOINT}, or -N for the Nth
   * savepoint that a {@link Replay} created in an answered step.
   */
  record RollbackToSavepoint(int savepoint) implements Request {}

  /**
   * Fences a transaction whose commit is in doubt, and replies as its commit request would have.
   */
  record Settle(long transactionId) implements Request {
    @Override
    public boolean mayCommit() {
      return true;
    }
  }

  /** The requests that have no arguments. The ordinal is part of the forwarding format. */
  enum Step implements Request {
    /** Asks for the output that follows a {@link Reply.Status#PARTIAL} reply. */
    CONTINUE,
    /** Ends a statement after an intermediate reply. Repeat it until the reply is final. */
    STOP,
    COPY_DONE,
    CREATE_SAVEPOINT,
    COMMIT,
    ROLLBACK,
    /** Makes the transaction log its end, because its client is about to learn its ID. */
    REVEAL_ID
  }

  /** The values of a Bind message, which are decoded where the statement runs. */
  record Parameters(Formats formats, byte[] @Nullable [] values) {
    public static final Parameters NONE = new Parameters(Formats.TEXT, new byte[0][]);

    private static final int VALUE_OVERHEAD_BYTES = 24;

    /** Returns about how much heap the values take. */
    public long countBytes() {
      long sizeBytes = 0;
      for (byte[] value : values) {
        sizeBytes += value == null ? 0 : VALUE_OVERHEAD_BYTES + value.length;
      }
      return sizeBytes;
    }
  }
}
