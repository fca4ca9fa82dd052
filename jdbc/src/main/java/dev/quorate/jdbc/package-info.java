/**
 * A JDBC driver for {@code jdbc:quorate:} URLs, which wraps pgjdbc and survives the failure of the
 * node that a connection is on.
 *
 * <ul>
 *   <li>A lost connection becomes SQLSTATE 40001 only when the work did not and will not commit.
 *   <li>A commit whose reply is lost is resolved by transaction ID on another node. An outcome that
 *       cannot be determined is 08007.
 *   <li>No statement is resent to another node, and no part of a lost transaction can commit on the
 *       next node.
 *   <li>A connection whose session state cannot be restored closes instead of reconnecting.
 * </ul>
 */
package dev.quorate.jdbc;
