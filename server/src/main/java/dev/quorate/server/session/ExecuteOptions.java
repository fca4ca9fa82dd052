package dev.quorate.server.session;

/**
 * How one execution of a portal relates to the messages around it.
 *
 * @param rowLimit the number of rows after which the portal is suspended, or 0
 * @param describeFlags the description that is to precede the rows, as flags of {@link
 *     dev.quorate.server.execution.Request.Execute}
 * @param isInScript whether it is one of several statements of a simple query
 * @param isLast whether the implicit transaction, if there is one, ends right after it
 */
record ExecuteOptions(int rowLimit, int describeFlags, boolean isInScript, boolean isLast) {}
