package dev.quorate.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakeHandlerTest {
  private static final String VERSION_3_0 = "\0\3\0\0";
  private static final String CANCEL_REQUEST = "\4\322\26\56";
  private static final String USER = "user\0app\0\0";

  @Test
  void asksForTheInitialResponseIfTheClientLeavesItOut() {
    EmbeddedChannel channel = createChannel(true);
    assertThat(exchange(channel, "", VERSION_3_0 + USER)).endsWith("SCRAM-SHA-256\0\0");

    assertThat(exchange(channel, "p", "SCRAM-SHA-256\0\377\377\377\377"))
        .isEqualTo("R\0\0\0\10\0\0\0\13");
    assertThat(exchange(channel, "p", "n,,n=,r=nonce")).contains("r=nonce", ",i=4096");
  }

  @Test
  void offersVersion30ToANewerClientAndNamesTheUnknownOptions() {
    assertThat(exchange(createChannel(true), "", "\0\3\0\2" + "_pq_.a\0on\0" + USER))
        .startsWith("v\0\0\0\23" + VERSION_3_0 + "\0\0\0\1_pq_.a\0R");
  }

  @Test
  void refusesDataAfterTheTerminatorOfTheStartupPacket() {
    EmbeddedChannel channel = createChannel(true);

    assertThat(exchange(channel, "", VERSION_3_0 + USER + "x")).contains("FATAL", "08P01");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void reportsADefectInTheCreationOfTheSession() {
    EmbeddedChannel channel = createChannel(false);

    assertThat(exchange(channel, "", VERSION_3_0 + USER)).contains("FATAL", "XX000");
    assertThat(channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "192.0.2.1, true, 28000",
    "2001:db8::1, true, 28000",
    "192.0.2.1, false, SCRAM",
    "127.0.0.1, true, SCRAM",
    "::1, true, SCRAM"
  })
  void requiresTlsFromClientsOnOtherHosts(String address, boolean requiresTls, String expected) {
    EmbeddedChannel channel = createChannel(address, requiresTls, new FailingListener(true));

    assertThat(exchange(channel, "", VERSION_3_0 + USER)).contains(expected);
  }

  @Test
  void keepsAnUnencryptedCancelRequestOpenUntilItIsDelivered() {
    FailingListener listener = new FailingListener(true);
    EmbeddedChannel channel = createChannel("192.0.2.1", true, listener);

    assertThat(exchange(channel, "", CANCEL_REQUEST + "pid key ")).isEmpty();
    assertThat(channel.isOpen()).isTrue();
    listener.cancellation().complete(null);
    assertThat(channel.isOpen()).isFalse();
  }

  private static EmbeddedChannel createChannel(
      String clientAddress, boolean requiresTls, HandshakeListener listener) {
    EmbeddedChannel channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral(clientAddress), 1);
          }
        };
    channel
        .pipeline()
        .addLast(
            new HandshakeHandler(
                null, requiresTls, new HandshakeLimiter(channel.eventLoop()), listener));
    return channel;
  }

  private static EmbeddedChannel createChannel(boolean isPasswordRequired) {
    return createChannel("127.0.0.1", false, new FailingListener(isPasswordRequired));
  }

  /** Sends one message, whose {@code type} is empty at startup, and returns all replies. */
  private static String exchange(EmbeddedChannel channel, String type, String body) {
    channel.writeInbound(
        Unpooled.buffer()
            .writeBytes(type.getBytes(ISO_8859_1))
            .writeInt(Integer.BYTES + body.length())
            .writeBytes(body.getBytes(ISO_8859_1)));
    StringBuilder replies = new StringBuilder();
    for (ByteBuf reply = channel.readOutbound(); reply != null; reply = channel.readOutbound()) {
      replies.append(reply.toString(ISO_8859_1));
      reply.release();
    }
    return replies.toString();
  }

  private record FailingListener(boolean isPasswordRequired, CompletableFuture<?> cancellation)
      implements HandshakeListener {
    FailingListener(boolean isPasswordRequired) {
      this(isPasswordRequired, new CompletableFuture<>());
    }

    @Override
    public CompletableFuture<Authentication> getAuthentication(
        String user, Map<String, String> parameters) {
      return CompletableFuture.completedFuture(
          new Authentication(
              isPasswordRequired ? new ScramDecoys(null).createVerifier(user) : null));
    }

    @Override
    public ChannelHandler createSessionHandler(Map<String, String> parameters) {
      throw new IllegalStateException("no session can be created");
    }

    @Override
    public CompletableFuture<?> cancelStatement(int processId, int secretKey) {
      return cancellation;
    }
  }
}
