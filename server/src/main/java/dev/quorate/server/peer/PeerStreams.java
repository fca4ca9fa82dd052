package dev.quorate.server.peer;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs blocking conversations with peers, each on a channel of its own. */
public final class PeerStreams {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerStreams.class);

  /** One side of a conversation. The side that opened the channel writes first. */
  @FunctionalInterface
  public interface Handler {
    void handleStreams(int peerId, InputStream input, OutputStream output) throws IOException;
  }

  private final PeerEndpoint endpoint;
  private final EventLoop eventLoop;

  public PeerStreams(PeerEndpoint endpoint, EventLoop eventLoop) {
    this.endpoint = endpoint;
    this.eventLoop = eventLoop;
  }

  /** Runs {@code handler} on a new thread for each channel of {@code kind} that a peer opens. */
  public void setHandler(ChannelKind kind, Handler handler) {
    endpoint.setAcceptor(
        kind,
        eventLoop,
        (hello, channel) -> {
          ChannelStreams streams = new ChannelStreams(channel);
          Thread.ofPlatform()
              .name("peer-stream-" + hello.senderId())
              .daemon()
              .start(() -> runHandler(handler, hello, streams));
        });
  }

  private static void runHandler(Handler handler, Hello hello, ChannelStreams streams) {
    try (streams) {
      handler.handleStreams(hello.senderId(), streams.getInput(), streams.getOutput());
    } catch (IOException | RuntimeException e) {
      LOGGER.warn(
          "a {} channel from node {} failed: {}", hello.kind(), hello.senderId(), e.toString());
    }
  }

  /** Opens a channel, runs {@code handler} on the calling thread, and closes the channel. */
  public void exchange(int peerId, ChannelKind kind, Handler handler) throws IOException {
    CompletableFuture<ChannelStreams> opened = new CompletableFuture<>();
    try {
      endpoint
          .openChannel(
              peerId, kind, eventLoop, (_, channel) -> opened.complete(new ChannelStreams(channel)))
          .join();
    } catch (CompletionException e) {
      throw new IOException("cannot reach node " + peerId + ": " + e.getCause(), e);
    }
    try (ChannelStreams streams = opened.join()) {
      handler.handleStreams(peerId, streams.getInput(), streams.getOutput());
    }
  }
}
