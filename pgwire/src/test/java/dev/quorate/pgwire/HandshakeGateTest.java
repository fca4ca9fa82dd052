package dev.quorate.pgwire;

import static dev.quorate.pgwire.HandshakeGate.IDLE_TIMEOUT_MILLIS;
import static dev.quorate.pgwire.HandshakeLimiter.MAX_WINDOW;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The server declines TLS here, so each client that has had its reply holds its permit. */
class HandshakeGateTest implements HandshakeListener {
  private static final String HOST = "192.0.2.1";

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nowNanos;
  private boolean hasRetransmitted;
  private long idleMillis;
  private boolean isLookupBlocked;
  private int startCount;
  private final HandshakeLimiter limiter = new HandshakeLimiter(tasks::add, () -> nowNanos);
  private final List<String> calls = new ArrayList<>();

  @Test
  void furtherClientsWaitUntilAHandshakeEnds() {
    List<EmbeddedChannel> active = requestTls(HOST, MAX_WINDOW);
    List<EmbeddedChannel> waiting = requestTls(HOST, 4);
    assertThat(countAnswered(active)).isEqualTo(MAX_WINDOW);
    assertThat(countAnswered(waiting)).isZero();
    assertThat(startCount).isEqualTo(MAX_WINDOW);

    send(active.get(0), createStartupPacket());
    assertThat(calls).containsExactly("authenticate", "create session");
    assertThat(countAnswered(waiting)).isEqualTo(1);
    close(active.get(1));
    assertThat(countAnswered(waiting)).isEqualTo(2);
    advanceTime(active.get(2), HandshakeGate.PERMIT_TIMEOUT_MILLIS);
    close(active.get(2));
    assertThat(countAnswered(waiting)).isEqualTo(3);
    assertThat(waiting.getLast().outboundMessages()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "12, 8", "500, 16"})
  void fewHandshakesStartInEachIteration(long iterationMillis, long expectedCount) {
    List<EmbeddedChannel> clients = IntStream.range(0, 100).mapToObj(_ -> connect(HOST)).toList();
    clients.forEach(client -> client.writeInbound(createTlsRequest()));

    for (int iteration = 1; iteration <= 3; iteration++) {
      nowNanos += MILLISECONDS.toNanos(iterationMillis);
      tasks.remove().run();
      assertThat(countAnswered(clients)).isEqualTo(iteration * expectedCount);
    }
  }

  @Test
  void onePlainStartupInEachIterationStartsBeforeTheNextRead() {
    connect(HOST).writeInbound(createStartupPacket());
    connect(HOST).writeInbound(createStartupPacket());
    assertThat(startCount).isEqualTo(1);

    tasks.remove().run();
    assertThat(startCount).isEqualTo(2);
    connect(HOST).writeInbound(createStartupPacket());
    assertThat(startCount).isEqualTo(3);
  }

  @Test
  void windowShrinksWithRetransmissionsAndRecovers() {
    hasRetransmitted = true;
    assertThat(measureWindowAfterLogins()).isEqualTo(HandshakeLimiter.MIN_WINDOW);
    hasRetransmitted = false;
    assertThat(measureWindowAfterLogins()).isEqualTo(MAX_WINDOW);
  }

  @Test
  void idleClientReleasesItsPermitOnceAndCanStillLogIn() {
    EmbeddedChannel stalled = requestTls(HOST, MAX_WINDOW).getFirst();
    List<EmbeddedChannel> waiting = requestTls(HOST, 2);

    idleMillis = IDLE_TIMEOUT_MILLIS - 100;
    advanceTime(stalled, IDLE_TIMEOUT_MILLIS);
    assertThat(countAnswered(waiting)).isZero();
    idleMillis = IDLE_TIMEOUT_MILLIS;
    advanceTime(stalled, 100);
    assertThat(countAnswered(waiting)).isEqualTo(1);

    send(stalled, createStartupPacket());
    assertThat(calls).containsExactly("authenticate", "create session");
    assertThat(countAnswered(waiting)).isEqualTo(1);
  }

  @Test
  void idleClientKeepsItsPermitDuringALookupOrAfterARetransmission() {
    List<EmbeddedChannel> active = requestTls(HOST, MAX_WINDOW);
    List<EmbeddedChannel> waiting = requestTls(HOST, 1);
    idleMillis = IDLE_TIMEOUT_MILLIS;

    isLookupBlocked = true;
    send(active.get(0), createStartupPacket());
    advanceTime(active.get(0), IDLE_TIMEOUT_MILLIS);
    hasRetransmitted = true;
    advanceTime(active.get(1), IDLE_TIMEOUT_MILLIS);

    assertThat(countAnswered(waiting)).isZero();
  }

  @Test
  void lossAfterAnEarlyReleaseShrinksTheWindowAndSuspendsEarlyReleases() {
    List<EmbeddedChannel> active = requestTls(HOST, MAX_WINDOW);
    idleMillis = IDLE_TIMEOUT_MILLIS;
    advanceTime(active.getFirst(), IDLE_TIMEOUT_MILLIS);
    hasRetransmitted = true;
    send(active.getFirst(), createStartupPacket());
    hasRetransmitted = false;

    List<EmbeddedChannel> waiting = requestTls(HOST, 1);
    active.forEach(client -> advanceTime(client, IDLE_TIMEOUT_MILLIS));

    assertThat(countAnswered(waiting)).isZero();
  }

