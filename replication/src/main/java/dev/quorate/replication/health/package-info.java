/**
 * Decides whether a node is slow, and when a coordinator hands over by itself.
 *
 * <p>The classes have no I/O, clock or randomness. Safety depends on none of their decisions, and
 * their times scale with the election timeout. See journal/slow-nodes.md.
 */
package dev.quorate.replication.health;
