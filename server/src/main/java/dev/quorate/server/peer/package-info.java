/**
 * Sockets between nodes.
 *
 * <p>{@link dev.quorate.server.peer.PeerEndpoint} opens and accepts channels, each of one {@link
 * dev.quorate.server.peer.ChannelKind}. {@link dev.quorate.server.peer.PeerLinks} keeps the
 * replication protocol's channels connected.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>No byte reaches a channel's user before both sides have checked the format version, the
 *       node IDs and the cluster ID, inside mutual TLS if there is a cluster secret.
 *   <li>Heartbeats and votes have their own sockets, so they never queue behind log events.
 *   <li>Delivery is best-effort and every buffer is bounded. The protocol resends what it needs.
 * </ul>
 */
package dev.quorate.server.peer;
