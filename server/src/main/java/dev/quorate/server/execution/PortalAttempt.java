package dev.quorate.server.execution;

import static java.util.Objects.requireNonNull;

import dev.quorate.server.execution.OpenPortals.OpenPortal;
import dev.quorate.server.execution.OpenPortals.Progress;
import dev.quorate.sql.OpenQuery;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.Transaction;
import java.util.List;
import java.util.function.Supplier;

/** The part of an {@link ExecuteAttempt} that opens or continues a query of {@link OpenPortals}. */
final class PortalAttempt {
  private final Request.Execute request;
  private final int portalId;
  private final SessionState session;
  private final Transaction transaction;
  private final RunningStatement running;
  private final ExecuteAttempt sink;

  PortalAttempt(
      Request.Execute request,
      SessionState session,
      Transaction transaction,
      RunningStatement running,
      ExecuteAttempt sink) {
    this.request = request;
    this.session = session;
    this.transaction = transaction;
    this.running = running;
    this.sink = sink;
    portalId = requireNonNull(request.portalCall()).portalId();
  }

  /** Opens the query of {@code opener}, computes its first rows, and returns the reply's tag. */
  String openPortal(Supplier<OpenQuery> opener) {
    OpenPortal portal = running.portals.addPortal(portalId, running);
    session.clearPlanEffects();
    OpenQuery query = opener.get();
    portal.setQuery(query);
    if (request.hasFlag(Request.Execute.STANDALONE) && !(query.isSingleRow() && needsRow())) {
      // A portal that stays open needs its session's transaction.
      throw new NeedsCoordinatorException();
    }
    boolean mayReadTables =
        query.readsTables() || session.getPlanEffects().contains(Effect.RUNS_UNANALYZED_CODE);
    portal.isReopened = running.isAnswered() && !session.isSerializable() && mayReadTables;
    if (computeRows(portal)) {
      return "SELECT " + sink.getRowCount();
    }
    portal.setFrame(transaction.suspendStatement());
    portal.reserveRetainedMemory();
    return Reply.SUSPENDED_TAG;
  }

  /** Computes further rows, and returns the reply's tag. */
  String resumePortal(SqlEngine engine) {
    OpenPortal portal = running.portals.activatePortal(portalId, running);
    // A bound portal that has sent no row starts as if its Bind had come after the failover.
    boolean needsFirstSnapshot =
        portal.progress == Progress.PARTLY_READ || request.hasFlag(Request.Execute.BOTH_FORMATS);
    if (portal.isReopened && needsFirstSnapshot && !running.isAnswered()) {
      throw OpenPortals.createLostSnapshotError();
    }
    portal.isReopened &= running.isAnswered();
    OpenQuery query = portal.getQuery();
    query.updateCatalog(engine.createContext(session, transaction).getCatalog());
    boolean isComplete =
        portal
            .getFrame()
            .resume(() -> {
              if (portal.progress == Progress.PARTLY_READ) {
                transaction.forbidRerun();
              } else {
                query.rewind();
              }
              return computeRows(portal);
            });
    if (isComplete) {
      return "SELECT " + sink.getRowCount();
    }
    portal.reserveRetainedMemory();
    return Reply.SUSPENDED_TAG;
  }

  /** Returns whether the query has ended. */
  private boolean computeRows(OpenPortal portal) {
    OpenQuery query = portal.getQuery();
    boolean readsAhead = query.mayReadAhead() && canReformat(query.getColumns());
    try {
      return query.fetchRows(
          sink,
          () ->
              // Finding that no row follows ends the query, so that it can run on any node.
              (query.isSingleRow() && sink.getRowCount() == 1)
                  || ((readsAhead || needsRow()) && !sink.isChunkFull()));
    } catch (SqlException error) {
      // Cardinality violations and data exceptions come from a row, which may never be fetched.
      if (!readsAhead
          || (needsRow() && sink.getRowCount() == 0)
          || !error.getState().getCode().matches("2[12]...")) {
        throw error;
      }
      sink.discardPartialRow();
      portal.error = error;
      return false;
    }
  }

  private boolean needsRow() {
    return sink.getRowCount() < request.rowLimit();
  }

  /** Returns whether the session can give buffered rows the output settings of a later fetch. */
  private boolean canReformat(List<ResultColumn> columns) {
    boolean knowsTypes =
        request.expectedResult() != null || request.hasFlag(Request.Execute.DESCRIBE_ROWS);
    for (ResultColumn column : columns) {
      DataType type = column.type();
      DataType scalarType = type.isArray() ? type.getElementType() : type;
      if (scalarType.isRow()
          || (!Types.isBuiltIn(type.getBaseType()) && ResultEncoder.dependsOnSettings(type))
          || (type.isArray() && scalarType.isDomain())
          || Types.isOidAlias(scalarType)
          || (!knowsTypes && ResultEncoder.dependsOnSettings(type))
          || ResultEncoder.hasInexactText(type, session)) {
        return false;
      }
    }
    // A row that cannot be encoded must not fail before its fetch.
    return session.getClientEncoding() == Encoding.UTF8;
  }
}
