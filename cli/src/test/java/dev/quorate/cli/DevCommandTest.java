package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
