package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkspaceTest {
  private static final long MIB = 1 << 20;

  @TempDir Path directory;

  @Test
  void operatorIsLimitedByWorkMemory() {
    try (Workspace workspace = new Workspace(2 * MIB, new MemoryPool(100 * MIB), directory)) {
      Workspace.Reservation reservation = workspace.createReservation();
      assertThat(reservation.tryCover(2 * MIB - 1)).isTrue();
      assertThat(reservation.tryCover(2 * MIB + 1)).isFalse();
    }
  }

  @Test
  void statementsShareThePoolAndReturnWhatTheyHold() {
    MemoryPool pool = new MemoryPool(4 * MIB);
    Workspace first = new Workspace(100 * MIB, pool, directory);
    try (Workspace second = new Workspace(100 * MIB, pool, directory)) {
      assertThat(first.createReservation().tryCover(3 * MIB)).isTrue();
      Workspace.Reservation refused = second.createReservation();
      assertThat(refused.tryCover(3 * MIB)).isFalse();
      first.close();
      assertThat(refused.tryCover(3 * MIB)).as("an operator that spilled keeps spilling").isFalse();
      assertThat(second.createReservation().tryCover(3 * MIB)).isTrue();
    }
    assertThat(pool.tryAcquire(4 * MIB)).isTrue();
    assertThat(pool.tryAcquire(1)).isFalse();
  }
}
