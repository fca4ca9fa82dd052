package dev.quorate.server.session;

import dev.quorate.server.execution.Request;

/**
 * How one execution of a portal relates to the messages around it.
 *
 * @param rowLimit the number of rows after which the portal is suspended, or 0
 * @param describeFlags the description that is to precede the rows, as flags of {@link
 *     Request.Execute}
 * @param isLast whether the implicit transaction, if there is one, ends right after it
 */
record ExecuteOptions(Origin origin, int rowLimit, int describeFlags, boolean isLast) {
  enum Origin {
    EXECUTE_MESSAGE,
    /** The only statement of a simple query. */
    SINGLE_QUERY,
    /** One of several statements of a simple query. */
    SCRIPT
  }

  static ExecuteOptions forSimpleQuery(boolean isInScript, boolean isLast) {
    return new ExecuteOptions(
        isInScript ? Origin.SCRIPT : Origin.SINGLE_QUERY, 0, Request.Execute.DESCRIBE_ROWS, isLast);
  }

  boolean isExtended() {
    return origin == Origin.EXECUTE_MESSAGE;
  }

  boolean isInScript() {
    return origin == Origin.SCRIPT;
  }
}