  private long measureWindowAfterLogins() {
    IntStream.range(0, MAX_WINDOW)
        .forEach(_ -> {
          EmbeddedChannel client = connect(HOST);
          send(client, createStartupPacket());
          client.runPendingTasks();
        });
    List<EmbeddedChannel> clients = requestTls(HOST, 2 * MAX_WINDOW);
    long answeredCount = countAnswered(clients);
    clients.forEach(this::close);
    return answeredCount;
  }

  @Test
  void clientThatHasLeftCostsNothing() {
    List<EmbeddedChannel> active = requestTls(HOST, MAX_WINDOW);
    EmbeddedChannel departed = connect(HOST);
    ByteBuf packet = createStartupPacket();
    send(departed, packet);
    List<EmbeddedChannel> waiting = requestTls(HOST, 1);

    close(departed);
    close(active.getFirst());

    assertThat(calls).isEmpty();
    assertThat(packet.refCnt()).isZero();
    assertThat(countAnswered(waiting)).isEqualTo(1);
  }

  @Test
  void slowHostDoesNotDelayAnother() {
    List<EmbeddedChannel> slow = requestTls(HOST, 2 * MAX_WINDOW);
    List<EmbeddedChannel> other = requestTls("192.0.2.2", MAX_WINDOW);

    slow.subList(0, MAX_WINDOW).forEach(this::close);

    assertThat(countAnswered(other)).isEqualTo(MAX_WINDOW / 2);
  }

  @Test
  void requestForTlsIsAnsweredEarlyOnlyIfThePermitWillFollowInTime() {
    List<EmbeddedChannel> active = requestTls(HOST, MAX_WINDOW + 3);
    List<EmbeddedChannel> waiting = requestTls(HOST, 10);
    active.subList(0, 3).forEach(this::close);

    waiting.forEach(client -> advanceTime(client, HandshakeGate.TLS_REPLY_DELAY_MILLIS));
    send(waiting.getFirst(), createStartupPacket());

    assertThat(countAnswered(waiting)).isEqualTo(3);
    assertThat(calls).isEmpty();
    close(active.getLast());
    waiting.getFirst().runPendingTasks();
    assertThat(calls).containsExactly("authenticate", "create session");
  }

  @Test
  void cancelRequestDoesNotWait() {
    requestTls(HOST, MAX_WINDOW);
    ByteBuf request = Unpooled.buffer().writeInt(16).writeInt(80877102).writeLong(0);

    connect(HOST).writeInbound(request.readBytes(5), request);

    assertThat(calls).containsExactly("cancel");
  }

  @Test
  void readingPausesWhileTooMuchInputIsHeld() {
    List<EmbeddedChannel> active = requestTls(HOST, MAX_WINDOW);
    EmbeddedChannel client = connect(HOST);
    send(client, createStartupPacket().writeZero(HandshakeGate.MAX_HELD_BYTES));
    assertThat(client.config().isAutoRead()).isFalse();

    close(active.getFirst());
    client.runPendingTasks();

    assertThat(client.config().isAutoRead()).isTrue();
    assertThat(client.<ByteBuf>readInbound().readableBytes())
        .isEqualTo(HandshakeGate.MAX_HELD_BYTES);
  }

  private List<EmbeddedChannel> requestTls(String address, int clientCount) {
    List<EmbeddedChannel> clients =
        IntStream.range(0, clientCount).mapToObj(_ -> connect(address)).toList();
    clients.forEach(client -> send(client, createTlsRequest()));
    return clients;
  }

  private EmbeddedChannel connect(String address) {
    EmbeddedChannel client =
        new EmbeddedChannel(new HandshakeHandler(null, false, limiter, this)) {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral(address), 1);
          }
        };
    client.freezeTime();
    return client;
  }

  private void send(EmbeddedChannel client, ByteBuf input) {
    client.writeInbound(input);
    runTasks();
  }

  private void close(EmbeddedChannel client) {
    var _ = client.close();
    runTasks();
  }

  private void advanceTime(EmbeddedChannel client, long millis) {
    client.advanceTimeBy(millis, MILLISECONDS);
    client.runPendingTasks();
    runTasks();
  }

  private void runTasks() {
    for (Runnable task; (task = tasks.poll()) != null; ) {
      task.run();
    }
  }

  private static long countAnswered(List<EmbeddedChannel> clients) {
    return clients.stream().filter(client -> !client.outboundMessages().isEmpty()).count();
  }

  private static ByteBuf createTlsRequest() {
    return Unpooled.buffer().writeInt(8).writeInt(80877103);
  }

  private static ByteBuf createStartupPacket() {
    byte[] parameters = "user\0app\0\0".getBytes(UTF_8);
    return Unpooled.buffer()
        .writeInt(8 + parameters.length)
        .writeInt(3 << 16)
        .writeBytes(parameters);
  }

  @Override
  public CompletableFuture<Authentication> getAuthentication(
      String user, Map<String, String> parameters) {
    calls.add("authenticate");
    return isLookupBlocked
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(new Authentication(null));
  }

  @Override
  public void handleStart() {
    startCount++;
  }

  @Override
  public boolean hasRetransmitted() {
    return hasRetransmitted;
  }

  @Override
  public long getIdleMillis() {
    return idleMillis;
  }

  @Override
  public ChannelHandler createSessionHandler(Map<String, String> parameters) {
    calls.add("create session");
    return new ChannelInboundHandlerAdapter();
  }

  @Override
  public CompletableFuture<?> cancelStatement(int processId, int secretKey) {
    calls.add("cancel");
    return new CompletableFuture<>();
  }
}
