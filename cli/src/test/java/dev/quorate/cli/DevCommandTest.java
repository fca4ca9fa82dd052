package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class DevCommandTest {
  @Test
  void shellParsesTheRestartCommandIntoTheOriginalArguments() throws IOException {
    List<String> arguments = List.of("--data-dir=/my data/it's", "$HOME", "/*", "", "--node-id=1");
    String command = "printf '%s\\n' " + DevCommand.formatShellCommand(arguments);
    Process shell = new ProcessBuilder("sh", "-c", command).start();
    try (BufferedReader output = shell.inputReader()) {
      assertThat(output.lines()).containsExactlyElementsOf(arguments);
    }
  }

  @Test
  void placesNodesInZonesInTurn() {
    DevCommand command = CommandLine.populateCommand(new DevCommand(), "--zones=east/a,b");

    assertThat(command.listServerArguments(3))
        .containsExactly("--region=east", "--zone=a", "--coordinator-priority=1");
    assertThat(command.listServerArguments(4))
        .containsExactly("--zone=b", "--coordinator-priority=0");
  }

  @Test
  void refusesADelayWithoutZones() {
    DevCommand command = CommandLine.populateCommand(new DevCommand(), "--zone-round-trip=30");

    assertThatThrownBy(command::checkZoneOptions).hasMessageContaining("at least two --zones");
  }
}
