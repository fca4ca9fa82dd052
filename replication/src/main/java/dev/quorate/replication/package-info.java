/**
 * The vocabulary of the replication protocol: log events, peer messages, durable state, and the
 * inputs ({@link dev.quorate.replication.Replica}) and outputs ({@link
 * dev.quorate.replication.Effects}) of its state machine.
 *
 * <p>All values are immutable. Every encoding starts with a format version, or travels in a
 * container that does, and every decoder rejects bad input with {@link
 * dev.quorate.replication.MalformedDataException} and allocates in proportion to its input.
 */
package dev.quorate.replication;
