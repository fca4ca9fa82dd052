package dev.quorate.server.session;

import dev.quorate.pgwire.FrontendMessage;
import dev.quorate.server.execution.Pipeline;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.StatementSource;
import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the executions that a client has pipelined behind the current one, as in a JDBC batch, so
 * that they can be forwarded together. It accepts only messages whose handling on this node cannot
 * fail: the session must submit every request that it returns.
 */
final class PipelineLookahead {
  private static final int MAX_REQUEST_COUNT = 128;

  private PipelineLookahead() {}

  static Pipeline findRequests(
      ClientInput input,
      PreparedStatements statements,
      Portals portals,
      SqlEngine engine,
      Predicate<PreparedStatement> hasVerifiedLiterals) {
    List<Request.Execute> requests = new ArrayList<>();
    int index = 0;
    PreparedStatement unnamed = statements.find("");
    while (requests.size() < MAX_REQUEST_COUNT) {
      if (input.peek(index) instanceof FrontendMessage.Parse parse) {
        unnamed = parseUnnamedStatement(parse, engine);
        if (unnamed == null) {
          break;
        }
        index++;
      }
      if (!(input.peek(index++) instanceof FrontendMessage.Bind bind)) {
        break;
      }
      boolean isDescribed =
          input.peek(index) instanceof FrontendMessage.Describe describe
              && describe.target() == FrontendMessage.Target.PORTAL
              && describe.name().isEmpty();
      index += isDescribed ? 1 : 0;
      Portal portal =
          bindUnnamedPortal(
              bind,
              bind.statementName().isEmpty() ? unnamed : statements.find(bind.statementName()));
      if (portal == null
          || !hasVerifiedLiterals.test(portal.prepared)
          || !(input.peek(index++) instanceof FrontendMessage.Execute execute)
          || !execute.portalName().isEmpty()) {
        break;
      }
      if (isCommit(portal.prepared.getStatement())) {
        return new Pipeline(requests, !portals.hasIncompleteHeldCursor());
      }
      if (mayBufferRows(portal, execute.rowLimit())) {
        break;
      }
      // Before Sync, a row limit is part of the request.
      if (execute.rowLimit() != 0 && !(input.peek(index) instanceof FrontendMessage.Bind)) {
        break;
      }
      requests.add(portal.createRequest(isDescribed ? MessageHandler.DESCRIBE_PORTAL : 0, 0));
    }
    return new Pipeline(requests, false);
  }

  /** Returns whether the reply may go through a {@link RowSpool}, which can fail on this node. */
  static boolean mayBufferRows(Portal portal, int rowLimit) {
    return rowLimit != 0 && !portal.prepared.getCommand().isPlainWrite();
  }

  private static boolean isCommit(@Nullable SqlStatement statement) {
    return statement != null
        && statement.getSyntaxTree() instanceof TransactionStatement.Commit commit
        && !commit.chain();
  }

  private static @Nullable PreparedStatement parseUnnamedStatement(
      FrontendMessage.Parse parse, SqlEngine engine) {
    if (!parse.statementName().isEmpty()
        || parse.sql().length() > StatementSource.MAX_INLINE_LENGTH) {
      return null;
    }
    try {
      return new PreparedStatement(engine.prepare(parse.sql(), parse.parameterTypeOids()), null);
    } catch (SqlException _) {
      // The session reports the error when it reaches the message.
      return null;
    }
  }

  private static @Nullable Portal bindUnnamedPortal(
      FrontendMessage.Bind bind, @Nullable PreparedStatement prepared) {
    if (prepared == null
        || prepared.commitsAtOnce()
        || !bind.portalName().isEmpty()
        || prepared.needsAnalysis(bind)) {
      return null;
    }
    SqlStatement statement = prepared.getStatement();
    Request.Parameters parameters =
        new Request.Parameters(bind.parameterFormats(), bind.parameterValues());
    boolean isValid =
        statement != null
            && (statement.getKind() == StatementKind.READ
                || statement.getKind() == StatementKind.WRITE
                || isCommit(statement))
            && parameters.values().length == prepared.getParameterCount()
            && parameters.formats().covers(prepared.getParameterCount());
    Portal portal = new Portal(prepared, parameters, bind.resultFormats());
    return isValid && !Portals.isLarge(portal) ? portal : null;
  }
}
