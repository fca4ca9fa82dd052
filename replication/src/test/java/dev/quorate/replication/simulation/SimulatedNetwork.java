package dev.quorate.replication.simulation;

import dev.quorate.replication.MessageCodec;
import dev.quorate.replication.PeerMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntBinaryOperator;

/** Delivers messages with delay, loss, duplication and reordering, unless a cut blocks them. */
public final class SimulatedNetwork {
  /** Blocks some traffic, in one direction or both. */
  @FunctionalInterface
  public interface Cut {
    boolean blocks(int senderId, int recipientId, boolean bulk);
  }

  /** Selects single messages, for a scripted scenario. */
  @FunctionalInterface
  public interface MessageFilter {
    boolean matches(int recipientId, PeerMessage message);
  }

  /** A message that a filter removed, which a scenario may deliver later. */
  public record Intercepted(int recipientId, PeerMessage message) {}

  /**
   * The quality of all links.
   *
   * @param stragglerRate the share of messages that take up to {@code maxStragglerMillis}
   */
  public record Conditions(
      int maxLatencyMillis,
      double lossRate,
      double duplicateRate,
      double stragglerRate,
      int maxStragglerMillis) {
    public static final Conditions RELIABLE = new Conditions(1, 0, 0, 0, 0);
  }

  /**
   * Places the nodes in {@code zoneCount} zones in turn, which are {@code roundTripMillis} apart.
   */
  public record Topology(int zoneCount, int roundTripMillis) {
    public static final Topology ONE_ZONE = new Topology(1, 0);

    public int getDelayMillis(int senderId, int recipientId) {
      return senderId % zoneCount == recipientId % zoneCount ? 0 : roundTripMillis / 2;
    }
  }

  private record Interceptor(MessageFilter filter, List<Intercepted> intercepted) {}

  private static final double CODEC_RATE = 0.02;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final List<Cut> cuts = new ArrayList<>();
  private final List<Interceptor> interceptors = new ArrayList<>();

  /** The last delivery time of each connection, which keeps its ordinary messages in order. */
  private final Map<Integer, Long> lastDeliveryMillis = new HashMap<>();

  private Conditions conditions = Conditions.RELIABLE;
  private IntBinaryOperator delays = Topology.ONE_ZONE::getDelayMillis;

  SimulatedNetwork(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.random = cluster.random;
  }

  public void setConditions(Conditions conditions) {
    this.conditions = conditions;
  }

  /** Sets the milliseconds that are added to each message, by sender and recipient. */
  public void setDelays(IntBinaryOperator delays) {
    this.delays = delays;
  }

  public Cut addCut(Cut cut) {
    cuts.add(cut);
    return cut;
  }

  public void removeCut(Cut cut) {
    cuts.remove(cut);
  }

  /** Separates the given nodes from all others, in both directions. */
  public Cut partition(Integer... nodeIds) {
    List<Integer> side = List.of(nodeIds);
    return addCut((from, to, _) -> side.contains(from) != side.contains(to));
  }

  /** Removes the matching messages until {@link #heal}, and collects them in the result. */
  public List<Intercepted> intercept(MessageFilter filter) {
    interceptors.add(new Interceptor(filter, new ArrayList<>()));
    return interceptors.getLast().intercepted();
  }

  /** Ends the interception that returned {@code intercepted}. */
  @SuppressWarnings("ReferenceEquality") // Two interceptions may have collected equal lists.
  public void stopIntercepting(List<Intercepted> intercepted) {
    interceptors.removeIf(interceptor -> interceptor.intercepted() == intercepted);
  }

  /** Delivers intercepted messages now, whatever blocks their links. */
  public void deliver(List<Intercepted> messages) {
    for (Intercepted intercepted : List.copyOf(messages)) {
      cluster.getNode(intercepted.recipientId()).receive(intercepted.message());
    }
  }

  /** Removes all cuts and interceptors. */
  public void heal() {
    cuts.clear();
    interceptors.clear();
  }

  boolean isBlocked(int senderId, int recipientId, boolean bulk) {
    for (Cut cut : cuts) {
      if (cut.blocks(senderId, recipientId, bulk)) {
        return true;
      }
    }
    return false;
  }

  void send(int recipientId, PeerMessage message) {
    for (Interceptor interceptor : interceptors) {
      if (interceptor.filter().matches(recipientId, message)) {
        interceptor.intercepted().add(new Intercepted(recipientId, message));
        return;
      }
    }
    if (recipientId > cluster.getNodes().size()
        || isBlocked(message.senderId(), recipientId, message.isBulk())
        || random.nextDouble() < conditions.lossRate()) {
      return;
    }
    PeerMessage received = random.nextDouble() < CODEC_RATE ? passThroughCodec(message) : message;
    SimulatedNode recipient = cluster.getNode(recipientId);
    for (int copies = random.nextDouble() < conditions.duplicateRate() ? 2 : 1;
        copies > 0;
        copies--) {
      long delayMillis =
          random.nextDouble() < conditions.stragglerRate()
              ? delays.applyAsInt(message.senderId(), recipientId)
                  + random.nextInt(conditions.maxStragglerMillis())
              : drawOrderedDelay(message.senderId(), recipientId, message.isBulk());
      cluster.scheduler.schedule(delayMillis, () -> recipient.receive(received));
    }
  }

  /** Closes both connections from {@code senderId}, behind the messages in transit. */
  void closeConnections(int senderId, SimulatedNode recipient) {
    for (boolean bulk : new boolean[] {false, true}) {
      if (!isBlocked(senderId, recipient.getId(), bulk)) {
        cluster.scheduler.schedule(
            drawOrderedDelay(senderId, recipient.getId(), bulk),
            () -> recipient.submit(replica -> replica.onConnectionClosed(senderId)));
      }
    }
  }

  private long drawOrderedDelay(int senderId, int recipientId, boolean bulk) {
    long nowMillis = cluster.scheduler.getNowMillis();
    int connection = (senderId << 13) | (recipientId << 1) | (bulk ? 1 : 0);
    long deliveryMillis =
        nowMillis
            + delays.applyAsInt(senderId, recipientId)
            + random.nextInt(conditions.maxLatencyMillis() + 1);
    return lastDeliveryMillis.merge(connection, deliveryMillis, Math::max) - nowMillis;
  }

  private static PeerMessage passThroughCodec(PeerMessage message) {
    ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.getEncodedSize(message));
    MessageCodec.encode(message, buffer);
    return MessageCodec.decode(buffer.flip());
  }
}
