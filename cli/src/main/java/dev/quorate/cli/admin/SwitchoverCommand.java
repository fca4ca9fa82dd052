package dev.quorate.cli.admin;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Moves the coordinator's role. */
@Command(
    name = "switchover",
    description = "Makes another node the coordinator, without failing a transaction.")
public final class SwitchoverCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--to", paramLabel = "N", description = "Default: the most current voter.")
  @Nullable Integer successorId;

  @Override
  public Integer call() throws SQLException, IOException {
    try (AdminConnection connection = cluster.connect()) {
      Object coordinatorId =
          successorId == null
              ? connection.callFunction("quorate_switchover")
              : connection.callFunction("quorate_switchover", successorId);
      System.out.println("Node " + coordinatorId + " is the coordinator.");
      return successorId == null || successorId.equals(coordinatorId) ? 0 : 1;
    }
  }
}
