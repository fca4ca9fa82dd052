/**
 * Administration of a running cluster: switchover, membership, replica checksums, backups and the
 * log archive.
 *
 * <p>{@link dev.quorate.server.admin.AdminFunctions} offers each as a SQL function, on any node.
 * {@link dev.quorate.server.admin.Administration} sends the work to the node that must do it.
 *
 * <p>Invariants: every operation needs a superuser, blocks only its own thread, and is not resent,
 * so it runs at most once.
 */
package dev.quorate.server.admin;
