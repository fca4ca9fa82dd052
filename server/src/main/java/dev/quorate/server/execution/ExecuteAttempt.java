package dev.quorate.server.execution;

import dev.quorate.pgwire.BackendEncoder;
import dev.quorate.pgwire.BackendEncoder.Column;
import dev.quorate.server.execution.Request.Execute;
import dev.quorate.server.execution.Request.PortalCall;
import dev.quorate.sql.RowEffects;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementDescription;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.binder.EnumLiterals;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.dml.WriterExclusion;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.parser.LiteralNormalizer;
import dev.quorate.sql.runtime.ExcludedTables;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.StatementHost;
import dev.quorate.sql.runtime.StatementStoppedException;
import dev.quorate.sql.runtime.VolatileValues;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.StatementMemory;
import dev.quorate.transaction.Transaction;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at an {@link Execute} request. Its output is buffered, so that the attempt can be
 * discarded, until it exceeds a chunk; from then on it is streamed and the attempt is final.
 */
final class ExecuteAttempt extends ResultEncoder implements StatementHost {
  private static final int READ_CHUNK_BYTES = 256 << 10;

  /**
   * A writer that streams gets 40001 where it would have been rerun, so it buffers more if it can.
   */
  private static final int FIRST_WRITE_CHUNK_BYTES = 8 << 20;

  /** The smallest large parameter is then more work than an event loop may do. */
  private static final int PARAMETER_BYTES_PER_ROW = 256;

  private static final int MAX_RETAINED_BUFFER_BYTES = 2 * READ_CHUNK_BYTES;

