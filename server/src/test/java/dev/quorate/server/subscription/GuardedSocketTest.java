package dev.quorate.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GuardedSocketTest {
  /** Admits the messages of even size. */
  private static final class ParityGuard implements GuardedSocket.Guard {
    boolean isLost;

    @Override
    public boolean admitMessage(byte type, int sizeBytes) {
      return sizeBytes % 2 == 0;
    }

    @Override
    public void probeConnection() throws IOException {
      if (isLost) {
        throw new IOException("the connection is lost");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void truncatesRefusedMessagesWhereverAReadEndsOrTimesOut(int timeoutMillis) throws IOException {
    Random random = new Random(timeoutMillis);
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    for (int index = 0; index < 500; index++) {
      boolean isLarge = index % 50 < 2;
      int length = 5 + random.nextInt(200) + (isLarge ? GuardedSocket.MAX_SMALL_MESSAGE_BYTES : 0);
      byte[] message = new byte[1 + length];
      random.nextBytes(message);
      sent.writeBytes(ByteBuffer.wrap(message).putInt(1, length).array());
      int passedLength = isLarge && length % 2 != 0 ? GuardedSocket.TRUNCATED_BYTES : length;
      expected.write(ByteBuffer.wrap(message).putInt(1, passedLength).array(), 0, 1 + passedLength);
    }

    ByteArrayOutputStream received = new ByteArrayOutputStream();
    try (Socket socket =
        new GuardedSocket(createSocket(sent.toByteArray(), random), new ParityGuard())) {
      socket.setSoTimeout(timeoutMillis);
      byte[] buffer = new byte[100];
      for (int count = 0; count >= 0; ) {
        try {
          count = socket.getInputStream().read(buffer);
          received.write(buffer, 0, Math.max(0, count));
        } catch (SocketTimeoutException _) {
          assertThat(timeoutMillis).isPositive();
        }
      }
    }
    assertThat(received.toByteArray()).isEqualTo(expected.toByteArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void failedProbeEndsAnUnlimitedWait(int seed) throws IOException {
    ParityGuard guard = new ParityGuard();
    guard.isLost = true;
    byte[] message = ByteBuffer.allocate(100_001).putInt(1, 100_000).array();
    try (Socket socket = new GuardedSocket(createSocket(message, new Random(seed)), guard)) {
      assertThatIOException()
          .isThrownBy(socket.getInputStream()::readAllBytes)
          .withMessage("the connection is lost");
    }
  }

  /** Its reads are short, and some of them time out. */
  private static Socket createSocket(byte[] bytes, Random random) {
    return new Socket() {
      @Override
      public InputStream getInputStream() {
        return new FilterInputStream(new ByteArrayInputStream(bytes)) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            if (random.nextInt(20) == 0) {
              throw new SocketTimeoutException();
            }
            return in.read(
                buffer, offset, Math.min(length, 1 + random.nextInt(1 << random.nextInt(13))));
          }
        };
      }
    };
  }
}
