package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.server.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ServerCommandTest {
  @Test
  void derivesThePeerPortAndTheRowStoreBudget() {
    NodeConfig config = parse("--cluster=1=[::1]:7001,2=db2:7002 --memory=1000m");

    assertThat(config.getPeerPort()).isEqualTo(7001);
    assertThat(config.offHeapBytes()).isEqualTo(300L << 20);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --cluster=1=db1                  | is not HOST:PORT
          --cluster=1=db1:7001/path        | is not HOST:PORT
          --cluster=0=db1:7001             | node ID '0'
          --cluster=2=db2:7001             | no entry for --node-id 1
          --cluster=1=db1:5441             | must differ
          --cluster=1=db1:7001 --memory=4  | is not a size
          --cluster=1=db1:7001 --memory=9m | at least 256m
          """)
  void rejectsInvalidOptions(String options, String expectedMessage) {
    assertThatThrownBy(() -> parse(options)).hasMessageContaining(expectedMessage);
  }

  private static NodeConfig parse(String options) {
    String arguments = "--node-id=1 --data-dir=data --sql-port=5441 --http-port=5641 " + options;
    return CommandLine.populateCommand(new ServerCommand(), arguments.split(" ")).createConfig();
  }
}
