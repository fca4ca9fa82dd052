package dev.quorate.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import io.micrometer.core.instrument.FunctionCounter;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class NodeMetricsTest {
  @Test
  void hasEveryMetricAfterTheRuntimeRestarts() throws IOException {
    NodeStatus status =
        Json.parse("{\"role\":\"coordinator\",\"ready\":true,\"members\":[]}", NodeStatus.class);
    try (NodeMetrics metrics = new NodeMetrics(() -> 0)) {
      for (int runtimeNumber : new int[] {1, 2}) {
        FunctionCounter.builder("quorate.events", this, _ -> runtimeNumber)
            .register(metrics.getRegistry());
        assertThat(metrics.scrapeMetrics(status))
            .contains(
                "quorate_ready 1.0",
                "quorate_coordinator 1.0",
                "quorate_build_info{",
                "quorate_events_total " + runtimeNumber);
        metrics.removeRuntimeGauges();
      }
    }
  }
}
