package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionWarmUpTest {
  @Test
  void runsTakeoversAfterTheBootstrap() {
    assertThat(ElectionWarmUp.run()).isGreaterThan(1);
  }
}