  /** An attempt runs on one thread from start to end, and copies its output before it returns. */
  private static final FastThreadLocal<ByteBuf> BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.buffer();
        }
      };

  private final Execute request;
  private final SqlStatement statement;
  private final Transaction transaction;
  private final RunningStatement running;
  private boolean mayBufferMore;
  private long rowCount;

  /** Where the row that is being encoded starts in the output, or -1. */
  private int partialRowIndex = -1;

  private boolean isCopyOutput;
  private boolean isEffectAnnounced;
  private boolean isCommitAnnounced;

  /** A copy of the notices in the output, which a failure discards. Null if there are none. */
  private @Nullable ByteBuf unsentNotices;

  /** That of the statement's catalog. A later call of a portal reads none. */
  private ClusterVersion clusterVersion = ClusterVersion.OLDEST_SERVED;

  /** The full chunks of a query whose client has them already, or null if there are none. */
  private ReplyDigest.@Nullable Builder answeredOutput;

  /** The argument of {@link #allowLocalStreaming}, or null. */
  private @Nullable SessionState localStreamSession;

  private boolean isPauseDue;
  private RowEffects rowEffects = RowEffects.NONE;

  ExecuteAttempt(
      Execute request, SqlStatement statement, Transaction transaction, RunningStatement running) {
    super(BUFFERS.get().clear(), request.resultFormats());
    this.request = request;
    this.statement = statement;
    this.transaction = transaction;
    this.running = running;
    if (request.hasFlag(Execute.BOTH_FORMATS)) {
      includeOtherFormat();
    }
    mayBufferMore = statement.getKind() == StatementKind.WRITE;
  }

  /** Runs the statement, which takes {@code suppliedValues} before it generates volatile ones. */
  Reply run(SqlEngine engine, SessionState session, long[] suppliedValues) {
    if (statement.getKind() == StatementKind.READ) {
      running.setMayOnlyRead(!transaction.hasEffects());
    } else if (StatementSource.commitsInSteps(statement)) {
      // 40001 must not follow a committed step.
      running.forbidRefusal();
    }
    VolatileValues volatileValues = session.getVolatileValues();
    volatileValues.startAttempt(
        suppliedValues, transaction instanceof LocalTransaction && !transaction.isReadOnly());
    session.setStatementHost(this);
    try {
      Reply reply = execute(engine, session);
      long[] recording = volatileValues.getRecording();
      return recording == null || transaction.isReadOnly()
          ? reply
          : reply.withDetail(
              new Reply.Recording(
                  recording,
                  LockSummary.create(volatileValues.hasViewLock(), transaction, clusterVersion)));
    } finally {
      if (unsentNotices != null) {
        running.setFailureOutput(ByteBufUtil.getBytes(unsentNotices));
      }
      volatileValues.endAttempt();
      session.setStatementHost(null);
      session.setExcludedTables(null);
    }
  }

  /** The session's node finds a call in the text by itself, but none in a view or a default. */
  @Override
  public void announceEffect(boolean isWrapperSession) {
    if (!isEffectAnnounced && !statement.getSyntacticEffects().contains(Effect.PREVENTS_RETRY)) {
      if (isWrapperSession) {
        running.announce(encodeEffectReport(), "");
      } else {
        running.announceStart();
      }
    }
    isEffectAnnounced = true;
  }

  /**
   * The session sends this message to the JDBC wrapper before the effect starts, so the wrapper has
   * it even if the node then fails.
   */
  static byte[] encodeEffectReport() {
    ByteBuf message = Unpooled.buffer();
    BackendEncoder.writeParameterStatus(
        message, "quorate.immediate_effect_id", UUID.randomUUID().toString());
    return ByteBufUtil.getBytes(message);
  }

  /** It also sends the notices so far, which show the progress of a long procedure. */
  @Override
  public void announceCommit(boolean changesSettings) {
    if (!isCommitAnnounced
        || (changesSettings && reportsCommittedSettings())
        || unsentNotices != null) {
      running.forbidRefusal();
      running.announce(takeOutput(), Reply.COMMITTING_TAG);
    }
    isCommitAnnounced = true;
  }

  @Override
  public void confirmCommit() {
    if (reportsCommittedSettings()) {
      running.announce(Reply.NO_OUTPUT, Reply.COMMITTED_TAG);
    }
  }

  private boolean reportsCommittedSettings() {
    return clusterVersion.isAtLeast(ClusterVersion.V5);
  }

  @Override
  public void yieldToSession() {
    running.sendIntermediate(Reply.Status.PARTIAL, Reply.NO_OUTPUT);
    running.awaitFollowUp();
  }

  @Override
  public boolean hasSentOutput() {
    return running.hasSentIntermediate();
  }

  @Override
  public String getClientText() {
    return request.hasFlag(Execute.LITERAL_TEMPLATE)
        ? LiteralNormalizer.restoreLiterals(
            statement.getText(),
            index -> {
              String value =
                  Texts.decodeUtf8(ByteBuffer.wrap(request.parameters().values()[index]));
              return statement.getDeclaredTypeOids()[index] == 0
                  ? Identifiers.quoteLiteral(value)
                  : value;
            })
        : EnumLiterals.removeAnnotations(statement.getText());
  }

  private Reply execute(SqlEngine engine, SessionState session) {
    try {
      PortalCall call = request.portalCall();
      if (call != null && call.action() == PortalCall.Action.CLOSE) {
        running.portals.closePortal(call.portalId());
        return Reply.COMPLETE;
      }
      if (call != null && call.action() == PortalCall.Action.FETCH) {
        return createFinalReply(createPortalAttempt(session).resumePortal(engine));
      }
      boolean isTemplate = request.hasFlag(Execute.LITERAL_TEMPLATE);
      boolean hadEffects = transaction.hasEffects();
      StatementDescription description;
      ExecutionContext context;
      try {
        description = engine.describe(statement, session, transaction);
        // This precedes the input, whose checks the original text would repeat.
        if (isTemplate && engine.dependsOnConstants(statement, session, transaction)) {
          return Reply.TEMPLATE_REJECTED;
        }
        context = decodeParameters(description.parameterTypes(), engine, session);
      } catch (SqlException error) {
        // The original text may be valid, and if it is not, its error has the right position.
        if (isTemplate && error.getState() != SqlState.QUERY_CANCELED) {
          return Reply.TEMPLATE_REJECTED;
        }
        throw error;
      }
      engine.refuseInputWrite(statement, context, hadEffects);
      clusterVersion = context.getCatalog().getClusterVersion();
      if (request.hasFlag(Execute.STANDALONE)
          && engine.findEffects(statement, session, transaction).contains(Effect.READS_RELATIONS)) {
        throw new NeedsCoordinatorException();
      }
      List<Column> columns = toWireColumns(description.columns());
      if (request.expectedResult() != null && columns != null) {
        request.expectedResult().requireMatch(columns);
      }
      writeDescription(output, columns, request.resultFormats(), request.flags());
      // A replay has no READ ONLY mode, which a routine can observe, as by handling 25006.
      if (session.isReadOnly()
          && !transaction.isReadOnly()
          && engine
              .findEffects(statement, session, transaction)
              .contains(Effect.RUNS_UNANALYZED_CODE)) {
        context.forbidReplay();
      }
      if (request.hasFlag(Execute.EXCLUDE_WRITERS) || WriterExclusion.isRequestedBy(session)) {
        session.setExcludedTables(new ExcludedTables(transaction));
        engine.excludeWriters(statement, session, transaction);
        // The locks may have moved the snapshot to another catalog.
        context = engine.createContext(session, transaction, context.getParameters());
      }
      if (call != null) {
        Object[] parameters = context.getParameters();
        return createFinalReply(
            createPortalAttempt(session)
                .openPortal(() ->
                    engine.openQuery(
                        statement, session, transaction, parameters, request.rowLimit() == 0)));
      }
      if (request.hasFlag(Execute.PAUSE_AT_ROW_LIMIT)) {
        rowEffects = engine.findRowEffects(statement, session, transaction);
      }
      String tag = engine.execute(statement, context, this).getTag();
      if (isCopyOutput) {
        BackendEncoder.writeSignal(output, BackendEncoder.Signal.COPY_DONE);
      }
      return createFinalReply(tag);
    } catch (StatementStoppedException stopped) {
      // A write that was cut short must fail, so that it is undone.
      if (!isStoppable()) {
        throw stopped;
      }
      return createFinalReply(
          rowEffects == RowEffects.NONE ? "SELECT " + rowCount : Reply.SUSPENDED_TAG);
    } finally {
      if (output.capacity() > MAX_RETAINED_BUFFER_BYTES) {
        BUFFERS.remove();
      }
    }
  }

  private PortalAttempt createPortalAttempt(SessionState session) {
    return new PortalAttempt(request, session, transaction, running, this);
  }

  long getRowCount() {
    return rowCount;
  }

  /** Removes from the output of a portal call the row, if any, whose encoding has failed. */
  void discardPartialRow() {
    if (partialRowIndex >= 0) {
      output.writerIndex(partialRowIndex);
    }
  }

  @Override
  public void addRow(Object[] values) {
    if (request.portalCall() != null) {
      partialRowIndex = output.writerIndex();
      super.addRow(values);
      partialRowIndex = -1;
      rowCount++;
      return;
    }
    if (request.hasFlag(Execute.PAUSE_AT_ROW_LIMIT)) {
      addRowAndPause(values);
      return;
    }
    if (request.rowLimit() != 0 && rowCount == request.rowLimit()) {
      return;
    }
    super.addRow(values);
    rowCount++;
    if (rowCount == request.rowLimit() && isStoppable()) {
      throw RunningStatement.STOPPED;
    }
    sendFullChunk();
  }

  @Override
  public void addNotice(Notice notice) {
    int start = output.writerIndex();
    super.addNotice(notice);
    if (unsentNotices == null) {
      unsentNotices = Unpooled.buffer();
    }
    unsentNotices.writeBytes(output, start, output.writerIndex() - start);
    sendFullChunk();
  }

  @Override
  public InputStream startCopyInput(boolean binary, int columnCount) {
    BackendEncoder.writeCopyResponse(output, BackendEncoder.COPY_IN_RESPONSE, binary, columnCount);
    return running.openCopyInput(takeOutput());
  }

  @Override
  public void startCopyOutput(boolean binary, int columnCount) {
    isCopyOutput = true;
    super.startCopyOutput(binary, columnCount);
  }

  @Override
  public void addCopyData(byte[] data, int length) {
    super.addCopyData(data, length);
    sendFullChunk();
  }

  private void addRowAndPause(Object[] values) {
    super.addRow(values);
    if (++rowCount % request.rowLimit() != 0 || rowEffects == RowEffects.NONE) {
      sendFullChunk();
    } else if (rowEffects == RowEffects.IN_OUTPUTS) {
      // If no row follows, the statement ends instead, and so can be replayed.
      isPauseDue = true;
    } else {
      pause();
    }
  }

  @Override
  public void startRow() {
    if (isPauseDue) {
      isPauseDue = false;
      pause();
    }
  }

  private void pause() {
    transaction.forbidRerun();
    running.pause(this::takeOutput);
  }

  /** As in PostgreSQL, a query that writes no rows runs only as far as its rows are read. */
  private boolean isStoppable() {
    return statement.getKind() == StatementKind.READ || statement.isQueryWithoutWrites();
  }

  /** Returns whether the output must be sent before it grows further. */
  boolean isChunkFull() {
    int sizeBytes = output.writerIndex();
    if (sizeBytes < READ_CHUNK_BYTES) {
      return false;
    }
    mayBufferMore =
        mayBufferMore
            && sizeBytes < FIRST_WRITE_CHUNK_BYTES
            && StatementMemory.tryReserveBuffer(2L * Integer.highestOneBit(sizeBytes));
    return !mayBufferMore;
  }

  private void sendFullChunk() {
    if (request.portalCall() != null || !isChunkFull()) {
      return;
    }
    if (running.isAnswered() && statement.getKind() == StatementKind.READ) {
      answeredOutput = answeredOutput == null ? new ReplyDigest.Builder() : answeredOutput;
      answeredOutput.addChunk(takeOutput());
      return;
    }
    if (localStreamSession != null && isPlainQuery(localStreamSession)) {
      ((LocalTransaction) transaction).stopRecording();
    }
    transaction.forbidRerun();
    StatementMemory.reserveValue(READ_CHUNK_BYTES);
    running.sendIntermediate(Reply.Status.PARTIAL, takeOutput());
  }

  /** Lets a query of a {@link LocalTransaction} stream, if nothing in it needs the coordinator. */
  void allowLocalStreaming(SessionState session) {
    localStreamSession = session;
  }

  /** Before cluster version 5, a coordinator could not compare such output in a replay. */
  private boolean isPlainQuery(SessionState session) {
    return clusterVersion.isAtLeast(ClusterVersion.V5)
        && statement.getKind() == StatementKind.READ
        && request.rowLimit() == 0
        && PlanEffects.of(Effect.READS_RELATIONS).containsAll(session.getPlanEffects())
        && session.getVolatileValues().tryWaiveReplay();
  }

  /** Returns the digest of all output of this attempt at an answered step. Call it once. */
  ReplyDigest digestOutput(Reply finalReply) {
    return answeredOutput == null ? ReplyDigest.of(finalReply) : answeredOutput.build(finalReply);
  }

  private Reply createFinalReply(String tag) {
    boolean isSuspended =
        !request.hasFlag(Execute.PAUSE_AT_ROW_LIMIT)
            && request.portalCall() == null
            && request.rowLimit() != 0
            && rowCount == request.rowLimit();
    return new Reply(
        Reply.Status.COMPLETE,
        takeOutput(),
        isSuspended ? Reply.SUSPENDED_TAG : tag,
        0,
        null,
        null);
  }

  private byte[] takeOutput() {
    byte[] bytes = output.isReadable() ? ByteBufUtil.getBytes(output) : Reply.NO_OUTPUT;
    output.clear();
    unsentNotices = null;
    return bytes;
  }

  /** Returns a context that has the values of the parameters. */
  private ExecutionContext decodeParameters(
      List<DataType> types, SqlEngine engine, SessionState session) {
    var values = request.parameters().values();
    Object[] parameters = values.length == 0 ? SqlEngine.NO_PARAMETERS : new Object[values.length];
    ExecutionContext context = engine.createContext(session, transaction, parameters);
    long parsedBytes = 0;
    for (int index = 0; index < values.length; index++) {
      if (values[index] != null) {
        if (values[index].length >= StatementMemory.MIN_LARGE_BYTES) {
          // Decoding it would hold up an event loop, and a worker would then decode it again.
          transaction.countWork(values[index].length / PARAMETER_BYTES_PER_ROW);
          StatementMemory.reserveValue(values[index].length);
        }
        DataType type = types.get(index);
        // The literals of a template do not have the client's encoding.
        parameters[index] =
            request.hasFlag(Request.Execute.LITERAL_TEMPLATE)
                ? type.parseText(Texts.decodeUtf8(ByteBuffer.wrap(values[index])), context)
                : type.decodeValue(
                    values[index], request.parameters().formats().isBinary(index), context);
        parsedBytes = Values.reserveParsedRow(parsedBytes, parameters[index]);
      } else {
        var _ = types.get(index).checkDomain(null, context);
      }
    }
    return context;
  }
}
