package dev.quorate.server.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/** The two ends of a forwarding channel, and the bytes in transit between them. */
public final class ForwardingConnection {
  /** One direction. The sender's close follows its bytes. */
  public final class Stream {
    private final Queue<Runnable> deliveries = new ArrayDeque<>();
    private long resumeMicros;
    private boolean isCut;

    /** Delays what is in transit, and what follows it. */
    public void stall(long durationMicros) {
      resumeMicros = Math.max(resumeMicros, loop.readMicros() + durationMicros);
    }

    /** Loses what is in transit, and what follows it. */
    public void cut() {
      isCut = true;
    }

    private void send(Runnable delivery) {
      deliveries.add(delivery);
      loop.runAfter(loop.random.nextInt(cluster.maxForwardingLatencyMicros), this::deliverNext);
    }

    private void deliverNext() {
      if (loop.readMicros() < resumeMicros) {
        loop.runAfter(resumeMicros - loop.readMicros(), this::deliverNext);
      } else if (!isCut) {
        deliveries.remove().run();
      }
    }
  }

  private static final int HEARTBEAT_BYTES = 9;

  public final Stream requests = new Stream();
  public final Stream replies = new Stream();
  public final SimulatedChannel clientEnd;
  public final SimulatedChannel serverEnd;

  private final SimulatedCluster cluster;
  private final SimulatedEventLoop loop;

  public ForwardingConnection(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.loop;
    clientEnd = createEnd(requests);
    serverEnd = createEnd(replies);
  }

  private SimulatedChannel createEnd(Stream output) {
    return new SimulatedChannel(
        loop,
        bytes -> {
          output.send(() -> getReceiver(output).receive(bytes));
          if (bytes.length > HEARTBEAT_BYTES) {
            cluster.reportActivity();
          }
        },
        () -> output.send(() -> getReceiver(output).closeNow()));
  }

  private SimulatedChannel getReceiver(Stream stream) {
    return stream.equals(requests) ? serverEnd : clientEnd;
  }
}
