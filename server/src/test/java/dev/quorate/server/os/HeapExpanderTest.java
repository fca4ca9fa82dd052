package dev.quorate.server.os;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HeapExpanderTest {
  /** Prints the committed heap, the used heap and the soft limit in MiB, after an expansion. */
  static final class ExpandingProcess {
    static void main() throws InterruptedException {
      HeapExpander.expandHeap(256 << 20);
      Runtime runtime = Runtime.getRuntime();
      System.out.println(runtime.totalMemory() >> 20);
      System.out.println((runtime.totalMemory() - runtime.freeMemory()) >> 20);
      System.out.println(HeapExpander.getSoftMaxBytes() >> 20);
    }
  }

  @Test
  void leavesHeapCommittedAndFree() throws Exception {
    Process process =
        TestProcesses.startJvm(
            ExpandingProcess.class,
            "-XX:+UseZGC",
            "-XX:-ZUncommit",
            "-Xms32m",
            "-Xmx512m",
            "-XX:SoftMaxHeapSize=96m");

    assertThat(Long.parseLong(process.inputReader().readLine())).isBetween(256L, 384L);
    assertThat(Long.parseLong(process.inputReader().readLine())).isLessThan(64);
    assertThat(process.inputReader().readLine()).isEqualTo("96");
    assertThat(process.waitFor()).isZero();
  }
}
