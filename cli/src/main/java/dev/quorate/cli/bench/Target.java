package dev.quorate.cli.bench;

import dev.quorate.cli.bench.driver.DriverConnection;
import dev.quorate.cli.bench.driver.JdbcConnection;
import dev.quorate.cli.bench.driver.LightweightDriver;
import dev.quorate.cli.bench.driver.PolledSocketFactory;
import dev.quorate.cli.local.ConnectionOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The servers that a benchmark connects to. */
public final class Target extends ConnectionOptions {
  private @Nullable LightweightDriver lightweightDriver;

  Target() {
    super("quorate-bench");
  }

  static Target of(List<String> hosts) {
    Target target = new Target();
    target.hosts = hosts;
    return target;
  }

  /**
   * Returns the hosts in the order in which a client tries them: evenly at first, then at random.
   */
  List<String> orderHosts(int clientIndex) {
    List<String> ordered = new ArrayList<>(hosts);
    Collections.rotate(ordered, -clientIndex);
    Collections.shuffle(ordered.subList(1, ordered.size()));
    return ordered;
  }

  /** Connects one of the workload's clients to {@code host}. The wrapper chooses its own. */
  DriverConnection connectClient(String host, Workload workload) throws SQLException {
    Map<String, String> properties = new HashMap<>();
    if (workload.protocol == Workload.Protocol.SIMPLE) {
      properties.put("preferQueryMode", "simple");
    }
    if (workload.usesReadCommitted) {
      addSetting(properties, "default_transaction_isolation=read\\ committed");
    }
    if (workload.useWrapper) {
      properties.put("avoidCoordinator", String.valueOf(workload.avoidsCoordinator));
    } else if (workload.avoidsCoordinator) {
      addSetting(properties, "quorate.avoid_coordinator=on");
    }
    if (!workload.useWrapper) {
      properties.put("connectTimeout", "2");
      properties.put("socketTimeout", "10");
    }
    if (workload.loopCount > 0) {
      properties.put("socketFactory", PolledSocketFactory.class.getName());
    }
    properties.putAll(workload.driverProperties);
    if (workload.usesLightweightDriver) {
      return getLightweightDriver(properties).connect(host);
    }
    return new JdbcConnection(
        workload.useWrapper
            ? connect("quorate", String.join(",", hosts), properties)
            : connect("postgresql", host, properties));
  }

  private static void addSetting(Map<String, String> properties, String assignment) {
    properties.merge("options", "-c " + assignment, (first, second) -> first + " " + second);
  }

  private synchronized LightweightDriver getLightweightDriver(Map<String, String> properties) {
    if (lightweightDriver == null) {
      lightweightDriver = new LightweightDriver(createProperties(properties));
    }
    return lightweightDriver;
  }

  /** Connects to the first host that answers, with no socket timeout, for loading and checking. */
  Connection connect() throws SQLException {
    return connect(0);
  }

  /** The same, starting with the host at {@code hostIndex} modulo their number. */
  Connection connect(int hostIndex) throws SQLException {
    List<String> ordered = new ArrayList<>(hosts);
    Collections.rotate(ordered, -hostIndex);
    return connect("postgresql", String.join(",", ordered), Map.of("loginTimeout", "30"));
  }

  Connection connectForReplication() throws SQLException {
    return connect(
        "postgresql",
        String.join(",", hosts),
        Map.of(
            "replication",
            "database",
            "assumeMinServerVersion",
            "10",
            "preferQueryMode",
            "simple"));
  }
}
