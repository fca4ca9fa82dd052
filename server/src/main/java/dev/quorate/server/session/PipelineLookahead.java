package dev.quorate.server.session;

import dev.quorate.pgwire.FrontendMessage;
import dev.quorate.server.execution.Request;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the executions that a client has pipelined behind the current one, as in a JDBC batch, so
 * that they can be forwarded together. It accepts only messages whose handling on this node cannot
 * fail or change what a later one means: the session must submit every request that it returns.
 */
final class PipelineLookahead {
  private static final int MAX_REQUEST_COUNT = 128;

  private PipelineLookahead() {}

  static List<Request.Execute> findRequests(ClientInput input, PreparedStatements statements) {
    List<Request.Execute> requests = new ArrayList<>();
    int index = 0;
    while (requests.size() < MAX_REQUEST_COUNT
        && input.peek(index++) instanceof FrontendMessage.Bind bind) {
      boolean isDescribed =
          input.peek(index) instanceof FrontendMessage.Describe describe
              && describe.target() == FrontendMessage.Target.PORTAL
              && describe.name().isEmpty();
      index += isDescribed ? 1 : 0;
      Portal portal = bindUnnamedPortal(bind, statements);
      if (portal == null
          || !(input.peek(index++) instanceof FrontendMessage.Execute execute)
          || !execute.portalName().isEmpty()) {
        break;
      }
      // Before Sync, a row limit is part of the request.
      if (execute.rowLimit() != 0 && !(input.peek(index) instanceof FrontendMessage.Bind)) {
        break;
      }
      requests.add(portal.createRequest(isDescribed ? MessageHandler.DESCRIBE_PORTAL : 0, 0));
    }
    return requests;
  }

  private static @Nullable Portal bindUnnamedPortal(
      FrontendMessage.Bind bind, PreparedStatements statements) {
    PreparedStatement prepared = statements.find(bind.statementName());
    if (prepared == null
        || !bind.portalName().isEmpty()
        || (prepared.getDescription() == null && !bind.statementName().isEmpty())) {
      return null;
    }
    SqlStatement statement = prepared.getStatement();
    Request.Parameters parameters =
        new Request.Parameters(bind.parameterFormats(), bind.parameterValues());
    boolean isValid =
        statement != null
            && (statement.getKind() == StatementKind.READ
                || statement.getKind() == StatementKind.WRITE)
            && parameters.values().length == prepared.getParameterCount()
            && parameters.formats().covers(prepared.getParameterCount());
    return isValid ? new Portal(prepared, parameters, bind.resultFormats()) : null;
  }
}
