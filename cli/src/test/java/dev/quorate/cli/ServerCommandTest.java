package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.server.NodeConfig;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ServerCommandTest {
  @Test
  void derivesThePeerPortAndTheRowStoreBudget() {
    NodeConfig config = parse("--cluster=1=[::1]:7001,2=db_2:7002 --memory=4020m");

    assertThat(config.getPeerPort()).isEqualTo(7001);
    assertThat(config.cluster().get(1).getHostString()).isEqualTo("::1");
    assertThat(config.offHeapBytes()).isEqualTo(928L << 20);
    // The row store gets at least 15% of --memory.
    assertThat(parse("--cluster=1=db1:7001 --memory=1000m").offHeapBytes()).isEqualTo(150L << 20);
  }

  @Test
  void holdsTheLogForAbsentNodesUnlessTheRetentionIsFixed() {
    assertThat(parse("--cluster=1=db1:7001").replicaSettings().catchUp())
        .isEqualTo(CatchUpSettings.DEFAULTS);
    assertThat(
            parse("--cluster=1=db1:7001 --log-retention=2 --max-log-size=8")
                .replicaSettings()
                .catchUp())
        .isEqualTo(CatchUpSettings.ofFixedRetention(2 << 20, 8 << 20));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --cluster=1=db1                  | is not HOST:PORT
          --cluster=1=db1:7001/path        | is not HOST:PORT
          --cluster=0=db1:7001             | node ID '0'
          --cluster=4096=db1:7001          | between 1 and 4095
          --cluster=1=db1:7001 --max-connections=0 | at least 1
          --cluster=1=db1:7001 --snapshot-rate=0 | at least 1
          --cluster=1=db1:7001 --max-log-size=-1 | at least 0
          --cluster=1=db1:7001 --log-retention=9 --max-log-size=8 | at most the second
          --cluster=1=db1:7001 --zone=a/b  | at most 63 letters
          --cluster=1=db1:7001 --coordinator-priority=-1 | between 0 and 1000
          --cluster=2=db2:7001             | no entry for --node-id 1
          --cluster=1=db1:5441             | must differ
          --cluster=1=db1:7001 --memory=4  | is not a size
          --cluster=1=db1:7001 --memory=9m | at least 256m
          """)
  void rejectsInvalidOptions(String options, String expectedMessage) {
    assertThatThrownBy(() -> parse(options)).hasMessageContaining(expectedMessage);
  }

  @Test
  void exitsWithTheUsageCodeIfOptionsContradictEachOther() {
    StringWriter errors = new StringWriter();
    String arguments =
        "server --node-id=1 --data-dir=data --sql-port=1 --http-port=1 --cluster=1=a:2";

    int exitCode =
        QuorateCommand.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(arguments.split(" "));

    assertThat(exitCode).isEqualTo(2);
    assertThat(errors.toString()).contains("must differ").hasLineCount(2);
  }

  private static NodeConfig parse(String options) {
    String arguments = "--node-id=1 --data-dir=data --sql-port=5441 --http-port=5641 " + options;
    return CommandLine.populateCommand(new ServerCommand(), arguments.split(" ")).createConfig();
  }
}
