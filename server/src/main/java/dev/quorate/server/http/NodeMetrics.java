package dev.quorate.server.http;

import dev.quorate.server.BuildVersion;
import dev.quorate.server.NodeStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node's Prometheus metrics. The gauges of one scrape come from one {@link NodeStatus}. */
public final class NodeMetrics implements AutoCloseable {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
  private final List<StatusGauge> gauges = new ArrayList<>();
  private final Gauge diskGauge;
  private final MultiGauge lagGauge;
  private final MultiGauge roundTripGauge;
  private final MultiGauge buildGauge;

  /** A gauge that is absent while its value is null. */
  private record StatusGauge(MultiGauge gauge, Function<NodeStatus, @Nullable Number> reader) {}

  public NodeMetrics(Supplier<Number> usableBytesSupplier) {
    List.of(
            gcMetrics,
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics())
        .forEach(binder -> binder.bindTo(registry));
    diskGauge =
        Gauge.builder("quorate.disk.usable.bytes", usableBytesSupplier)
            .description("Free space on the data directory's file system")
            .register(registry);
    lagGauge =
        createGauge(
            "member.lag.events", "On the coordinator, committed events that a member lacks");
    roundTripGauge =
        createGauge("member.round.trip.seconds", "The recent median round trip to a member");
    buildGauge = createGauge("build.info", "Always 1; the label is the node's version");
    addGauge("ready", "1 if the node serves sessions", status -> status.ready() ? 1 : 0);
    addGauge(
        "coordinator",
        "1 on the coordinator",
        status -> status.role().equals("coordinator") ? 1 : 0);
    addGauge("term", "The node's current term", NodeStatus::term);
    addGauge("commit.lsn", "The last LSN known to be committed", NodeStatus::commitLsn);
    addGauge("applied.lsn", "The last LSN in the row store", NodeStatus::appliedLsn);
    addGauge("durable.lsn", "The last LSN synced to this node's log", NodeStatus::durableLsn);
    addGauge("log.bytes", "The size of the log on disk", NodeStatus::logBytes);
    addGauge("replica.margin", "On the coordinator, the current voters", NodeStatus::replicaMargin);
    addGauge("transactions.in.flight", "Undecided transactions", NodeStatus::inFlightTransactions);
  }

  private MultiGauge createGauge(String name, String description) {
    return MultiGauge.builder("quorate." + name).description(description).register(registry);
  }

  private void addGauge(
      String name, String description, Function<NodeStatus, @Nullable Number> reader) {
    gauges.add(new StatusGauge(createGauge(name, description), reader));
  }

  public PrometheusMeterRegistry getRegistry() {
    return registry;
  }

  /** Removes the meters that read a closed runtime. A scrape or the next runtime adds them back. */
  public synchronized void removeRuntimeGauges() {
    // A MultiGauge would not register a row again that was removed without its knowledge.
    gauges.forEach(entry -> entry.gauge().register(List.of()));
    lagGauge.register(List.of());
    roundTripGauge.register(List.of());
    buildGauge.register(List.of());
    for (Meter meter : registry.getMeters()) {
      if ((meter instanceof Gauge || meter instanceof FunctionCounter)
          && meter.getId().getName().startsWith("quorate.")
          && !meter.equals(diskGauge)) {
        registry.remove(meter);
      }
    }
  }

  /** Returns all metrics in the Prometheus text format. */
  public synchronized String scrapeMetrics(NodeStatus status) {
    for (StatusGauge entry : gauges) {
      Number value = entry.reader().apply(status);
      entry
          .gauge()
          .register(
              value == null ? List.of() : List.of(MultiGauge.Row.of(Tags.empty(), value)), true);
    }
    List<MultiGauge.Row<?>> lagRows = new ArrayList<>();
    List<MultiGauge.Row<?>> roundTripRows = new ArrayList<>();
    for (NodeStatus.Member member : status.members()) {
      Tags tags = Tags.of("member", Integer.toString(member.nodeId()));
      if (member.roundTripMillis() != null) {
        roundTripRows.add(MultiGauge.Row.of(tags, member.roundTripMillis() / 1000.0));
      }
      if (member.lagEvents() != null) {
        lagRows.add(MultiGauge.Row.of(tags, member.lagEvents()));
      }
    }
    lagGauge.register(lagRows, true);
    roundTripGauge.register(roundTripRows, true);
    buildGauge.register(
        List.of(MultiGauge.Row.of(Tags.of("version", BuildVersion.CURRENT), 1)), true);
    return registry.scrape();
  }

  @Override
  public void close() {
    gcMetrics.close();
    registry.close();
  }
}
