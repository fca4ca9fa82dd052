package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FreeSpaceGuardTest {
  @Test
  void endsAReadBelowAQuarterOfTheInitialSpace() throws IOException {
    AtomicLong usableBytes = new AtomicLong(400);
    FreeSpaceGuard guard = new FreeSpaceGuard(usableBytes::get);
    usableBytes.set(100);
    guard.checkSpace(1 << 20);

    usableBytes.set(99);
    assertThatThrownBy(() -> guard.checkSpace(2 << 20)).hasMessageContaining("below 100 bytes");
  }
}
