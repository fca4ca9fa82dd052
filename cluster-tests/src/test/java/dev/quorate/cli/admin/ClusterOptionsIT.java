package dev.quorate.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ClusterOptionsIT {
  @Test
  void commandsIgnoreTheDefaultTimeoutsOfTheDatabase(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start();
        Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      String host = cluster.getSqlAddresses().getFirst();
      ClusterOptions options = CommandLine.populateCommand(new ClusterOptions(), "--hosts=" + host);
      for (String setting :
          List.of("statement_timeout", "lock_timeout", "idle_in_transaction_session_timeout")) {
        statement.execute("ALTER DATABASE quorate SET " + setting + " = '30s'");
        try (AdminConnection admin = options.connectToHost(host, Duration.ofSeconds(30))) {
          assertThat(admin.callFunction("current_setting", setting)).as(setting).isEqualTo("0");
        }
      }
    }
  }
}
