package dev.quorate.cli.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@ValueSource(ints = {1, ClientLoop.MIN_CLIENTS_TO_PAUSE})
class ClientLoopTest {
  @Parameter int clientCount;

  private List<ClientLoop> loops;
  private ClientLoop loop;
  private Socket client;
  private Socket server;

  @BeforeEach
  void connect() throws IOException, SQLException {
    loops = ClientLoop.startLoops(2, 2 * clientCount);
    loop = loops.getFirst();
    client = loop.connect(ClientLoopTest::createSocket);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      client.connect(listener.getLocalSocketAddress());
      server = listener.accept();
    }
  }

  @AfterEach
  void close() throws IOException {
    client.close();
    server.close();
    loops.forEach(ClientLoop::close);
  }

  @Test
  void transfersMoreThanItsBuffersHoldInBothDirections() throws Exception {
    byte[] bytes = new byte[8 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    Future<byte[]> received =
        runOnLoop(() -> {
          client.getOutputStream().write(bytes);
          return client.getInputStream().readAllBytes();
        });

    server.getOutputStream().write(server.getInputStream().readNBytes(bytes.length));
    server.close();

    assertThat(received.get()).isEqualTo(bytes);
  }

  @Test
  void loginOfOneClientDoesNotDelayAnother() throws Exception {
    CompletableFuture<Void> loginStarted = new CompletableFuture<>();
    CompletableFuture<Void> otherClientRan = new CompletableFuture<>();
    Future<Boolean> login =
        runOnLoop(() ->
            loop.connect(() -> {
              loginStarted.complete(null);
              long deadlineNanos = System.nanoTime() + 20_000_000_000L;
              while (!otherClientRan.isDone() && System.nanoTime() - deadlineNanos < 0) {
                Thread.onSpinWait();
              }
              return otherClientRan.isDone();
            }));
    loginStarted.get();

    loop.startThread(() -> otherClientRan.complete(null));

    assertThat(login.get()).isTrue();
  }

  @Test
  void siblingServesTheClientsOfALateLoop() throws Exception {
    assumeTrue(clientCount >= ClientLoop.MIN_CLIENTS_TO_PAUSE);
    CompletableFuture<Void> carrierOccupied = new CompletableFuture<>();
    Future<Integer> read = runOnLoop(client.getInputStream()::read);
    Future<Boolean> wasReadMeanwhile =
        runOnLoop(() -> {
          carrierOccupied.complete(null);
          long deadlineNanos = System.nanoTime() + 20_000_000_000L;
          while (!read.isDone() && System.nanoTime() - deadlineNanos < 0) {
            Thread.onSpinWait();
          }
          return read.isDone();
        });
    carrierOccupied.get();

    server.getOutputStream().write(7);

    assertThat(wasReadMeanwhile.get()).isTrue();
    assertThat(read.get()).isEqualTo(7);
  }

  @Test
  void threadOutsideTheLoopMissesNoReply() throws IOException {
    client.setTcpNoDelay(true);
    server.setTcpNoDelay(true);
    for (int number = 0; number < 2_000; number++) {
      server.getOutputStream().write(number);
      assertThat(client.getInputStream().read()).isEqualTo(number % 256);
    }
  }

  @Test
  void readTimesOutAndALaterOneSucceeds() throws Exception {
    client.setSoTimeout(20);
    assertThatThrownBy(runOnLoop(client.getInputStream()::read)::get)
        .hasCauseInstanceOf(SocketTimeoutException.class);

    client.setSoTimeout(0);
    server.getOutputStream().write(7);
    assertThat(runOnLoop(client.getInputStream()::read).get()).isEqualTo(7);
  }

  @Test
  void closeEndsAReadAndTheConnection() throws Exception {
    Future<Integer> read = runOnLoop(client.getInputStream()::read);
    // The loop runs its threads in order, so the reader has started once this one has run.
    runOnLoop(() -> 0).get();
    client.close();

    assertThatThrownBy(read::get).hasCauseInstanceOf(IOException.class);
    assertThat(server.getInputStream().read()).isEqualTo(-1);
  }

  /** The loop deadlocked if one of its virtual threads waited for a monitor of the selector. */
  @Test
  void socketsOpenAndCloseWhileAnotherThreadWakesTheLoop() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Future<?> connections =
          runOnLoop(() -> {
            for (int number = 0; number < 3_000; number++) {
              try (Socket socket = loop.connect(ClientLoopTest::createSocket)) {
                socket.connect(listener.getLocalSocketAddress());
                listener.accept().close();
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
              }
            }
            return null;
          });
      while (!connections.isDone()) {
        Stream.generate(() -> runOnLoop(() -> 0)).limit(100).toList().getLast().get();
      }
      connections.get();
    }
  }

  @Test
  void failedLoginKeepsItsException() {
    SQLException failure = new SQLException("refused", "57P03");
    assertThatThrownBy(() ->
            loop.connect(() -> {
              throw failure;
            }))
        .isSameAs(failure);
  }

  private <T> Future<T> runOnLoop(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    loop.startThread(future);
    return future;
  }

  private static Socket createSocket() {
    try {
      return new PolledSocketFactory().createSocket();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
