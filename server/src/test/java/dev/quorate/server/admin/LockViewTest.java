package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.LockInfo;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LockViewTest {
  @Test
  void allLocksAreListedButTheBytesOfTheirKeysAreLimited() {
    List<LockInfo> locks =
        Collections.nCopies(100_000, new LockInfo(new byte[2_000], 1, "exclusive", true, 1));
    LockInfo[] listed = LockView.encodeLocks(locks);
    assertThat(listed).hasSameSizeAs(locks);
    assertThat(listed[0].key()).hasSize(2_000);
    assertThat(Arrays.stream(listed).mapToLong(lock -> lock.key().length).sum())
        .isLessThan(9 << 20);
  }
}
