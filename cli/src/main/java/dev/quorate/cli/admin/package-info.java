/**
 * The commands that operate a cluster. Those for a running cluster call its SQL functions as a
 * superuser; {@code restore} and {@code recover} work on the data directory of a stopped node.
 *
 * <p>Invariants: no command overwrites data, and a backup has a manifest only once it is verified.
 */
package dev.quorate.cli.admin;
