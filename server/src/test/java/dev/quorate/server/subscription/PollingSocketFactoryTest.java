package dev.quorate.server.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PollingSocketFactoryTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 8 << 10, 128 << 10})
  void timeoutWithAvailableBytesLosesNone(int readBytes) throws IOException {
    Random random = new Random(1);
    byte[] sent = new byte[20_000];
    random.nextBytes(sent);
    InputStream input =
        PollingSocketFactory.addBuffer(
            new FilterInputStream(new ByteArrayInputStream(sent)) {
              @Override
              public int read(byte[] buffer, int offset, int length) throws IOException {
                if (random.nextBoolean()) {
                  throw new SocketTimeoutException();
                }
                return in.read(buffer, offset, Math.min(length, 1 + random.nextInt(200)));
              }
            });

    ByteArrayOutputStream received = new ByteArrayOutputStream();
    byte[] buffer = new byte[readBytes];
    for (int count = 0; count >= 0; ) {
      received.write(buffer, 0, count);
      try {
        count = input.read(buffer);
      } catch (SocketTimeoutException _) {
        count = 0;
      }
    }
    assertThat(received.toByteArray()).isEqualTo(sent);
  }
}
