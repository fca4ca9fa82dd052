package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

  @ParameterizedTest
  @CsvSource({
    "node-id rows, use quorate server",
    "manifest.json rows, use quorate restore",
    "archive.json, use quorate restore",
    "node2/node-id node3/node-id, 'has nodes [2, 3], but --nodes 1'"
  })
  void refusesDataThatItWouldIgnore(String files, String expectedMessage, @TempDir Path directory)
      throws IOException {
    DevCommand command = createCommand(directory, files);

    assertThatThrownBy(command::checkDataDirectory).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"node1/node-id node6/node-id", "manifest.json server.pem", "node2.log"})
  void acceptsItsOwnNodesAndUnrelatedFiles(String files, @TempDir Path directory)
      throws IOException {
    createCommand(directory, files).checkDataDirectory();
  }

  private static DevCommand createCommand(Path directory, String files) throws IOException {
    for (String name : List.of(files.split(" "))) {
      Files.createDirectories(directory.resolve(name).getParent());
      Files.createFile(directory.resolve(name));
    }
    return CommandLine.populateCommand(new DevCommand(), "--nodes=1", "--data-dir=" + directory);
  }

  @Test
  void refusesADelayWithoutZones() {
    DevCommand command = CommandLine.populateCommand(new DevCommand(), "--zone-round-trip=30");

    assertThatThrownBy(command::checkZoneOptions).hasMessageContaining("at least two --zones");
  }
}
